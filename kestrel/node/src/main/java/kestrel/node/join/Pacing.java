package kestrel.node.join;

import java.time.Duration;

/**
 * How long a join lets things go on.
 *
 * @param checkpoint between checkpoints, and so the most that a crash loses
 * @param refusals with nothing but refusals, before the pivot counts as expired
 */
record Pacing(Duration checkpoint, Duration refusals) {
  static final Pacing USUAL = new Pacing(Duration.ofSeconds(2), Duration.ofSeconds(4));
}
