package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.FileDisk;
import kestrel.node.config.Config;
import kestrel.node.keys.KeyPort;
import kestrel.node.keys.KeyRequest;
import kestrel.node.keys.Keystore;
import kestrel.node.keys.ValidatorKeys;
import kestrel.protocol.OperatorError;
import kestrel.protocol.signing.SigningLog;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import kestrel.signer.SlashingProtection;
import org.jspecify.annotations.Nullable;

/**
 * The signing logs of a node or a signer, running or not. Their lock says which: a command that
 * cannot take it asks the process that has.
 */
record NodeLogs(Config config) {
  private interface Command {
    SigningHistory runOn(SlashingProtection logs) throws IOException, SignerException;
  }

  /** Durably retires the keys, and gives their history. */
  SigningHistory export(List<Key> keys, String purpose) throws IOException, SignerException {
    return run(KeyRequest.export(keys, purpose), logs -> logs.export(keys, purpose));
  }

  /** Takes up keys that are in the keystore, with the history of some of them. Gives their logs. */
  SigningHistory add(List<Key> keys, SigningHistory history) throws IOException, SignerException {
    return run(
        KeyRequest.of(KeyRequest.Kind.ADD, keys, history),
        logs -> {
          logs.importHistory(history);
          return logs.history();
        });
  }

  /**
   * The same with no history. A key that was removed from here comes back as a standby's would,
   * untrusted. One that was only exported stays so, since importing a whole folder again must not
   * wake it. Null if the logs were not looked at.
   *
   * @param had the keystore's keys before these came
   */
  @Nullable SigningHistory addWithoutHistory(List<Key> keys, Set<Key> had)
      throws IOException, SignerException {
    SigningHistory logs = addIfRunning(keys);
    if (logs == null && !had.containsAll(keys) && Files.exists(config.signingFolder())) {
      logs = run(KeyRequest.of(KeyRequest.Kind.ADD, keys, null), SlashingProtection::history);
    }
    if (logs == null) {
      return null;
    }
    List<SigningHistory.Entry> blank =
        logs.logs().stream()
            .filter(entry -> entry.retired() && !had.contains(entry.log().key()))
            .map(entry ->
                new SigningHistory.Entry(SigningLog.empty(entry.log().key(), false), false))
            .toList();
    return blank.isEmpty() ? logs : add(keys, new SigningHistory(logs.genesisHash(), blank));
  }

  /** Null if it is stopped. */
  private @Nullable SigningHistory addIfRunning(List<Key> keys)
      throws IOException, SignerException {
    if (Files.notExists(config.keyPortFile())) {
      return null;
    }
    // A process that was killed leaves its file behind, and a copy of its folder has that too.
    try (Disk logs = new FileDisk(config.signingFolder())) {
      if (logs.lock()) {
        return null;
      }
    }
    return KeyPort.ask(config, KeyRequest.of(KeyRequest.Kind.ADD, keys, null));
  }

  /** The logs with which a process may sign, or null if none answers. It takes no lock. */
  @Nullable SigningHistory listIfRunning() throws SignerException {
    try {
      return KeyPort.ask(config, KeyRequest.of(KeyRequest.Kind.LIST, List.of(), null));
    } catch (OperatorError _) {
      return null;
    }
  }

  /** Keeps a key that has just been made, with a trusted log. */
  void generate(byte[] seed, Keystore keystore) throws IOException, SignerException {
    List<Key> key = List.of(Signer.keyOf(seed));
    // The log comes first where it can: one without its key does no harm.
    try (SlashingProtection logs = ValidatorKeys.openLogs(config, key)) {
      logs.trust(key);
      keystore.add(List.of(seed));
    } catch (SignerException.Locked locked) {
      if (Files.notExists(config.keyPortFile())) {
        throw locked;
      }
      keystore.add(List.of(seed));
      KeyPort.ask(config, KeyRequest.of(KeyRequest.Kind.GENERATE, key, null));
    }
  }

  private SigningHistory run(KeyRequest ifRunning, Command ifStopped)
      throws IOException, SignerException {
    try (SlashingProtection logs = ValidatorKeys.openLogs(config)) {
      return ifStopped.runOn(logs);
    } catch (SignerException.Locked _) {
      return KeyPort.ask(config, ifRunning);
    }
  }
}
