package lab;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.protocol.scale.ScaleWriter;

/**
 * Seeded choices, in the forms that the generators keep needing. Recorded seeds replay only for as
 * long as each of these draws exactly as it does now.
 */
public final class Dice implements RandomGenerator {
  private final RandomGenerator random;

  /** For the test with this number, among those of a seed. */
  public Dice(long seed, long number) {
    random = seeded(new ScaleWriter().u64(seed).u64(number));
  }

  /** Each purpose has dice of its own, so that one's draws do not shift another's. */
  public Dice(long seed, String purpose, long number) {
    SplittableRandom longs = seeded(new ScaleWriter().u64(seed).u64(number).ascii(purpose));
    // These dice cut each int from a long, which gives other ints than SplittableRandom's own.
    random = () -> longs.nextLong();
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  @Override
  public int nextInt() {
    return random.nextInt();
  }

  /** Both ends are included. */
  public long between(long least, long most) {
    return nextLong(least, most + 1);
  }

  public boolean oneIn(int odds) {
    return nextInt(odds) == 0;
  }

  public boolean percent(int chance) {
    return nextInt(100) < chance;
  }

  public int oneOf(int... choices) {
    return choices[nextInt(choices.length)];
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(nextInt(choices.size()));
  }

  /** One of the last few. */
  public <T> T recent(List<T> choices, int few) {
    return choices.get(choices.size() - 1 - nextInt(Math.min(few, choices.size())));
  }

  public <T> List<T> shuffled(Collection<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, this);
    return copy;
  }

  public byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    nextBytes(bytes);
    return bytes;
  }

  public Hash hash() {
    return new Hash(nextLong(), nextLong(), nextLong(), nextLong());
  }

  private static SplittableRandom seeded(ScaleWriter name) {
    return new SplittableRandom(Hash.of(name.toBytes()).w0());
  }
}
