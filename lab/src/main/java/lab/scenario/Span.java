package lab.scenario;

import java.util.random.RandomGenerator;

/** A length of time that is drawn anew, uniformly, each time it is used. */
public record Span(long leastMillis, long mostMillis) {
  public long draw(RandomGenerator random) {
    return random.nextLong(leastMillis, mostMillis + 1);
  }
}
