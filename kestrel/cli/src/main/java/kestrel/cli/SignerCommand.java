package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import kestrel.node.config.Config;
import kestrel.node.signer.SignerProcess;
import kestrel.protocol.OperatorError;
import kestrel.signer.SignerException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "signer",
    description = "Holds keys and their log for one or two nodes (docs/pairs.md), until stopped.")
final class SignerCommand implements Callable<Integer> {
  private static final int LIFT_WAIT_MILLIS = 5000;

  @Mixin private ConfigOptions options;

  @Option(
      names = "--lift-bans",
      description = "Has that signer forget the blocks that its nodes have rejected, and exits.")
  private boolean liftsBans;

  @Override
  public Integer call() throws IOException, SignerException, InterruptedException {
    Config config = options.read();
    if (!config.isSigner()) {
      throw new OperatorError("signer.nodes must list the identities of one or two nodes");
    }
    if (liftsBans) {
      liftBans(config);
      return 0;
    }
    SignerProcess signer = new SignerProcess(config);
    try (var _ = new StopOnSignal(signer::stop)) {
      signer.run();
    }
    return 0;
  }

  private static void liftBans(Config config) throws IOException, InterruptedException {
    Path request = Files.write(SignerProcess.liftRequest(config), new byte[0]);
    for (int waited = 0; waited < LIFT_WAIT_MILLIS && Files.exists(request); waited += 50) {
      Thread.sleep(50);
    }
    System.out.println(
        Files.exists(request)
            ? "The signer did not answer. It will lift its bans when it next runs."
            : "The bans are lifted. A node that still rejects a block will ban it again.");
  }
}
