package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.node.keys.ValidatorKeys;
import kestrel.protocol.OperatorError;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import kestrel.signer.SlashingProtection;

/** One of the two stopped nodes in a switch, and its client's way to do S11 and R5.2. */
sealed interface SwitchEndpoint {
  Config config();

  /** Retires the keys, and gives their history. */
  SigningHistory export(String purpose) throws IOException, SignerException;

  void takeOver(SigningHistory history) throws IOException, SignerException;

  void exportAccepted(Path file) throws IOException;

  void importAccepted(Path file) throws IOException;

  /** Fails if this node is plainly unable to take keys over, before any is retired. */
  void requireStopped() throws IOException, SignerException;

  record Kestrel(Config config) implements SwitchEndpoint {
    @Override
    public SigningHistory export(String purpose) throws SignerException {
      return HistoryCommand.exportAll(config, purpose);
    }

    @Override
    public void takeOver(SigningHistory history) throws SignerException {
      try (SlashingProtection logs = ValidatorKeys.openLogs(config)) {
        logs.importHistory(history);
        HistoryCommand.describeImport(history, logs.history());
      }
    }

    @Override
    public void exportAccepted(Path file) throws IOException {
      AcceptedCommand.exportTo(file, config);
    }

    @Override
    public void importAccepted(Path file) throws IOException {
      AcceptedCommand.importFrom(file, config);
    }

    @Override
    public void requireStopped() throws SignerException {
      ValidatorKeys.openLogs(config).close();
    }

    @Override
    public String toString() {
      return config.isSigner() ? "Kestrel's signer" : "Kestrel";
    }
  }

  /** Ordo's files are its own business, so its own commands do the work. */
  record Ordo(Config config, Path configFile, String program) implements SwitchEndpoint {
    @Override
    public SigningHistory export(String purpose) throws IOException, SignerException {
      Files.deleteIfExists(historyFile());
      run("history", "export", "--for", purpose, "--file", historyFile().toString());
      return SigningHistory.fromJson(Files.readString(historyFile()));
    }

    @Override
    public void takeOver(SigningHistory history) throws IOException {
      DurableFiles.writePrivate(historyFile(), history.toJson());
      run(ProcessBuilder.Redirect.INHERIT, "history", "import", "--file", historyFile().toString());
    }

    @Override
    public void exportAccepted(Path file) {
      run("accepted", "export", "--file", file.toString());
    }

    @Override
    public void importAccepted(Path file) {
      run("accepted", "import", "--file", file.toString());
    }

    /** It cannot open its database while it runs. */
    @Override
    public void requireStopped() {
      run("init");
    }

    @Override
    public String toString() {
      return "Ordo";
    }

    private Path historyFile() {
      return config.data().resolve("switch-history.json");
    }

    private void run(String... arguments) {
      run(ProcessBuilder.Redirect.DISCARD, arguments);
    }

    private void run(ProcessBuilder.Redirect output, String... arguments) {
      List<String> line = new ArrayList<>(List.of(program));
      line.addAll(List.of(arguments));
      line.addAll(List.of("--config", configFile.toString()));
      if (start(line, output).onExit().join().exitValue() != 0) {
        throw new OperatorError(
            String.join(" ", line)
                + " failed. Is Ordo stopped? Is it as new as this Kestrel? Then run the switch again.");
      }
    }

    private Process start(List<String> line, ProcessBuilder.Redirect output) {
      try {
        return new ProcessBuilder(line).inheritIO().redirectOutput(output).start();
      } catch (IOException e) {
        throw new OperatorError("cannot run " + program + ". Say where Ordo is with --ordo.", e);
      }
    }
  }
}
