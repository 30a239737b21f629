package kestrel.txpool;

import org.jspecify.annotations.Nullable;

/** Only a tip replaces (X11). It is signed, so one that was replaced cannot push its way back. */
final class Tips {
  static final long MIN_RAISE = 10_000_000;

  private Tips() {}

  /** Null if this tip can replace the one that is held. Both are unsigned. */
  static SubmitResult.@Nullable Outbid refusal(long tip, long held) {
    long raise = Math.max(MIN_RAISE, held >>> 4);
    boolean isEnough =
        Long.compareUnsigned(tip, held) > 0 && Long.compareUnsigned(tip - held, raise) >= 0;
    return isEnough
        ? null
        : new SubmitResult.Outbid(
            PooledTransaction.unsigned(held).add(PooledTransaction.unsigned(raise)));
  }
}
