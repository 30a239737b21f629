package kestrel.statesync;

import java.time.Duration;

/**
 * How long a join lets things go on.
 *
 * @param checkpoint between checkpoints, and so the most that a crash loses
 * @param refusals with nothing but refusals, before the pivot counts as expired
 */
public record Pacing(Duration checkpoint, Duration refusals) {
  public static final Pacing USUAL = new Pacing(Duration.ofSeconds(2), Duration.ofSeconds(4));
}
