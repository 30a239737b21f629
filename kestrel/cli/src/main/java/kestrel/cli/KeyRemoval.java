package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.node.config.RealPaths;
import kestrel.node.keys.Keystore;
import kestrel.node.keys.SecretInput;
import kestrel.protocol.OperatorError;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;

/**
 * Takes keys off a node, in an order that loses nothing wherever it is cut short, and that a second
 * run finishes. A key is deleted only once its copy and its history are durable, and the history
 * exists only once the node can no longer sign with the key.
 */
record KeyRemoval(Config config, List<Key> keys, Path keyFile, Path historyFile) {
  private static final String PURPOSE = "keys remove";

  void run() throws IOException, SignerException {
    Keystore keystore = new Keystore(config);
    requireSafePlaces();
    List<Key> held = keystore.keys().stream().filter(keys::contains).toList();
    // An earlier run has written the file before it deleted any.
    if (held.size() == keys.size() || Files.notExists(keyFile)) {
      keepCopy(keystore.copyOf(keys));
    } else if (!held.stream().allMatch(key -> isCopied(keystore.copyOf(List.of(key))))) {
      throw inTheWay(keyFile);
    }
    if (!held.isEmpty()) {
      DurableFiles.delete(historyFile); // It may be of an earlier move, and lack later votes.
    }
    SigningHistory history = new NodeLogs(config).export(keys, PURPOSE);
    DurableFiles.write(historyFile, history.toJson());
    HistoryCommand.warnOfOtherMoves(history, PURPOSE);
    keystore.remove(keys);
  }

  private void keepCopy(String text) throws IOException {
    if (Files.notExists(keyFile)) {
      DurableFiles.createPrivateIfAbsent(keyFile, out -> out.write(text.getBytes(UTF_8)));
    }
    if (!isCopied(text)) {
      throw inTheWay(keyFile);
    }
    DurableFiles.sync(keyFile);
    DurableFiles.syncFoldersAbove(keyFile);
  }

  private boolean isCopied(String text) {
    return Files.isRegularFile(keyFile) && SecretInput.read(keyFile, "key file").contains(text);
  }

  /** Neither file may be one that is about to be deleted, or take the place of another's. */
  private void requireSafePlaces() throws IOException {
    Config.Validator settings = config.validator();
    for (Path file : List.of(keyFile, historyFile)) {
      if (Stream.of(settings.keys(), settings.seedFile())
          .anyMatch(own -> own != null && RealPaths.of(file).startsWith(RealPaths.of(own)))) {
        throw new OperatorError(file + " is where this node keeps its keys. Name another place");
      }
      if (!Files.isWritable(file.toAbsolutePath().getParent())) {
        throw new OperatorError(file + ": its folder is missing, or cannot be written");
      }
    }
    if (RealPaths.of(keyFile).equals(RealPaths.of(historyFile))) {
      throw new OperatorError("--file and --history must be two files");
    }
    if (Files.exists(historyFile) && !isHistoryOfTheKeys()) {
      throw inTheWay(historyFile);
    }
  }

  private boolean isHistoryOfTheKeys() throws IOException {
    try {
      return Files.isRegularFile(historyFile)
          && keys.containsAll(SigningHistory.fromJson(Files.readString(historyFile)).keys());
    } catch (SignerException | CharacterCodingException _) {
      return false;
    }
  }

  private static OperatorError inTheWay(Path file) {
    return new OperatorError(
        file + " holds something else, and was left as it is. Name a new file");
  }
}
