package lab.diff;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import kestrel.codec.Writer;
import kestrel.crypto.Hash;

/** Seeded choices, in the forms that the generators keep needing. */
final class Dice implements RandomGenerator {
  private final SplittableRandom random;

  /** Each purpose has dice of its own, so that one's draws do not shift another's. */
  Dice(long seed, String purpose, long number) {
    Hash mixed = Hash.of(new Writer().u64(seed).u64(number).ascii(purpose).toBytes());
    random = new SplittableRandom(mixed.w0());
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  boolean oneIn(int odds) {
    return nextInt(odds) == 0;
  }

  int oneOf(int... options) {
    return options[nextInt(options.length)];
  }

  <T> T anyOf(List<T> options) {
    return options.get(nextInt(options.size()));
  }

  byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    nextBytes(bytes);
    return bytes;
  }
}
