package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.pair.signer.SignerStatus;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import lab.Dice;

/** A run whose only fault is one bug in one client, held to that bug's row of the promise. */
final class OneBug {
  /** For a payment to reach a block and be final, when a slot may go to a single node's bad one. */
  static final int PAYMENT_SLOTS = 5;

  private static final int PAYMENTS_A_SLOT = 4;
  private static final int LEASE_SLOTS = 6;

  private final World world;
  private final Run run;
  private final Quirk quirk;
  private final Dice dice;

  /** Each pair's node without the bug. */
  private final List<Machine> sound = new ArrayList<>();

  private final Map<Transaction, Long> dueMillis = new LinkedHashMap<>();

  OneBug(World world, Run run) {
    this.world = world;
    this.run = run;
    this.quirk = world.quirk();
    this.dice = world.dice;
  }

  void play() {
    world.agenda.runUntil(Math.max(world.params.genesisMillis(), 2000));
    run.demandProgress();
    run.await("both nodes of a pair are present", world.machines, OneBug::isInWholePair);
    // Between two blocks, since no bug makes a node reject what it has just consented to.
    long slot = world.params.slotAt(world.agenda.now()) + world.params.slotsIn(dice.between(2, 4));
    world.agenda.runUntil(world.params.slotStartMillis(slot) - 1);
    strike();
    if (quirk.row == Quirk.Row.MISJUDGES_ALL) {
      stallUntilChosen();
    } else {
      payThroughout();
    }
    run.demandProgress();
    if (quirk.row == Quirk.Row.MISJUDGES_SOME) {
      requireNothingMarkedIsFinal();
    }
  }

  private static boolean isInWholePair(Machine machine) {
    return machine.signer == null
        || (machine.signer.status() instanceof SignerStatus status && status.presentNodes() == 2);
  }

  /** The bug may be the drafter's or the checker's, and single nodes may have it too. */
  void strike() {
    world.note("all", "bugs: " + quirk);
    for (SimulatedSigner signer : world.signers) {
      int faulty = dice.nextInt(2);
      signer.nodes.get(faulty).quirk = quirk;
      sound.add(signer.nodes.get(1 - faulty));
      signer.promises.mustStayPresent(quirk.makesLate() ? List.of(1 - faulty) : List.of(0, 1));
    }
    for (Machine single : world.machines) {
      if (single.signer == null && quirk.needsMark() && dice.percent(50)) {
        single.quirk = quirk;
      }
    }
  }

  /** Until a node that falls behind has spent its credit (G10), payments may wait for it. */
  private void payThroughout() {
    long creditMillis = quirk.makesLate() ? 2 * Math.max(world.slots(1) / 2, 3000) : 0;
    long graceMillis = world.agenda.now() + creditMillis;
    int marked = quirk.needsMark() ? dice.oneOf(1, 2, 20) : 0;
    int height = world.promises.chain().size();
    int slots = world.scenario.faultySlots();
    for (int slot = 0; slot < slots; slot++) {
      for (int i = 0; i < marked; i++) {
        submit(Quirk.marked(dice));
      }
      for (int i = 0; i < PAYMENTS_A_SLOT; i++) {
        Transaction payment = Transaction.ofContent(dice.hash().toBytes());
        submit(payment);
        dueMillis.put(
            payment, Math.max(world.agenda.now(), graceMillis) + world.slots(PAYMENT_SLOTS));
      }
      world.agenda.runUntil(world.agenda.now() + world.slots(1));
      requireDuePayments();
    }
    long lost = world.params.slotsIn(slots) - (world.promises.chain().size() - height);
    long allowed = world.params.slotsIn(2 + slots / 8 + creditMillis / world.slots(1));
    Promises.require(
        lost <= allowed,
        "the chain keeps the other client's pace",
        quirk,
        lost + " of " + slots + " slots lost");
    if (!quirk.causesDispute()) {
      Promises.require(disputes().isEmpty(), "no false alarm", quirk, disputes());
    }
  }

  private void submit(Transaction transaction) {
    processOf(dice.oneOf(sound)).executor.admit(List.of(transaction), true);
  }

  private void requireDuePayments() {
    Executor witness = processOf(sound.getFirst()).executor;
    dueMillis.keySet().removeIf(witness::hasFinalized);
    boolean areInTime = dueMillis.values().stream().allMatch(due -> due > world.agenda.now());
    if (!areInTime) {
      throw new Violation("payments go on despite one client's bug", quirk + run.describeAll());
    }
  }

  void stallUntilChosen() {
    long struckSlot = world.params.slotAt(world.agenda.now());
    passTheFirstSlotWithADuty();
    world.agenda.runUntil(world.agenda.now() + world.slots(1));
    Promises.require(
        !disputes().isEmpty(), "a stall raises the alarm within two slots", quirk, "none");
    int height = world.promises.chain().size();
    world.agenda.runUntil(world.agenda.now() + world.slots(world.scenario.faultySlots()));
    // Both nodes have accepted the earlier blocks, which keys that pass may be slow to finalize.
    List<Header> chain = world.promises.chain();
    Promises.require(
        quirk == Quirk.WRONG_GHOST ? chain.size() == height : chain.getLast().slot() <= struckSlot,
        "what a node refuses is not signed",
        quirk,
        "finality went on");
    Promises.require(!disputes().isEmpty(), "the alarm lasts as long as the stall", quirk, "none");
    for (int index = 0; index < sound.size(); index++) {
      SimulatedSigner signer = world.signers.get(index);
      signer.promises.mustStayPresent(List.of());
      signer.choose(signer.nodes.indexOf(sound.get(index)));
    }
  }

  /** That is the next one, unless every author has just been admitted, and still waits (S14). */
  private void passTheFirstSlotWithADuty() {
    long struckMillis = world.agenda.now();
    for (int slot = 0; slot <= LEASE_SLOTS; slot++) {
      long beganMillis = world.agenda.now();
      world.agenda.runUntil(beganMillis + world.slots(1));
      if (!world.termPromises.hasAdmittedSince(beganMillis - world.slots(LEASE_SLOTS))
          || world.signers.stream().anyMatch(each -> each.promises.hasWishedSince(struckMillis))) {
        return;
      }
    }
  }

  private void requireNothingMarkedIsFinal() {
    Machine any = sound.getFirst();
    for (long number = 1; any.chain.finalizedAt(number) instanceof Header block; number++) {
      boolean isClean = !Quirk.hasMarked(requireNonNull(any.chain.body(block.hash())));
      Promises.require(isClean, "nothing disputed is finalized", any, block);
    }
  }

  private List<String> disputes() {
    return world.signers.stream()
        .map(signer -> requireNonNull(signer.status()).dispute())
        .filter(dispute -> !dispute.isEmpty())
        .toList();
  }

  private static SimulatedNode processOf(Machine machine) {
    return requireNonNull(machine.process);
  }
}
