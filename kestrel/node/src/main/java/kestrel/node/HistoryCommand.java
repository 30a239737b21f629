package kestrel.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.consensus.KeyLog;
import kestrel.node.config.Config;
import kestrel.signer.History;
import kestrel.signer.SignerException;
import kestrel.signer.SigningLogs;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "history", description = "Moves or trusts the signing history of a stopped node.")
final class HistoryCommand {
  @Command(name = "export", description = "Retires this node's keys and writes their history.")
  void export(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException, SignerException {
    try (SigningLogs logs = ValidatorKeys.openLogs(config.read())) {
      History history = logs.export();
      DurableFiles.write(file, history.toJson());
      System.out.printf(
          "Wrote %s. This node no longer signs with those %d keys.%n", file, history.logs().size());
    }
  }

  @Command(name = "import", description = "Takes over the history that another node exported.")
  void takeOver(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException, SignerException {
    History history = History.fromJson(Files.readString(file));
    try (SigningLogs logs = ValidatorKeys.openLogs(config.read())) {
      logs.importHistory(history);
      describe(logs);
    }
  }

  @Command(
      name = "trust",
      description = "Marks the logs trusted. If they lack any vote, this can cause double signing.")
  void trust(@Mixin ConfigOptions options) throws SignerException {
    Config config = options.read();
    try (SigningLogs logs = ValidatorKeys.openLogs(config)) {
      logs.trust(ValidatorKeys.keys(config));
      describe(logs);
    }
  }

  private static void describe(SigningLogs logs) {
    for (KeyLog log : logs.active()) {
      System.out.println(log.key() + (log.trusted() ? " is trusted" : " is not trusted"));
    }
  }
}
