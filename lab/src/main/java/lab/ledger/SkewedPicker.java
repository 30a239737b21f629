package lab.ledger;

import java.math.BigInteger;
import java.util.random.RandomGenerator;

/**
 * Picks indices so that a few are far busier than the rest, and those few keep changing.
 *
 * <p>Ranks follow a power law: rank r is drawn in proportion to about r^-skew. They are scattered
 * over the indices, so neighbours are not equally hot. With each drift every index moves one rank
 * down, and the coldest becomes the hottest, so no cache can learn the hot set once and for all.
 */
public final class SkewedPicker {
  private final int count;
  private final double skew;
  private final long picksPerDrift;
  private final long stride;
  private final long offset;
  private final RandomGenerator random;
  private long picks;

  /**
   * @param skew 0 is uniform; at 1 the hottest of a million gets 5% and the hottest thousand half
   * @param picksPerDrift how many picks pass between drifts; 0 for none
   */
  public SkewedPicker(int count, double skew, long picksPerDrift, RandomGenerator random) {
    this.count = count;
    this.skew = skew;
    this.picksPerDrift = picksPerDrift;
    this.random = random;
    this.stride = coprimeNear((long) (count * 0.618), count);
    this.offset = random.nextInt(count);
  }

  public int next() {
    long drift = picksPerDrift == 0 ? 0 : picks++ / picksPerDrift;
    long place = Math.floorMod(rank() - drift, count);
    return (int) ((place * stride + offset) % count);
  }

  /** Inverts the continuous distribution. StrictMath keeps a seed's picks the same everywhere. */
  private int rank() {
    double uniform = random.nextDouble();
    double power = 1 - skew;
    double rank =
        Math.abs(power) < 1e-9
            ? StrictMath.pow(count + 1.0, uniform)
            : StrictMath.pow(1 + uniform * (StrictMath.pow(count + 1.0, power) - 1), 1 / power);
    return Math.clamp((long) rank - 1, 0, count - 1);
  }

  private static long coprimeNear(long start, int modulus) {
    long candidate = Math.max(start, 1);
    while (!BigInteger.valueOf(candidate).gcd(BigInteger.valueOf(modulus)).equals(BigInteger.ONE)) {
      candidate++;
    }
    return candidate;
  }
}
