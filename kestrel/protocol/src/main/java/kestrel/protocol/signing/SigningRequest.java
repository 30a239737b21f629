package kestrel.protocol.signing;

import kestrel.crypto.Key;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/** One thing that consensus asks the signer to do with one key. */
public sealed interface SigningRequest {
  Key key();

  /** Record and sign a new vote (S3). */
  record Cast(Key key, Ballot ballot) implements SigningRequest {}

  /** Sign again a vote that the log holds, so that it can be held and relayed (S3). */
  record Repeat(Key key, Ballot ballot) implements SigningRequest {}

  /** Record the slot, raise the slot floor to at least F's slot, and seal the block (S4). */
  record Seal(Key key, UnsealedHeader header, long finalizedSlot) implements SigningRequest {}

  /** Sign a heartbeat (S7). */
  record SignBeat(Key key, Beat beat) implements SigningRequest {}

  /** Sign a word (B8.1). */
  record SignWord(Key key, long slot, boolean isAble) implements SigningRequest {}

  /** Raise the floors to at least these, and mark the log trusted (S2, S14). */
  record Trust(Key key, Position floor, long slotFloor) implements SigningRequest {}

  /** Record a claim that this process has drawn (S13.2), or one that was withdrawn (S15.1). */
  record LogClaim(Key key, Claim claim) implements SigningRequest {}

  /** Make this claim the term. It goes in one batch with a {@link Trust} (S14). */
  record BeginTerm(Key key, Claim claim) implements SigningRequest {}

  /** Put this lesser term in the place of one that the chain lacks (S13.4). */
  record LowerTerm(Key key, Claim claim) implements SigningRequest {}

  /** Record any vote that the key signed elsewhere, and mark the log untrusted (S6, S15). */
  record Distrust(Key key, @Nullable Ballot seen) implements SigningRequest {}
}
