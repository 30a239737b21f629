package kestrel.cli;

import java.util.concurrent.Callable;
import kestrel.node.config.Config;
import kestrel.node.monitor.Condition;
import kestrel.node.monitor.FinalityReport;
import kestrel.protocol.OperatorError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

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

  @Option(
      names = "--safe-to-stop",
      description = "Say only whether finality would go on without this node. Exit with 3 if not.")
  private boolean safeToStop;

  @Option(names = "--json", description = "Print the node's own answers, as one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws InterruptedException {
    if (node.signer().orElse(null) instanceof Config signer) {
      if (safeToStop || json) {
        throw new OperatorError(
            "--json and --safe-to-stop are for a node. A signer's figures are at /status.json");
      }
      SignerReport report = SignerReport.ask(signer);
      report.lines().forEach(System.out::println);
      return report.isHealthy() ? 0 : UNWELL;
    }
    JsonNode status = node.ask("tessera_status");
    JsonNode finality = node.ask("tessera_finality");
    JsonNode shadow = node.ask("tessera_shadow");
    StatusText text =
        new StatusText(
            status,
            JsonMapper.shared().treeToValue(finality, FinalityReport.class),
            shadow,
            node.keyNames(),
            all);
    if (safeToStop && !status.has("safeToStop")) {
      throw new OperatorError(
          "this node does not say whether it is safe to stop. It takes Kestrel 0.3.0");
    }
    if (json) {
      ObjectNode answers = status.asObject().deepCopy();
      System.out.println(answers.set("finality", finality).set("shadow", shadow).toPrettyString());
    } else if (safeToStop) {
      System.out.println("Stopping this node " + text.stopping() + ".");
    } else {
      text.lines().forEach(System.out::println);
    }
    boolean isHealthy = status.path("condition").asString().equals(Condition.HEALTHY.toString());
    return (safeToStop ? text.isSafeToStop() : isHealthy) ? 0 : UNWELL;
  }
}
