package kestrel.cli;

import java.util.concurrent.Callable;
import kestrel.node.KestrelNode;
import kestrel.node.config.Config;
import kestrel.protocol.OperatorError;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Runs the node until Ctrl-C or SIGTERM.")
public final class RunCommand implements Callable<Integer> {
  @Mixin private ConfigOptions config;

  // Lets a program read the logs. Off, since people read plain lines more easily. Turn it on for a
  // collector of logs. No gain was measured, and no journal entry is about it.
  @Option(names = "--json-logs", description = "Logs one JSON object a line.")
  private boolean jsonLogs;

  @Override
  public Integer call() throws Exception {
    if (jsonLogs) {
      // Logback reads this once, when the first logger is made.
      System.setProperty("logback.configurationFile", "logback-json.xml");
    }
    Config settings = config.read();
    if (settings.isSigner()) {
      throw new OperatorError("signer.nodes is set, so this file is for kestrel signer");
    }
    runUntilStopped(new KestrelNode(settings));
    return 0;
  }

  /** Returns or throws only once the node has closed its files. */
  public static void runUntilStopped(KestrelNode node) throws Exception {
    try (Lifetime lifetime = new Lifetime(node::stop)) {
      node.whenEnding(lifetime::ending);
      node.showStakes(new ShippedStakes());
      node.run();
      LoggerFactory.getLogger(RunCommand.class).info("Stopped");
    }
  }
}
