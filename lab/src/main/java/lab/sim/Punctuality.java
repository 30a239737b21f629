package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;

/** While only liars act, finality keeps up, and honest transactions get through. */
final class Punctuality {
  private static final int MAX_LAG_SLOTS = 2;

  /** B8's {@code RETURNING}. */
  private static final int RETURNING_SLOTS = 7;

  static final String LIAR_WENT_FIRST =
      "late finality by the open bug liar-goes-first-after-a-start";

  /** A transaction may just miss one honest author's block, and be on its way during another. */
  private static final int MAX_BLOCKS_MISSED = 2;

  private record Sent(Transaction transaction, Machine to, long slot) {}

  private final World world;
  private final Run run;
  private final List<Machine> sound;
  private final List<Sent> pending = new ArrayList<>();

  /** Until then B8 puts the keys that started silent behind a liar, and only turn 0 authors. */
  private long liarsGoFirstMillis;

  Punctuality(World world, Run run) {
    this.world = world;
    this.run = run;
    this.sound = world.machinesOf(Scenario.Role.SOUND);
  }

  void watch() {
    world.agenda.runUntil(Math.max(world.params.genesisMillis(), 1000) + world.slots(3));
    run.await("keys vote again", sound, Run::isBackAtWork);
    if (world.params.genesisMillis() == 0
        && world.params.widthMillis() >= world.params.slotMillis()) {
      liarsGoFirstMillis = world.agenda.now() + world.slots(RETURNING_SLOTS);
    }
    world.agenda.runUntil(world.agenda.now() + world.slots(MAX_LAG_SLOTS));
    if (world.params.genesisMillis() == 0) {
      // Keys that started silent have left blocks to finalize, perhaps each by another set.
      long untilMillis = world.agenda.now() + world.slots(MAX_LAG_SLOTS + run.changesPiledUp());
      while (world.agenda.now() < untilMillis
          && sound.stream()
              .anyMatch(machine -> lagOf(machine) >= world.params.slotsIn(MAX_LAG_SLOTS))) {
        world.agenda.runUntil(world.agenda.now() + world.params.gossipMillis());
      }
    }
    for (int look = 0; look < 2 * world.scenario.faultySlots(); look++) {
      long slot = world.params.slotAt(world.agenda.now());
      Machine to = world.dice.oneOf(sound);
      pending.add(new Sent(run.submitTo(to), to, slot));
      sound.forEach(this::checkLag);
      pending.removeIf(this::hasGotThrough);
      world.agenda.runUntil(world.agenda.now() + world.dice.between(1, world.slots(1)));
    }
  }

  private long lagOf(Machine machine) {
    return world.params.slotAt(world.agenda.now()) - machine.chain.checkpoint().header().slot();
  }

  /** Whether empty slots made the lag, and not blocks that waited to be final. */
  private boolean lacksBlocks(Machine machine) {
    long waiting =
        Run.consensusOf(machine).head().number() - machine.chain.checkpoint().header().number();
    return waiting <= world.params.slotsIn(MAX_LAG_SLOTS);
  }

  private void checkLag(Machine machine) {
    long lag = lagOf(machine);
    boolean isLate = lag > world.params.slotsIn(MAX_LAG_SLOTS);
    if (isLate && world.agenda.now() < liarsGoFirstMillis && lacksBlocks(machine)) {
      world.count(LIAR_WENT_FIRST);
    } else if (isLate) {
      throw new Violation(
          "liars delay finality by at most 2 slots", machine + " by " + lag + run.describeAll());
    }
  }

  private boolean hasGotThrough(Sent sent) {
    if (requireNonNull(sent.to.process).executor.hasFinalized(sent.transaction)) {
      return true;
    }
    long missed =
        world.promises.chain().stream()
            .limit(sent.to.chain.checkpoint().header().number() + 1)
            .filter(block -> block.slot() > sent.slot)
            .map(Header::unsealed)
            .filter(world.promises::wasSealedByAnEngine)
            .count();
    Promises.require(
        missed <= world.params.slotsIn(MAX_BLOCKS_MISSED),
        "liars hold up no transaction",
        sent.to,
        sent);
    return false;
  }
}
