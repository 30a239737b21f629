package kestrel.consensus;

import kestrel.codec.Ballot;
import kestrel.codec.Position;
import kestrel.codec.UnsealedHeader;
import kestrel.crypto.Key;

/** One thing that consensus asks the signer to do with one key. */
public sealed interface Order {
  Key key();

  /** Record and sign a new vote (S3). */
  record Cast(Key key, Ballot ballot) implements Order {}

  /** Sign again a vote that the log holds, so that it can be held and relayed (S3). */
  record Repeat(Key key, Ballot ballot) implements Order {}

  /** Record the slot and seal the block (S4). */
  record Seal(Key key, UnsealedHeader header) implements Order {}

  /** Sign a heartbeat (S7). */
  record Beat(Key key, Position position, long slot) implements Order {}

  /** Raise the floor to at least this, and mark the log trusted (S2, S5). */
  record Trust(Key key, Position floor) implements Order {}

  /** Record a vote that the key signed elsewhere, and mark the log untrusted (S6). */
  record Distrust(Key key, Ballot seen) implements Order {}
}
