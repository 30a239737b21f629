package lab.sim;

import java.util.Locale;

/** The kinds of fault that a run may turn on. {@code docs/simulation.md} describes each. */
enum Fault {
  // These strike anyone, again and again.
  PARTITION,
  ONE_WAY_PARTITION,
  LOSS_AND_DELAY,
  RESET,
  PAUSE,
  WRONG_CLOCKS,
  DRIFTING_CLOCKS,
  CRASH,
  CRASH_BETWEEN_EFFECTS,
  CRASH_AFTER_SIGNING,
  CRASH_OF_MANY,
  FAILED_WRITE,
  LOST_CHAINS,

  // These are part of how a run is set up.
  CLOCK_SKEW,
  MANY_HOPS,
  SENTRIES,
  FEW_PLACES,
  STRANGERS,
  LONG_SPELLS,
  OUTAGES,
  ELECTIONS,
  KEY_CHANGES,
  TREES,
  SITES,

  // These give a role to at most f members.
  DEATHS,
  LOST_LOGS,
  TWINS,
  DISSENTERS,
  TRAITORS,
  LONG_CHAINS,
  FAILOVERS;

  boolean strikes() {
    return compareTo(CLOCK_SKEW) < 0;
  }

  /** How often a run has it, given how often it has each that strikes. Slow kinds are rare. */
  int percent(int ofStrikes) {
    return switch (this) {
      case LONG_CHAINS -> 1;
      case LONG_SPELLS -> 5;
      case ELECTIONS -> 3;
      case MANY_HOPS, FEW_PLACES, STRANGERS, OUTAGES -> 15;
      case FAILOVERS -> 25;
      default -> strikes() ? ofStrikes : 50;
    };
  }

  static Fault named(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
