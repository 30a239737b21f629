package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.List;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Position;
import kestrel.signer.SignerStatus;

/** What happens in a run with pairs, between its boot and its end. */
final class PairRun {
  private static final int SLOTS_LOST_AT_MOST = 5;

  /**
   * G3's wait comes twice: for the author's partner on the draft, and for the rest on the block.
   */
  private static final int SLOTS_LOST_TO_A_HANG = SLOTS_LOST_AT_MOST + 2;

  private final World world;
  private final PairPlan plan;
  private final Run run;

  PairRun(World world, PairPlan plan, Run run) {
    this.world = world;
    this.plan = plan;
    this.run = run;
  }

  void play() {
    world.isHealed = plan.isCalm();
    for (SimulatedSigner signer : world.signers) {
      signer.generateKeys();
      world.agenda.after(world.dice.nextInt(1000), signer::start);
    }
    run.boot();
    if (plan.isCalm()) {
      bearTheQuirk();
    } else {
      weatherTheStorm();
    }
  }

  /** Marked transactions come in every slot, nobody steps in, and finality must not stop. */
  private void bearTheQuirk() {
    world.agenda.runUntil(Math.max(world.params.genesisMillis(), 2000));
    run.demandProgress();
    run.await("keys vote again", world.machines, Run::isBackAtWork);
    world.agenda.runUntil(world.agenda.now() + world.slots(1));
    List<Long> signedAlone = signedAlone();
    sendMarkedTransactions();
    int lost = plan.quirk() == Quirk.HANGS ? SLOTS_LOST_TO_A_HANG : SLOTS_LOST_AT_MOST;
    for (int slots = 0; slots < world.scenario.faultySlots(); slots += lost) {
      int height = world.promises.chain().size();
      world.agenda.runUntil(world.agenda.now() + world.slots(lost));
      boolean hasMoved = world.promises.chain().size() > height;
      Promises.require(hasMoved, "one client's bug stops nothing", plan.quirk(), run.describeAll());
    }
    run.demandProgress();
    if (!plan.quirk().isFatal()) {
      boolean isSame = signedAlone().equals(signedAlone);
      Promises.require(isSame, "only what both accept is signed", plan.quirk(), signedAlone());
    }
    if (plan.quirk() == Quirk.MISCOUNTS || plan.quirk() == Quirk.REFUSES) {
      Machine any = world.machines.getFirst();
      for (long number = 1; any.chain.finalizedAt(number) instanceof Header block; number++) {
        boolean isClean = !Quirk.hasMarked(requireNonNull(any.chain.body(block.hash())));
        Promises.require(isClean, "nothing disputed is finalized", any, block);
      }
    }
  }

  private void weatherTheStorm() {
    Faults faults = new Faults(world);
    PairFaults pairFaults = new PairFaults(world, faults);
    faults.begin();
    pairFaults.begin();
    if (plan.quirk() != Quirk.NONE) {
      faults.every(world.slots(world.dice.oneOf(1, 6)), this::sendMarkedTransaction);
    }
    run.letFaultsStrike();
    pairFaults.heal();
    faults.heal();
    run.demandProgress();
    world.signers.forEach(this::demandAVote);
  }

  /** Whatever a node has asked for, the log is not locked. */
  private void demandAVote(SimulatedSigner signer) {
    boolean isExcused = signer.shape == PairPlan.Shape.TWINNED || signer.promises.isAtLiarsMercy();
    if (!isExcused && world.scenario.changeEvery() == 0) {
      Position before = signer.promises.lastVoted();
      run.await(
          "a signer votes again",
          List.of(signer.nodes.getFirst()),
          _ -> !signer.promises.lastVoted().equals(before));
    }
  }

  private void sendMarkedTransactions() {
    sendMarkedTransaction();
    world.agenda.after(world.slots(1), this::sendMarkedTransactions);
  }

  private void sendMarkedTransaction() {
    if (world.dice.oneOf(world.machines).process instanceof SimulatedNode node) {
      node.executor.admit(List.of(Quirk.marked(world.dice)), true);
    }
  }

  private List<Long> signedAlone() {
    return world.signers.stream()
        .map(signer -> requireNonNull(signer.status()))
        .map(SignerStatus::signedAlone)
        .toList();
  }
}
