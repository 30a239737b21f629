package lab.sim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Heartbeat;
import kestrel.signer.Signer;

/**
 * Nothing is sealed far ahead unless a quorum's clocks have been wrong (S4). And a node that has
 * finalized by a right clock sits out a step or a drift, unless others mislead it (B1.1).
 */
final class ClockPromises {
  /** After this long a node may take its wall clock for the truth. */
  private static final int PATIENCE_SLOTS = 90;

  /** S4's {@code AHEAD} and {@code LEASE}. */
  private static final int AHEAD_SLOTS = 3;

  private static final int ALONE_SLOTS = 6;

  /** How far the time may go back before a key that has lost its log may seal a slot again. */
  private static final int MARGIN_SLOTS = 12;

  private static final int STALL_SLOTS = 3;

  /** S7 keeps one for 4 slots, and it may have been on its way for another. */
  private static final int HEARTBEAT_LIFE_SLOTS = 5;

  /** B1.1: a block that is finalized later than this does not bear a clock out. */
  private static final int LAG_SLOTS = 5;

  private final World world;

  /** The processes that know the true time, whatever their wall clocks now say. */
  private final Set<SimulatedNode> knowing = new HashSet<>();

  /** Those that have met a stall with a wrong clock, when another's time may be the right one. */
  private final Set<SimulatedNode> stalled = new HashSet<>();

  /** Whether any other has had a fast clock, or is a traitor, and so may show a time ahead. */
  private boolean hasAnyBeenMisled;

  /** Whether a block of the future was ever finalized, which refutes the true time (B1.1). */
  private boolean hasBeenLed;

  /** When each machine's process last went by a time over 500 ms off, by any of its clocks. */
  private final Map<Machine, Long> lastWrongMillis = new HashMap<>();

  private final IdentityHashMap<byte[], Key> keysBySeed = new IdentityHashMap<>();
  private boolean hasQuorumBeenWrong;

  /** How far each process's confirmed clock (B1.3) is ahead of true time, worked out apart. */
  private final Map<SimulatedNode, Long> confirmedAheadMillis = new HashMap<>();

  /** The highest slot that a quorum has borne out, by its blocks or its heartbeats (B1.3). */
  private long borneOutSlot;

  ClockPromises(World world) {
    this.world = world;
  }

  void look(SimulatedNode process) {
    Machine machine = process.machine;
    Consensus consensus = process.engine.consensus();
    Header finalized = consensus.checkpoint().header();
    boolean isTraitor = machine.role == Scenario.Role.TRAITOR;
    if (machine.wrongByMillis == 0) {
      long lagMillis = process.timer() - world.params.slotStartMillis(finalized.slot());
      boolean isBorneOut = finalized.number() > 0 && lagMillis <= world.slots(LAG_SLOTS);
      if (process.hasOnlyKnownRightTime && consensus.isCaughtUp() && isBorneOut) {
        knowing.add(process);
      }
    } else {
      process.hasOnlyKnownRightTime = false;
      if (world.agenda.now() - machine.wrongSinceMillis > world.slots(PATIENCE_SLOTS)) {
        knowing.remove(process);
      }
      if (currentSlot() - finalized.slot() >= world.params.slotsIn(STALL_SLOTS)) {
        stalled.add(process);
      }
      if (machine.wrongByMillis < 0 && stalled.contains(process)) {
        knowing.remove(process);
      }
    }
    if (world.scenario.hasWrongClocks() && !isTraitor) {
      confirm(process, world.params.slotStartMillis(finalized.slot()));
      if (holdsAgreeingQuorum(consensus)) {
        confirm(process, consensus.clock().nowMillis());
      }
    }
    hasBeenLed |= finalized.slot() > currentSlot();
    hasAnyBeenMisled |= isTraitor || (machine.wrongByMillis > 0 && !knowing.contains(process));
    if (Math.abs(consensus.clock().nowMillis() - world.agenda.now()) > 500) {
      lastWrongMillis.put(machine, world.agenda.now());
      hasQuorumBeenWrong = hasQuorumBeenWrong || isQuorumWrong(consensus.checkpoint().set());
    }
  }

  void sealed(SimulatedNode process, UnsealedHeader header) {
    Consensus consensus = process.engine.consensus();
    if (!consensus.clock().isLed()) {
      // The confirmed clock has run on with the timer.
      long confirmedMillis = world.agenda.now() + confirmedAheadMillis.getOrDefault(process, 0L);
      borneOutSlot =
          Math.max(borneOutSlot, Math.min(header.slot(), world.params.slotAt(confirmedMillis)));
    }
    // Heartbeats of right clocks, which may be 500 ms fast, confirm up to the end of a near slot.
    long farSlot =
        world.params.slotAt(world.agenda.now() + 500)
            + world.nearSlots()
            + 1
            + world.params.slotsIn(AHEAD_SLOTS);
    boolean isLaunching =
        consensus.checkpoint().header().number() == 0
            && header.slot() <= world.params.slotsIn(ALONE_SLOTS);
    if (header.slot() <= farSlot || isLaunching) {
      return;
    }
    String what = "sealed slot " + header.slot() + " in slot " + currentSlot();
    Promises.require(
        hasQuorumBeenWrong, "only a wrong quorum seals far ahead", process.machine, what);
    Promises.require(
        !knowing.contains(process)
            || (hasAnyBeenMisled && (hasBeenLed || stalled.contains(process))),
        "a running node seals nothing far ahead",
        process.machine,
        what);
  }

  /** The one way to seal twice by wrong clocks that the spec does not promise to close. */
  void rejoined(SimulatedNode process) {
    long slot = process.engine.consensus().checkpoint().header().slot();
    if (hasQuorumBeenWrong && borneOutSlot - slot > world.params.slotsIn(MARGIN_SLOTS)) {
      world.count("rejoins after a quorum's time went back");
      world.promises.excuseForgottenSeals(process.machine);
    }
  }

  private void confirm(SimulatedNode process, long millis) {
    borneOutSlot = Math.max(borneOutSlot, world.params.slotAt(millis));
    confirmedAheadMillis.merge(process, millis - world.agenda.now(), Math::max);
  }

  /** At one time, or so nearly that their heartbeats could be held together. */
  private boolean isQuorumWrong(ValidatorSet set) {
    long sinceMillis = world.agenda.now() - world.slots(HEARTBEAT_LIFE_SLOTS);
    long keys =
        world.machines.stream()
            .filter(machine ->
                machine.role == Scenario.Role.TRAITOR
                    || lastWrongMillis.getOrDefault(machine, Long.MIN_VALUE) >= sinceMillis)
            .flatMap(
                machine -> (machine.signer == null ? machine.seeds : machine.signer.seeds).stream())
            .map(seed -> keysBySeed.computeIfAbsent(seed, Signer::keyOf))
            .filter(set::contains)
            .distinct()
            .count();
    return keys >= set.threshold();
  }

  private boolean holdsAgreeingQuorum(Consensus consensus) {
    long members =
        consensus.heldHeartbeats().stream()
            .filter(held ->
                Math.abs(held.beat().slot() - consensus.clock().slot()) <= world.nearSlots())
            .map(Heartbeat::member)
            .distinct()
            .count();
    return members >= consensus.checkpoint().set().threshold();
  }

  private long currentSlot() {
    return world.params.slotAt(world.agenda.now());
  }
}
