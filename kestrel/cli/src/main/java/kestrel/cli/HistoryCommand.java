package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.node.config.Config;
import kestrel.node.keys.ValidatorKeys;
import kestrel.protocol.signing.SigningLog;
import kestrel.signer.KeyLogs;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import kestrel.store.disk.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "history",
    description = "Moves or trusts the signing history of a stopped node or signer.")
final class HistoryCommand {
  @Command(name = "export", description = "Retires this node's keys and writes their history.")
  void export(
      @Mixin ConfigOptions config,
      @Option(names = "--file", required = true, paramLabel = "FILE") Path file)
      throws IOException, SignerException {
    try (KeyLogs logs = ValidatorKeys.openLogs(config.read())) {
      SigningHistory history = logs.export();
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
    SigningHistory history = SigningHistory.fromJson(Files.readString(file));
    try (KeyLogs logs = ValidatorKeys.openLogs(config.read())) {
      logs.importHistory(history);
      describe(logs);
    }
  }

  @Command(
      name = "trust",
      description = "Marks the logs trusted. If they lack any vote, this can cause double signing.")
  void trust(@Mixin ConfigOptions options) throws SignerException {
    Config config = options.read();
    try (KeyLogs logs = ValidatorKeys.openLogs(config)) {
      logs.trust(ValidatorKeys.keys(config));
      describe(logs);
    }
  }

  private static void describe(KeyLogs logs) {
    for (SigningLog log : logs.active()) {
      System.out.println(log.key() + (log.trusted() ? " is trusted" : " is not trusted"));
    }
  }
}
