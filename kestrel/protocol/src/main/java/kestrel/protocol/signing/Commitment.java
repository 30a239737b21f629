package kestrel.protocol.signing;

import kestrel.crypto.Hash;
import kestrel.protocol.block.Challenge;
import org.jspecify.annotations.Nullable;

/**
 * How a heartbeat in a stall names the block that its key has precommitted (S7.1). It is laid out
 * as a claim that no block counts, so an echo of it makes a block fresh for its run.
 *
 * @param hashPrefix the first 48 bits of that block's hash
 */
public record Commitment(long hashPrefix) {
  private static final long BASE = 0xffff_ffffL;

  public static Commitment to(Hash block) {
    return new Commitment(Claim.firstSixBytes(block));
  }

  /** Null if the value is none. */
  public static @Nullable Commitment in(Challenge value) {
    Claim fields = Claim.of(value);
    return fields.base() == BASE ? new Commitment(fields.tag()) : null;
  }

  public Challenge toChallenge(long run) {
    return new Claim(BASE, run, hashPrefix).toChallenge();
  }
}
