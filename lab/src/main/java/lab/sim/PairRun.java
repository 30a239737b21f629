package lab.sim;

import java.util.List;
import kestrel.protocol.vote.Position;

/** What happens in a run with pairs, between its boot and its end. */
final class PairRun {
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
      new OneBug(world, run).play();
    } else {
      weatherTheStorm();
    }
  }

  private void weatherTheStorm() {
    Faults faults = new Faults(world);
    PairFaults pairFaults = new PairFaults(world, faults);
    faults.begin();
    // Where twins are the only fault they must always notice each other, so no signer is struck.
    if (!world.scenario.hasOnlyTwins()) {
      pairFaults.begin();
      if (plan.quirk() != Quirk.NONE) {
        faults.every(world.slots(world.dice.oneOf(1, 6)), this::sendMarkedTransaction);
      }
    }
    run.letFaultsStrike();
    pairFaults.heal();
    faults.heal();
    run.demandProgress();
    world.signers.forEach(this::demandAVote);
  }

  /** Whatever a node has asked for, the log is not locked. */
  private void demandAVote(SimulatedSigner signer) {
    if (signer.shape != PairPlan.Shape.TWINNED && world.scenario.changeEvery() == 0) {
      Position before = signer.promises.lastVoted();
      run.await(
          "a signer votes again",
          List.of(signer.nodes.getFirst()),
          _ -> !signer.promises.lastVoted().equals(before));
    }
  }

  private void sendMarkedTransaction() {
    if (world.dice.oneOf(world.machines).process instanceof SimulatedNode node) {
      node.executor.admit(List.of(Quirk.marked(world.dice)), true);
    }
  }
}
