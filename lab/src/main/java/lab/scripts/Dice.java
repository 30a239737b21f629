package lab.scripts;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import kestrel.codec.Writer;
import kestrel.crypto.Hash;

/** The choices of one generated test: the one with this number, among those of a seed. */
public final class Dice {
  private final SplittableRandom random;

  public Dice(long seed, long number) {
    random = new SplittableRandom(Hash.of(new Writer().u64(seed).u64(number).toBytes()).w0());
  }

  public int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends are included. */
  public long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  public boolean percent(int chance) {
    return below(100) < chance;
  }

  public int oneOf(int... choices) {
    return choices[below(choices.length)];
  }

  public <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** One of the last few. */
  public <T> T recent(List<T> choices, int few) {
    return choices.get(choices.size() - 1 - below(Math.min(few, choices.size())));
  }

  public <T> List<T> shuffled(Collection<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  public Hash hash() {
    return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }
}
