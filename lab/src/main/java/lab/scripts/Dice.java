package lab.scripts;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import kestrel.codec.Writer;
import kestrel.crypto.Hash;

/** The choices of one script. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed, long script) {
    random = new SplittableRandom(Hash.of(new Writer().u64(seed).u64(script).toBytes()).w0());
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends are included. */
  long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  int oneOf(int... choices) {
    return choices[below(choices.length)];
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** One of the last few. */
  <T> T recent(List<T> choices, int few) {
    return choices.get(choices.size() - 1 - below(Math.min(few, choices.size())));
  }

  <T> List<T> shuffled(Collection<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  Hash hash() {
    return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }
}
