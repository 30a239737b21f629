package lab.sim;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Votes;
import kestrel.signer.MemoryDisk;
import lab.Dice;

/** Strikes at random, until the world is healed. */
final class Faults {
  enum Kind {
    PARTITION,
    ONE_WAY_PARTITION,
    LOSS_AND_DELAY,
    RESET,
    PAUSE,
    CLOCK_SKEW,
    WRONG_CLOCKS,
    CRASH,
    CRASH_BETWEEN_EFFECTS,
    CRASH_AFTER_SIGNING,
    CRASH_OF_MANY,
    FAILED_WRITE
  }

  private final World world;
  private final Dice dice;
  private long partitions;

  Faults(World world) {
    this.world = world;
    this.dice = world.dice;
  }

  void begin() {
    if (world.scenario.faults().contains(Kind.WRONG_CLOCKS) && dice.percent(25)) {
      setClocksWrong();
    }
    if (!world.scenario.faults().isEmpty()) {
      long meanGapMillis =
          world.slots(dice.oneOf(1, 2, 4)) * Math.ceilDiv(world.scenario.faultySlots(), 40);
      every(meanGapMillis, () -> strike(dice.oneOf(world.scenario.faults())));
    }
    for (Machine machine : world.machines) {
      if (machine.role == Scenario.Role.DOOMED) {
        later(dice.between(0, world.slots(world.scenario.faultySlots())), () -> retire(machine));
      } else if (machine.role == Scenario.Role.FORGETFUL) {
        every(world.slots(3), machine::backUp);
        every(world.slots(world.scenario.faultySlots()) / 4, () -> crashAndForget(machine));
      }
    }
  }

  void heal() {
    world.isHealed = true;
    world.note("all", "healings");
    world.wires.mend();
    world.wires.setWeather(0, 0);
    for (Machine machine : world.machines) {
      setClock(machine, 0);
      boolean isPatched = machine.hasBug && dice.percent(50);
      if (machine.process != null && (isPatched || machine.process.needsRestart())) {
        machine.process.kill();
      }
      machine.hasBug &= !isPatched;
      if (machine.process != null) {
        machine.process.resume();
      }
      world.start(machine);
    }
  }

  private void strike(Kind kind) {
    SimulatedNode victim = dice.oneOf(world.machines).process;
    switch (kind) {
      case PARTITION -> partition(true);
      case ONE_WAY_PARTITION -> partition(false);
      case LOSS_AND_DELAY -> {
        world.note("all", "spells of loss and delay");
        world.wires.setWeather(dice.oneOf(0, 5, 20), dice.between(0, world.slots(1)));
        later(spellMillis(), () -> world.wires.setWeather(0, 0));
      }
      case CRASH_OF_MANY -> crashMany();
      case WRONG_CLOCKS -> setClocksWrong();
      case CLOCK_SKEW -> {}
      default -> {
        if (victim != null) {
          strike(kind, victim);
        }
      }
    }
  }

  private void strike(Kind kind, SimulatedNode victim) {
    Runnable crash = () -> crash(victim.machine);
    switch (kind) {
      case RESET -> {
        world.note(victim.machine, "connection resets");
        victim.peers().stream().filter(_ -> dice.percent(50)).limit(1).forEach(victim::reset);
      }
      case PAUSE -> {
        world.note(victim.machine, "pauses");
        victim.pause();
        later(spellMillis(), victim::resume);
      }
      case CRASH_BETWEEN_EFFECTS -> victim.doom(_ -> dice.percent(3), crash);
      case CRASH_AFTER_SIGNING ->
          victim.doom(
              effect -> isSigned(effect) && dice.percent(30),
              dice.percent(50) ? crash : this::crashMany);
      case FAILED_WRITE ->
          victim.breakDisk(dice.percent(70) ? crash : () -> later(spellMillis(), crash));
      default -> crash.run();
    }
  }

  private static boolean isSigned(Effect effect) {
    return effect instanceof Effect.Send(_, Message message)
        && (message instanceof Votes || message instanceof Announce);
  }

  private void partition(boolean bothWays) {
    world.note("all", bothWays ? "partitions" : "one-way partitions");
    world.wires.mend();
    int sides = dice.oneOf(2, 2, 3);
    int[] side = world.machines.stream().mapToInt(_ -> dice.nextInt(sides)).toArray();
    for (Machine from : world.machines) {
      for (Machine to : world.machines) {
        // A traitor can reach both sides, and tell each what it likes.
        boolean bridges = from.role == Scenario.Role.TRAITOR || to.role == Scenario.Role.TRAITOR;
        int order = Integer.compare(side[from.index], side[to.index]);
        if (!bridges && (order < 0 || (order > 0 && bothWays))) {
          world.wires.cut(from, to);
        }
      }
    }
    long thisOne = ++partitions;
    later(
        2 * spellMillis(),
        () -> {
          if (partitions == thisOne) {
            world.wires.mend();
          }
        });
  }

  /** Of one machine or of any share, alike or each its own way, and perhaps across a restart. */
  private void setClocksWrong() {
    int percent = dice.oneOf(0, 40, 70, 100);
    Machine one = dice.oneOf(world.machines);
    boolean alike = dice.percent(70);
    long commonMillis = wrongMillis();
    int restartPercent = dice.oneOf(0, 0, 50);
    long lastsMillis = spellMillis();
    for (Machine machine : world.machines) {
      if (machine.equals(one) || dice.percent(percent)) {
        world.note(machine, "wrong clocks");
        setClock(machine, alike ? commonMillis : wrongMillis());
        later(lastsMillis, () -> setClock(machine, 0));
        if (dice.percent(restartPercent)) {
          crash(machine);
        }
      }
    }
  }

  private long wrongMillis() {
    return dice.oneOf(-1, 1)
        * dice.oneOf(List.of(dice.between(0, world.slots(8)), 60_000L, 3_600_000L));
  }

  private static void setClock(Machine machine, long wrongByMillis) {
    if (machine.wrongByMillis != wrongByMillis) {
      machine.wrongByMillis = wrongByMillis;
      if (machine.process != null) {
        machine.process.noticeClock();
      }
    }
  }

  private void crashMany() {
    int percent = dice.oneOf(50, 100);
    world.note("all", percent == 100 ? "crashes of all" : "crashes of many");
    world.machines.stream().filter(_ -> dice.percent(percent)).forEach(this::crash);
  }

  private void crash(Machine machine) {
    if (machine.process == null || world.isHealed) {
      return;
    }
    if (dice.percent(70)) {
      machine.process.cutPower();
    } else {
      machine.process.kill();
    }
    later(dice.percent(40) ? dice.between(0, 100) : spellMillis(), () -> world.start(machine));
  }

  private void retire(Machine machine) {
    crash(machine);
    machine.isRetired = true;
  }

  private void crashAndForget(Machine machine) {
    crash(machine);
    Machine.Backup backup = dice.percent(60) ? machine.backup : null;
    int depth = dice.nextInt(3);
    world.note(
        machine,
        (backup == null ? "empty " : "old ")
            + List.of("chains", "data folders", "machines").get(depth));
    machine.chain = backup == null ? new ChainDisk(world.genesis) : backup.chain().copy();
    machine.hasLostChain = true;
    if (depth >= 1) {
      machine.log = backup == null ? new MemoryDisk() : backup.log().copy();
      machine.identity = backup == null ? world.newIdentity() : machine.identity;
      machine.hasLostLog = true;
    }
    if (depth == 2) {
      machine.mirror = backup == null ? new MemoryDisk() : backup.mirror().copy();
      machine.autoResume &= dice.percent(50);
      if (backup != null && machine.autoResume) {
        // The one case that the spec does not promise: nothing shows that the log is old.
        world.promises.excuse(machine);
      }
    }
  }

  long spellMillis() {
    int slots = dice.oneOf(1, 3, 8, world.scenario.faultySlots() / 2);
    return dice.between(0, world.slots(slots));
  }

  void every(long meanMillis, Runnable action) {
    later(
        dice.between(1, 2 * meanMillis),
        () -> {
          action.run();
          every(meanMillis, action);
        });
  }

  void later(long millis, Runnable action) {
    world.agenda.after(
        millis,
        () -> {
          if (!world.isHealed) {
            action.run();
          }
        });
  }
}
