package lab.run.hostile;

import java.util.Locale;

/** The ways to attack a node. */
public enum Kind {
  GARBAGE,
  OVERSIZED,
  VOTES,
  BLOCKS,
  TRANSACTIONS,
  CONNECTIONS,
  SLOW_READERS,
  SLOW_SUBSCRIBERS;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
