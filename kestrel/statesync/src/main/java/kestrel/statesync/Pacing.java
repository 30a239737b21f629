package kestrel.statesync;

import java.time.Duration;

/**
 * How long a join lets things go on.
 *
 * @param checkpoint between checkpoints, and so the most that a crash loses
 * @param refusals with nothing but refusals, before the pivot counts as expired
 * @param patience with nothing served of any pivot, before the join gives up
 */
public record Pacing(Duration checkpoint, Duration refusals, Duration patience) {
  public static final Pacing USUAL =
      new Pacing(Duration.ofSeconds(2), Duration.ofSeconds(4), Duration.ofSeconds(90));
}
