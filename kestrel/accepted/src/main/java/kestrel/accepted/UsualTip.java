package kestrel.accepted;

import java.util.Arrays;
import kestrel.txpool.Tips;
import org.jspecify.annotations.Nullable;

/** The median tip of the last transactions that entered the pool (R5.1). Not thread-safe. */
final class UsualTip {
  private static final int TIPS = 63;

  /** Shifted, so that they sort as unsigned numbers. */
  private final long[] tips = new long[TIPS];

  private int next;

  /** Null if they have changed since it was needed. */
  private @Nullable Long median;

  UsualTip() {
    Arrays.fill(tips, Long.MIN_VALUE);
  }

  void add(long tip) {
    tips[next] = tip ^ Long.MIN_VALUE;
    next = (next + 1) % TIPS;
    median = null;
  }

  boolean isOutbidBy(long tip) {
    if (median == null) {
      median = Arrays.stream(tips).sorted().toArray()[TIPS / 2] ^ Long.MIN_VALUE;
    }
    return Tips.canReplace(tip, median);
  }
}
