package lab.bench;

import java.util.SplittableRandom;

/**
 * What the parts of the emulated network share.
 *
 * @param seed of the times at which things arrive
 */
record Emulation(
    Committee committee,
    Timetable timetable,
    Supply supply,
    PaymentStream payments,
    Conduct conduct,
    long seed) {
  SplittableRandom random(String purpose) {
    return new SplittableRandom(seed + purpose.hashCode());
  }
}
