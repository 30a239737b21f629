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
    List<Activities.Activity> swaps = new ArrayList<>();
    turn.nodes().forEach(node -> swaps.add(() -> swap(turn, node)));
    turn.host().signersOf(turn.nodes()).forEach(signer -> swaps.add(() -> swap(turn, signer)));
    Collections.shuffle(swaps, turn.host().site().plan().random("order of " + turn.step().name()));
    for (Activities.Activity swap : swaps) {
      long sinceMillis = System.currentTimeMillis();
      swap.run();
      turn.measure("back_s", (System.currentTimeMillis() - sinceMillis) / 1e3);
      Thread.sleep(restMillis);
    }
  }

  private void swap(Turn turn, LiveNode node) throws IOException, InterruptedException {
    turn.host().say("%s goes over to %s".formatted(node.name(), build));
    node.stop();
    node.home().install(build);
    node.start(List.of());
    awaitReturn(turn, node);
  }

  private void swap(Turn turn, LiveSigner signer) throws InterruptedException {
    turn.host().say("%s goes over to %s".formatted(signer.folder().getFileName(), build));
    long sinceMillis = System.currentTimeMillis();
    signer.shutDown();
    signer.install(build);
    signer.start();
    for (LiveNode node : signer.nodes()) {
      awaitReturn(turn, node);
    }
    new Turn(turn.host(), turn.step(), turn.number(), turn.members(), signer.nodes())
        .recordSignerFault(sinceMillis, List.of());
  }

  private void awaitReturn(Turn turn, LiveNode node) throws InterruptedException {
    boolean hasKeys = !node.member().secrets().isEmpty();
    Await.await(
        turn, node, hasKeys ? List.of("caught-up", "voting") : List.of("caught-up"), withinMillis);
  }
}
