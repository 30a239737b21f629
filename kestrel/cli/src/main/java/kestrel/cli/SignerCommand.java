package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.Callable;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.node.signer.SignerProcess;
import kestrel.protocol.OperatorError;
import kestrel.signer.SignerException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "signer",
    mixinStandardHelpOptions = true,
    description = "Holds keys and their log for one or two nodes (docs/pairs.md), until stopped.")
public final class SignerCommand implements Callable<Integer> {

  @Mixin private ConfigOptions options;

  @Option(
      names = "--choose",
      paramLabel = "CLIENT",
      description =
          "Has that signer sign for one node alone, and exits: kestrel, ordo or a node's identity. With both, it signs for the pair again.")
  private @Nullable String choice;

  /** The launcher starts here, and not at the other commands, whose jars it leaves out. */
  public static void main(String[] args) {
    Main.execute(new CommandLine(new SignerCommand()).setCommandName("kestrel signer"), args);
  }

  @Override
  public Integer call() throws IOException, SignerException, InterruptedException {
    Config config = choice == null ? options.read() : options.readAsAnyUser();
    if (!config.isSigner()) {
      throw new OperatorError("signer.nodes must list the identities of one or two nodes");
    }
    if (choice != null) {
      choose(config, choice);
      return 0;
    }
    SignerProcess signer = new SignerProcess(config);
    try (var _ = new Lifetime(signer::stop)) {
      signer.run();
    }
    return 0;
  }

  private static void choose(Config config, String choice)
      throws IOException, InterruptedException {
    Path file = SignerProcess.choiceFile(config);
    if (choice.equals("both")) {
      DurableFiles.delete(file);
      System.out.println("The signer signs what both nodes accept.");
      return;
    }
    boolean isIdentity =
        config.serving().nodes().stream().anyMatch(node -> node.toString().equals(choice));
    String identity = isIdentity ? choice : SignerReport.ask(config).identityOf(choice);
    DurableFiles.write(file, identity);
    // The signer may be another user, and this is no secret.
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    System.out.println(
        "The signer signs on the word of "
            + choice
            + " alone, until you run this with --choose both.");
  }
}
