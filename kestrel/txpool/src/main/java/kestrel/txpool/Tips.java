package kestrel.txpool;

import org.jspecify.annotations.Nullable;

/** Only a tip replaces (X11). It is signed, so one that was replaced cannot push its way back. */
public final class Tips {
  public static final long MIN_RAISE = 10_000_000;

  private Tips() {}

  /** Both are unsigned. */
  public static boolean canReplace(long tip, long held) {
    return Long.compareUnsigned(tip, held) > 0
        && Long.compareUnsigned(tip - held, raise(held)) >= 0;
  }

  /** Null if this tip can replace the one that is held. */
  public static SubmitResult.@Nullable Outbid refusal(long tip, long held) {
    return canReplace(tip, held)
        ? null
        : new SubmitResult.Outbid(
            PooledTransaction.unsigned(held).add(PooledTransaction.unsigned(raise(held))));
  }

  private static long raise(long held) {
    return Math.max(MIN_RAISE, held >>> 4);
  }
}
