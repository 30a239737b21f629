package kestrel.cli;

import java.time.Duration;
import java.util.concurrent.Callable;
import kestrel.protocol.OperatorError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(
    name = "snapshot",
    description =
        "Has a running node write its finalized state, for `join --snapshot`, and prints the file's path.")
final class SnapshotCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final int POLLS_PER_LINE = 20;

  @Mixin private RunningNode node;

  @Override
  public Integer call() throws InterruptedException {
    JsonNode progress = node.askAsOperator("tessera_snapshot");
    for (int polls = 1; !progress.hasNonNull("file"); polls++) {
      if (progress.hasNonNull("failure")) {
        throw new OperatorError("no snapshot was written: " + progress.get("failure").asString());
      }
      if (polls % POLLS_PER_LINE == 0) {
        System.err.printf("%,d keys%n", progress.path("keys").asLong());
      }
      Thread.sleep(POLL);
      progress = node.askAsOperator("tessera_snapshotProgress");
    }
    System.out.println(progress.get("file").asString());
    return 0;
  }
}
