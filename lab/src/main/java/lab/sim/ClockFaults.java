package lab.sim;

import java.util.List;
import lab.Dice;

/** Wall clocks that jump or drift: of one machine or of any share, alike or each its own way. */
final class ClockFaults {
  private static final long HOUR_MILLIS = 3_600_000;

  private final World world;
  private final Dice dice;
  private final Faults faults;

  ClockFaults(World world, Faults faults) {
    this.world = world;
    this.dice = world.dice;
    this.faults = faults;
  }

  /**
   * The machines boot with them, so nobody has a better time to hold on to. If all are ahead, the
   * chain goes into the future, and is led (B1.2) for the rest of the run.
   */
  void beginWrong() {
    boolean isEveryone = dice.percent(65);
    long millis = isEveryone && dice.percent(70) ? HOUR_MILLIS : wrongMillis();
    List<Machine> victims = isEveryone ? world.machines : faults.victims();
    for (Machine machine : victims) {
      world.note(machine, "wrong clocks");
      set(machine, millis);
    }
    long lastsMillis =
        world.params.genesisMillis()
            + dice.between(0, world.slots(world.scenario.faultySlots()) / 2);
    int restartPercent = dice.oneOf(0, 50, 100, 100);
    faults.spell(
        lastsMillis,
        () -> {
          for (Machine machine : victims) {
            set(machine, 0);
            if (dice.percent(restartPercent)) {
              faults.crash(machine, dice.between(0, 100));
            }
          }
        });
  }

  /** Perhaps across a restart. */
  void jump() {
    boolean alike = dice.percent(70);
    long commonMillis = wrongMillis();
    int restartPercent = dice.oneOf(0, 0, 50, 100);
    List<Machine> victims = dice.percent(25) ? world.machines : faults.victims();
    for (Machine machine : victims) {
      world.note(machine, "wrong clocks");
      set(machine, alike ? commonMillis : wrongMillis());
      if (dice.percent(restartPercent)) {
        faults.crash(machine, faults.outageMillis());
      }
    }
    faults.spell(faults.spellMillis(), () -> victims.forEach(machine -> set(machine, 0)));
  }

  /** By steps of at most a slot, none of which is remarkable alone. */
  void drift() {
    long stepMillis = dice.oneOf(-1, 1, 1) * world.slots(1) / dice.oneOf(1, 1, 2, 4);
    long gapMillis = world.slots(dice.oneOf(1, 2, 6)) / 2;
    long lastsMillis = dice.between(0, world.slots(world.scenario.faultySlots()));
    List<Machine> victims = faults.victims();
    for (Machine machine : victims) {
      world.note(machine, "drifting clocks");
      int hardware = machine.replacements;
      for (long millis = 0; millis < lastsMillis; millis += gapMillis) {
        faults.later(
            millis,
            () -> {
              if (machine.replacements == hardware) {
                set(machine, machine.wrongByMillis + stepMillis);
              }
            });
      }
    }
    faults.spell(lastsMillis, () -> victims.forEach(machine -> set(machine, 0)));
  }

  void set(Machine machine, long wrongByMillis) {
    if (machine.wrongByMillis != wrongByMillis) {
      if (machine.wrongByMillis == 0) {
        machine.wrongSinceMillis = world.agenda.now();
      }
      machine.wrongByMillis = wrongByMillis;
      if (machine.process != null) {
        machine.process.noticeClock();
      }
    }
  }

  private long wrongMillis() {
    return dice.oneOf(-1, 1)
        * dice.oneOf(
            List.of(
                dice.between(0, world.slots(8)),
                dice.between(0, world.slots(32)),
                60_000L,
                HOUR_MILLIS));
  }
}
