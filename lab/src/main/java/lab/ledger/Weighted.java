package lab.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A choice among options, each drawn in proportion to its weight. */
public final class Weighted<T> {
  private record Option<T>(int weight, T value) {}

  private final List<Option<T>> options = new ArrayList<>();
  private int total;

  public Weighted<T> or(int weight, T value) {
    options.add(new Option<>(weight, value));
    total += weight;
    return this;
  }

  public T draw(RandomGenerator random) {
    int left = random.nextInt(total);
    for (Option<T> option : options) {
      left -= option.weight();
      if (left < 0) {
        return option.value();
      }
    }
    throw new IllegalStateException("the weights do not add up to " + total);
  }
}
