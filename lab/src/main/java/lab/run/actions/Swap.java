package lab.run.actions;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lab.network.Build;
import lab.run.Action;
import lab.run.Activities;
import lab.run.LiveNode;
import lab.run.LiveSigner;
import lab.scenario.Scenario;
import lab.scenario.Step;

/**
 * Gives the target's nodes and their signers another build, one process at a time and in an order
 * that the seed decides. Each keeps its folders and its configuration, and is given no command.
 */
final class Swap implements Action {
  private final Build build;
  private final long withinMillis;
  private final long restMillis;

  Swap(Step step) {
    build = Scenario.build(step.options());
    withinMillis = step.options().millis("within", "20 U + 20 s");
    restMillis = step.options().millis("rest", "4 U");
  }

  @Override
  public List<Build> builds() {
    return List.of(build);
  }

  @Override
  public void begin(Turn turn) throws IOException, InterruptedException {
    List<LiveSigner> signers = List.copyOf(turn.host().signersOf(turn.nodes()));
    var random = turn.host().site().plan().random("order of " + turn.step().name());
    List<Activities.Activity> swaps = new ArrayList<>();
    for (LiveNode node : turn.nodes()) {
      boolean isInPair = signers.stream().anyMatch(signer -> signer.nodes().contains(node));
      swaps.add(() -> swap(turn, node, isInPair || !node.member().secrets().isEmpty()));
    }
    for (LiveSigner signer : signers) {
      List<LiveNode> nodes = new ArrayList<>(signer.nodes());
      Collections.shuffle(nodes, random);
      swaps.add(() -> swap(turn, signer, nodes));
    }
    Collections.shuffle(swaps, random);
    for (Activities.Activity swap : swaps) {
      swap.run();
    }
  }

  private void swap(Turn turn, LiveNode node, boolean mustVote)
      throws IOException, InterruptedException {
    turn.host().say("%s goes over to %s".formatted(node.name(), build));
    long sinceMillis = System.currentTimeMillis();
    node.stop();
    node.home().install(build);
    node.start(List.of());
    awaitReturn(turn, node, mustVote);
    rest(turn, sinceMillis);
  }

  private void swap(Turn turn, LiveSigner signer, List<LiveNode> mustVote)
      throws InterruptedException {
    turn.host().say("%s goes over to %s".formatted(signer.folder().getFileName(), build));
    long sinceMillis = System.currentTimeMillis();
    signer.shutDown();
    signer.install(build);
    signer.start();
    for (LiveNode node : mustVote) {
      awaitReturn(turn, node, true);
    }
    new Turn(turn.host(), turn.step(), turn.number(), turn.members(), signer.nodes())
        .recordSignerFault(sinceMillis, List.of());
    rest(turn, sinceMillis);
  }

  private void rest(Turn turn, long sinceMillis) throws InterruptedException {
    turn.measure("back_s", (System.currentTimeMillis() - sinceMillis) / 1e3);
    Thread.sleep(restMillis);
  }

  private void awaitReturn(Turn turn, LiveNode node, boolean mustVote) throws InterruptedException {
    Await.await(
        turn, node, mustVote ? List.of("caught-up", "voting") : List.of("caught-up"), withinMillis);
  }
}
