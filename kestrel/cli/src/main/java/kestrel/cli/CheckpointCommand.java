package kestrel.cli;

import java.util.concurrent.Callable;
import kestrel.protocol.OperatorError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/**
 * {@code kestrel checkpoint}: a node vouches only for a chain that it follows and has no doubt of.
 */
@Command(
    name = "checkpoint",
    description = "Prints a checkpoint for kestrel join, from a running Kestrel that you trust.")
public final class CheckpointCommand implements Callable<Integer> {
  @Mixin private RunningNode node;

  @Override
  public Integer call() throws InterruptedException {
    JsonNode status = node.ask("tessera_status");
    if (status.path("divergence").isObject() || status.path("alarm").asBoolean()) {
      throw new OperatorError(
          "that node disagrees with other validators, so do not join now. See kestrel status.");
    }
    if (!status.path("caughtUp").asBoolean() || !status.path("checkpoint").isString()) {
      throw new OperatorError("that node has not caught up, or is no Kestrel");
    }
    System.out.println(status.get("checkpoint").asString());
    return 0;
  }
}
