package lab.sim;

import java.util.List;
import java.util.function.Predicate;
import kestrel.engine.api.Effect;
import kestrel.files.MemoryDisk;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Votes;
import kestrel.signer.Signer;
import lab.Dice;

/** Strikes at random, until the world is healed. */
final class Faults {
  private final World world;
  private final Dice dice;
  private final ClockFaults clocks;

  /** Troubles are drawn to a few machines, since most bugs need several to meet. */
  private final List<Machine> unlucky;

  private final int lossAtSpellEndPercent;

  /** Then each strike lasts long, parts one machine from the rest, and is over before the next. */
  private final boolean hasLongSpells;

  private long spellsEndMillis;
  private long partitions;

  Faults(World world) {
    this.world = world;
    this.dice = world.dice;
    this.clocks = new ClockFaults(world, this);
    this.hasLongSpells = world.scenario.has(Fault.LONG_SPELLS);
    this.lossAtSpellEndPercent = hasLongSpells ? 75 : dice.oneOf(0, 50);
    List<Machine> forgetful =
        world.machinesOf(Scenario.Role.FORGETFUL).stream()
            .filter(each -> !each.seeds.isEmpty())
            .toList();
    int percent = hasLongSpells ? 0 : dice.oneOf(0, 40);
    Machine one = dice.oneOf(forgetful.isEmpty() ? world.machines : forgetful);
    this.unlucky =
        world.machines.stream().filter(each -> each.equals(one) || dice.percent(percent)).toList();
  }

  void begin() {
    Scenario scenario = world.scenario;
    if (scenario.has(Fault.WRONG_CLOCKS) && dice.percent(60)) {
      clocks.beginWrong();
    }
    if (scenario.has(Fault.STRANGERS)) {
      world.strangers.begin();
    }
    if (scenario.has(Fault.FAILOVERS)) {
      new Failovers(world, this).begin();
    }
    if (world.stakers != null) {
      world.stakers.begin(this);
    }
    if (scenario.has(Fault.OUTAGES)) {
      later(spellMillis(), this::takeTurnsToBeDown);
    }
    List<Fault> kinds = scenario.faults().stream().filter(Fault::strikes).toList();
    if (!kinds.isEmpty() && hasLongSpells) {
      strikeInTurn(kinds);
    } else if (!kinds.isEmpty()) {
      long meanGapMillis =
          world.slots(dice.oneOf(1, 2, 4, 8)) * Math.ceilDiv(scenario.faultySlots(), 40);
      every(meanGapMillis, () -> strike(dice.oneOf(kinds)));
    }
    for (Machine machine : world.machines) {
      if (machine.role == Scenario.Role.FORGETFUL || scenario.has(Fault.LOST_CHAINS)) {
        every(world.slots(dice.oneOf(3, 3, 12)), () -> machine.backUp());
      }
      if (machine.role == Scenario.Role.DOOMED) {
        later(dice.between(0, world.slots(scenario.faultySlots())), () -> retire(machine));
      } else if (machine.role == Scenario.Role.FORGETFUL && !hasLongSpells) {
        long meanGapMillis = world.slots(scenario.faultySlots()) / dice.oneOf(1, 2, 4);
        every(meanGapMillis, () -> crashAndForget(machine));
      }
    }
  }

  void heal() {
    world.isHealed = true;
    world.note("all", "healings");
    world.wires.mend();
    world.wires.setWeather(0, 0);
    for (Machine machine : world.machines) {
      clocks.set(machine, 0);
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

  private void strikeInTurn(List<Fault> kinds) {
    long waitMillis = Math.max(world.params.genesisMillis(), spellsEndMillis) - world.agenda.now();
    later(
        Math.max(0, waitMillis) + dice.between(1, world.slots(10)),
        () -> {
          strike(dice.oneOf(kinds));
          strikeInTurn(kinds);
        });
  }

  private void strike(Fault kind) {
    switch (kind) {
      case PARTITION -> partition(true);
      case ONE_WAY_PARTITION -> partition(false);
      case LOSS_AND_DELAY -> {
        world.note("all", "spells of loss and delay");
        world.wires.setWeather(dice.oneOf(0, 5, 20), dice.between(0, world.slots(1)));
        spell(spellMillis(), () -> world.wires.setWeather(0, 0));
      }
      case CRASH_OF_MANY -> crashMany();
      case WRONG_CLOCKS -> clocks.jump();
      case DRIFTING_CLOCKS -> clocks.drift();
      case LOST_CHAINS -> loseChains(victims());
      default -> {
        if (dice.oneOf(world.machines).process instanceof SimulatedNode victim) {
          strike(kind, victim);
        }
      }
    }
  }

  private void strike(Fault kind, SimulatedNode victim) {
    Runnable crash = () -> crash(victim.machine, outageMillis());
    switch (kind) {
      case RESET -> {
        world.note(victim.machine, "connection resets");
        victim.peers().stream().filter(_ -> dice.percent(50)).limit(1).forEach(victim::reset);
      }
      case PAUSE -> {
        world.note(victim.machine, "pauses");
        victim.pause();
        spell(spellMillis(), victim::resume);
      }
      case CRASH_BETWEEN_EFFECTS -> victim.doom(_ -> dice.percent(3), crash);
      case CRASH_AFTER_SIGNING ->
          victim.doom(
              effect -> isSigned(effect) && dice.percent(30),
              world.scenario.has(Fault.LOST_CHAINS) && dice.percent(50)
                  ? () -> crashAndLoseChain(victim)
                  : dice.oneOf(List.<Runnable>of(crash, () -> crashManyWith(victim))));
      case FAILED_WRITE ->
          victim.breakDisk(dice.percent(70) ? crash : () -> spell(spellMillis(), crash));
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
    boolean cutsOffUnlucky = dice.percent(hasLongSpells ? 80 : 40);
    int[] side =
        world.machines.stream()
            .mapToInt(each -> cutsOffUnlucky ? unlucky.contains(each) ? 0 : 1 : dice.nextInt(sides))
            .toArray();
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
    spell(
        2 * spellMillis(),
        () -> {
          if (partitions == thisOne) {
            world.wires.mend();
          }
        });
  }

  /** The unlucky, all the others, one machine, or any share. */
  List<Machine> victims() {
    int percent = dice.oneOf(0, 40, 70, 100);
    Machine one = dice.oneOf(world.machines);
    Predicate<Machine> isHit =
        switch (hasLongSpells ? 1 + dice.nextInt(3) : dice.nextInt(7)) {
          case 0, 1 -> unlucky::contains;
          case 2, 3 -> machine -> !unlucky.contains(machine);
          default -> machine -> machine.equals(one) || dice.percent(percent);
        };
    return world.machines.stream().filter(isHit).toList();
  }

  /** One outage of about a third after another, which overlap a little, or just do not. */
  private void takeTurnsToBeDown() {
    world.note("all", "outages");
    long lastsMillis = dice.between(1, world.slots(world.scenario.faultySlots()) * 2 / 3);
    long count = Math.max(1, (world.scenario.smallestSet() - 1) / 3 - dice.oneOf(0, 0, 0, 1));
    dice.shuffled(world.machines).stream()
        .filter(machine -> machine.process != null)
        .limit(count)
        .forEach(machine -> crash(machine, lastsMillis));
    later(lastsMillis + dice.between(-world.slots(2), world.slots(2)), this::takeTurnsToBeDown);
  }

  /** They come back together, or each in its own time. */
  private void crashMany() {
    List<Machine> victims = dice.percent(hasLongSpells ? 10 : 35) ? world.machines : victims();
    world.note("all", victims.equals(world.machines) ? "crashes of all" : "crashes of many");
    boolean together = hasLongSpells || dice.percent(50);
    long commonMillis = spellMillis();
    spell(commonMillis, () -> {});
    victims.forEach(machine -> crash(machine, together ? commonMillis : outageMillis()));
  }

  /** A process whose effects have been cut short must not live on. */
  private void crashManyWith(SimulatedNode victim) {
    crashMany();
    if (victim.isRunning()) {
      crash(victim.machine, outageMillis());
    }
  }

  void crash(Machine machine, long downMillis) {
    if (machine.process == null || world.isHealed) {
      return;
    }
    if (dice.percent(70)) {
      machine.process.cutPower();
    } else {
      machine.process.kill();
    }
    later(downMillis, () -> world.start(machine));
  }

  private void retire(Machine machine) {
    crash(machine, 0);
    machine.isRetired = true;
  }

  /** Any number, while a machine that is sure to come back still has all that was finalized. */
  private void loseChains(List<Machine> victims) {
    for (Machine victim : dice.shuffled(victims)) {
      if (world.machinesOf(Scenario.Role.SOUND).stream()
          .anyMatch(other -> !other.equals(victim) && holdsAllThatIsFinal(other))) {
        forget(victim, 0);
      }
    }
  }

  /** It need not know that they are final, since the only node that does may lose its chain. */
  private boolean holdsAllThatIsFinal(Machine machine) {
    long own = machine.chain.checkpoint().header().number();
    return world.promises.chain().stream()
        .filter(block -> block.number() > own)
        .allMatch(block -> machine.process != null && machine.process.hasSaved(block));
  }

  private void crashAndLoseChain(SimulatedNode victim) {
    loseChains(List.of(victim.machine));
    if (victim.isRunning()) {
      crash(victim.machine, outageMillis());
    }
  }

  private void crashAndForget(Machine machine) {
    forget(machine, dice.nextInt(3));
  }

  /** Loses the chain database; at depth 1 the signing log too; and at depth 2 the whole machine. */
  private void forget(Machine machine, int depth) {
    crash(machine, outageMillis());
    Machine.Backup backup = dice.percent(50) ? machine.backup : null;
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
      machine.replacements++;
      clocks.set(machine, 0);
      machine.mirror = backup == null ? new MemoryDisk() : backup.mirror().copy();
      machine.autoResume &= dice.percent(50);
      if (backup != null && machine.autoResume) {
        machine.seeds.stream().map(Signer::keyOf).forEach(world.promises::rolledBack);
      }
    }
  }

  long outageMillis() {
    return dice.percent(40) ? dice.between(0, 100) : spellMillis();
  }

  /** A disk is often lost just as a spell ends, since it then holds most that nobody else has. */
  void spell(long millis, Runnable undo) {
    spellsEndMillis = Math.max(spellsEndMillis, world.agenda.now() + millis);
    later(
        millis,
        () -> {
          if (dice.percent(lossAtSpellEndPercent)) {
            world.machinesOf(Scenario.Role.FORGETFUL).forEach(this::crashAndForget);
          }
          undo.run();
        });
  }

  long spellMillis() {
    if (hasLongSpells) {
      return dice.between(world.slots(4), world.slots(20));
    }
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
