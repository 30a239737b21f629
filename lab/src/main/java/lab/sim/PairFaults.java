package lab.sim;

import java.util.ArrayList;
import java.util.List;
import kestrel.files.MemoryDisk;
import lab.Dice;
import lab.sim.PairPlan.Shape;

/** Strikes at signers, beside the {@link Faults} that strike at nodes. */
final class PairFaults {
  private enum Kind {
    CRASH,
    CRASH_OF_ALL,
    PAUSE,
    CUT_FROM_ONE,
    CUT_FROM_BOTH,
    RESET,
    FLAP,
    FAILED_WRITE
  }

  private record Backup(MemoryDisk log, MemoryDisk mirror) {}

  private final World world;
  private final Faults faults;
  private final Dice dice;

  PairFaults(World world, Faults faults) {
    this.world = world;
    this.faults = faults;
    this.dice = world.dice;
  }

  void begin() {
    List<Kind> kinds = List.of(Kind.values()).stream().filter(_ -> dice.percent(50)).toList();
    if (!kinds.isEmpty() && !world.signers.isEmpty()) {
      long meanGapMillis =
          world.slots(dice.oneOf(1, 2, 4)) * Math.ceilDiv(world.scenario.faultySlots(), 40);
      faults.every(meanGapMillis, () -> strike(dice.oneOf(kinds), dice.oneOf(world.signers)));
    }
    for (SimulatedSigner signer : world.signers) {
      if (signer.shape == Shape.FORGETFUL || signer.shape == Shape.LYING) {
        List<Backup> backups = new ArrayList<>();
        faults.every(
            world.slots(1), () -> backups.add(new Backup(signer.log.copy(), signer.mirror.copy())));
        faults.every(world.slots(world.scenario.faultySlots()) / 4, () -> forget(signer, backups));
      }
    }
  }

  /** An operator patches the client with the quirk. */
  void heal() {
    for (Machine machine : world.machines) {
      if (machine.quirk != Quirk.NONE && machine.process != null) {
        machine.process.kill();
      }
      machine.quirk = Quirk.NONE;
    }
    for (SimulatedSigner signer : world.signers) {
      signer.log.failAfter(Long.MAX_VALUE);
      signer.mirror.failAfter(Long.MAX_VALUE);
      if (signer.lacksKeys) {
        signer.restart(true);
      }
      signer.mend();
      signer.setPaused(false);
      signer.start();
    }
  }

  private void strike(Kind kind, SimulatedSigner signer) {
    switch (kind) {
      case CRASH -> crash(signer);
      case CRASH_OF_ALL -> world.signers.forEach(this::crash);
      case PAUSE -> {
        world.note(signer, "signer pauses");
        signer.setPaused(true);
        faults.later(faults.spellMillis(), () -> signer.setPaused(false));
      }
      case CUT_FROM_ONE -> cut(signer, "signers cut from one node", List.of(dice.nextInt(2)));
      case CUT_FROM_BOTH -> cut(signer, "signers cut from both nodes", List.of(0, 1));
      case RESET -> signer.reset(dice.nextInt(2));
      case FLAP -> flap(signer);
      case FAILED_WRITE -> {
        if (signer.status() != null) {
          world.failAWriteSoon(signer.log, signer.mirror);
        }
      }
    }
  }

  private void cut(SimulatedSigner signer, String what, List<Integer> seats) {
    world.note(signer, what);
    seats.forEach(signer::cut);
    faults.later(faults.spellMillis(), signer::mend);
  }

  /** Each new connection draws a claim, which the next process must know for its own. */
  private void flap(SimulatedSigner signer) {
    world.note(signer, "flapping links to a signer");
    long endMillis = faults.spellMillis();
    for (long millis = 0; millis < endMillis; millis += 2 * world.params.gossipMillis()) {
      faults.later(millis, () -> List.of(0, 1).forEach(signer::reset));
    }
    faults.later(endMillis, () -> crash(signer));
  }

  private void crash(SimulatedSigner signer) {
    signer.stop(dice.percent(70));
    faults.later(dice.percent(40) ? dice.between(0, 100) : faults.spellMillis(), signer::start);
  }

  private void forget(SimulatedSigner signer, List<Backup> backups) {
    crash(signer);

    Backup backup =
        backups.isEmpty() || dice.percent(30)
            ? new Backup(new MemoryDisk(), new MemoryDisk())
            : dice.recent(backups, 4);
    boolean withMirror = dice.percent(30);
    world.note(signer, withMirror ? "old signer machines" : "old signer logs");
    signer.log = backup.log().copy();
    if (withMirror) {
      signer.mirror = backup.mirror().copy();
      signer.autoResume &= dice.percent(50);
      if (signer.autoResume) {
        signer.keys().forEach(world.promises::rolledBack);
      }
    }
  }
}
