package kestrel.consensus;

import kestrel.codec.Ballot;
import kestrel.codec.Beat;
import kestrel.codec.Position;
import kestrel.codec.UnsealedHeader;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** One thing that consensus asks the signer to do with one key. */
public sealed interface Order {
  Key key();

  /** Record and sign a new vote (S3). */
  record Cast(Key key, Ballot ballot) implements Order {}

  /** Sign again a vote that the log holds, so that it can be held and relayed (S3). */
  record Repeat(Key key, Ballot ballot) implements Order {}

  /** Record the slot, raise the slot floor to at least F's slot, and seal the block (S4). */
  record Seal(Key key, UnsealedHeader header, long finalizedSlot) implements Order {}

  /** Sign a heartbeat (S7). */
  record SignBeat(Key key, Beat beat) implements Order {}

  /** Raise the floors to at least these, and mark the log trusted (S2, S5). */
  record Trust(Key key, Position floor, long slotFloor) implements Order {}

  /** Record any vote that the key signed elsewhere, and mark the log untrusted (S6). */
  record Distrust(Key key, @Nullable Ballot seen) implements Order {}
}
