package lab.load;

import java.util.stream.DoubleStream;

/** How some waits are spread, in seconds. With no samples, the figures are not numbers. */
public record Spread(int count, double p50, double p99, double max) {
  public static Spread of(DoubleStream seconds) {
    double[] sorted = seconds.sorted().toArray();
    return new Spread(sorted.length, rank(sorted, 0.5), rank(sorted, 0.99), rank(sorted, 1));
  }

  /** The least value that this share of them do not exceed. */
  public static double rank(double[] sorted, double share) {
    return sorted.length == 0 ? Double.NaN : sorted[(int) Math.ceil(share * sorted.length) - 1];
  }

  @Override
  public String toString() {
    return count == 0
        ? "-"
        : "p50 %s  p99 %s  max %s".formatted(shown(p50), shown(p99), shown(max));
  }

  private static String shown(double seconds) {
    return Double.isInfinite(seconds) ? "overdue" : "%.2f s".formatted(seconds);
  }
}
