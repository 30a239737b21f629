package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.node.config.KeyNames;
import kestrel.node.keys.Keystore;
import kestrel.node.keys.SecretInput;
import kestrel.protocol.OperatorError;
import kestrel.signer.KeyFile;
import kestrel.signer.KeyPassword;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import kestrel.store.GenesisFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel keys}. */
@Command(
    name = "keys",
    description =
        "Makes, imports, lists and removes the keys of a node or a signer, running or not.")
public final class KeysCommand {
  @Command(
      name = "generate",
      description = "Makes a key, with a trusted log if there is a genesis yet.")
  void generate(@Mixin ConfigOptions options) throws IOException, SignerException {
    Config config = options.read();
    Keystore secrets = new Keystore(config);
    secrets.prepareToAdd();
    byte[] seed = KeyFile.newSeed();
    Key key = Signer.keyOf(seed);
    if (Files.notExists(config.genesis())) {
      // A log belongs to one genesis, so it is the launch that makes a trusted one (S2).
      secrets.add(List.of(seed));
      System.err.println(
          "kestrel: there is no %s yet, so this key is for a network that is still to be launched."
              .formatted(config.genesis()));
    } else {
      new NodeLogs(config).generate(seed, secrets);
    }
    System.out.println(key);
    warnIfUnencrypted(config);
  }

  @Command(name = "import", description = "Takes in keys, which no other node may run.")
  void importKeys(
      @Mixin ConfigOptions options,
      @Option(
              names = "--file",
              required = true,
              paramLabel = "FILE",
              description = "0x seeds, one a line, or encrypted PEM keys; - for standard input.")
          String file,
      @Option(
              names = "--history",
              paramLabel = "FILE",
              description = "Their history, as keys remove or history export wrote it.")
          @Nullable Path historyFile,
      @Option(
              names = "--password-file",
              paramLabel = "FILE",
              description = "The password of those PEM keys, if it is not this node's.")
          @Nullable Path passwordFile)
      throws IOException, SignerException {
    Config config = options.read();
    Keystore secrets = new Keystore(config);
    List<byte[]> seeds = readSeeds(file, passwordFile, secrets);
    List<Key> keys = seeds.stream().map(Signer::keyOf).toList();
    SigningHistory history = historyFile == null ? null : historyOf(keys, historyFile, config);
    secrets.prepareToAdd();
    Set<Key> had = Set.copyOf(secrets.keys());
    secrets.add(seeds);
    NodeLogs logs = new NodeLogs(config);
    SigningHistory now =
        history == null ? logs.addWithoutHistory(keys, had) : logs.add(keys, history);
    keys.forEach(System.out::println);
    if (now != null) {
      now.logs().stream()
          .filter(each -> keys.contains(each.log().key()))
          .filter(each -> each.retired() || history != null)
          .forEach(KeysCommand::warnOf);
    }
    warnIfUnencrypted(config);
  }

  private static List<byte[]> readSeeds(String file, @Nullable Path passwordFile, Keystore secrets)
      throws IOException {
    String text =
        file.equals("-")
            ? new String(System.in.readAllBytes(), UTF_8)
            : SecretInput.read(Path.of(file), "key file");
    if (passwordFile == null) {
      return secrets.parse(text, file);
    }
    KeyPassword theirs = new KeyPassword(SecretInput.password(passwordFile, false, ""));
    return Keystore.parse(text, file, () -> theirs);
  }

  /** It is checked before any key is kept, or a slip would leave one running without it. */
  private static SigningHistory historyOf(List<Key> keys, Path file, Config config)
      throws IOException {
    SigningHistory history = HistoryCommand.read(file);
    if (!history.genesisHash().equals(GenesisFile.header(config.genesis()).hash())) {
      throw new OperatorError(file + ": its genesis is another chain's, " + history.genesisHash());
    }
    for (Key key : keys) {
      if (!history.keys().contains(key)) {
        throw new OperatorError(file + ": its logs have none for the key " + key);
      }
    }
    return history.only(keys);
  }

  private static void warnOf(SigningHistory.Entry entry) {
    String key = entry.log().key().brief();
    if (entry.retired()) {
      System.err.printf(
          "kestrel: %s was exported from here, and signs nothing. Import it with its latest history, or else run keys remove and import it again.%n",
          key);
    } else if (!entry.log().trusted()) {
      System.err.printf(
          "kestrel: the log of %s is not trusted, so the key votes only once its claim is final.%n",
          key);
    }
  }

  @Command(
      name = "remove",
      description =
          "Retires keys, writes them and their history out, and deletes them here. If it is"
              + " interrupted, run it again.")
  void remove(
      @Mixin ConfigOptions options,
      @Option(
              names = "--key",
              required = true,
              paramLabel = "KEY",
              description = "It may be repeated.")
          List<Key> named,
      @Option(
              names = "--file",
              required = true,
              paramLabel = "FILE",
              description = "For the keys, as this node stores them.")
          Path file,
      @Option(
              names = "--history",
              required = true,
              paramLabel = "FILE",
              description = "For their history.")
          Path historyFile)
      throws IOException, SignerException {
    new KeyRemoval(options.read(), named.stream().distinct().sorted().toList(), file, historyFile)
        .run();
    System.out.printf(
        "This node no longer has those keys. Give %s and %s to kestrel keys import, on one other node.%n",
        file, historyFile);
  }

  @Command(name = "list", description = "Lists the public keys. It needs no password.")
  void list(@Mixin ConfigOptions options) throws SignerException {
    Config config = options.readAsAnyUser();
    Keystore secrets = new Keystore(config);
    SigningHistory running = new NodeLogs(config).listIfRunning();
    Map<String, String> names = namesIn(config);
    for (Key key : secrets.keys()) {
      System.out.println(
          key
              + (secrets.isEncrypted(key) ? "  encrypted" : "  NOT encrypted")
              + (running == null || running.keys().contains(key) ? "" : "  NOT in use")
              + (names.get(key.toString()) instanceof String name ? "  " + name : ""));
    }
  }

  static Map<String, String> namesIn(Config config) {
    return new KeyNames(
            config.keyNames(), why -> System.err.println("kestrel: " + PlainErrors.printable(why)))
        .read();
  }

  private static void warnIfUnencrypted(Config config) {
    if (config.validator().keys() == null) {
      System.err.println(
          "kestrel: "
              + config.validator().seedFile()
              + " is NOT encrypted. With validator.keys set, new keys are.");
    }
  }
}
