package kestrel.cli;

import java.util.concurrent.Callable;
import kestrel.node.config.Config;
import kestrel.node.monitor.Condition;
import kestrel.node.monitor.FinalityReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@code kestrel status}: asks a running node over RPC, and explains its answers. */
@Command(
    name = "status",
    description =
        "Says where a running node or signer stands, and why finality is stuck if it is. Exits with 3 unless it is healthy.")
public final class StatusCommand implements Callable<Integer> {
  /** Apart from 1, for no answer, and 2, for a wrong command. */
  private static final int UNWELL = 3;

  @Mixin private RunningNode node;

  // Shows every key whole. Off, since a set may have hundreds. Turn it on to find or copy one.
  // There is no gain to measure, and no journal entry is about it.
  @Option(names = "--all", description = "List every validator, in full.")
  private boolean all;

  @Override
  public Integer call() throws InterruptedException {
    if (node.signer().orElse(null) instanceof Config signer) {
      SignerReport report = SignerReport.ask(signer);
      report.lines().forEach(System.out::println);
      return report.isHealthy() ? 0 : UNWELL;
    }
    JsonNode status = node.ask("tessera_status");
    FinalityReport finality =
        JsonMapper.shared().treeToValue(node.ask("tessera_finality"), FinalityReport.class);
    JsonNode shadow = node.ask("tessera_shadow");
    new StatusText(status, finality, shadow, all).lines().forEach(System.out::println);
    return status.path("condition").asString().equals(Condition.HEALTHY.toString()) ? 0 : UNWELL;
  }
}
