package kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.node.keys.Keystore;
import kestrel.node.keys.SecretInput;
import kestrel.node.keys.ValidatorKeys;
import kestrel.signer.KeyFile;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kestrel keys}. */
@Command(name = "keys", description = "Makes, imports and lists validator keys.")
public final class KeysCommand {
  @Command(
      name = "generate",
      description =
          "Makes a key, with a trusted log if there is a genesis yet. Stop the node first.")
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
      // The log comes first: one without its key does no harm.
      try (SlashingProtection logs = ValidatorKeys.openLogs(config, List.of(key))) {
        logs.trust(List.of(key));
        secrets.add(List.of(seed));
      }
    }
    System.out.println(key);
    warnIfUnencrypted(config);
  }

  @Command(
      name = "import",
      description = "Takes in keys without their history. No other node may run them: see switch.")
  void importKeys(
      @Mixin ConfigOptions options,
      @Option(
              names = "--file",
              required = true,
              paramLabel = "FILE",
              description = "0x seeds, one a line, or encrypted PEM keys; - for standard input.")
          String file)
      throws IOException {
    Config config = options.read();
    Keystore secrets = new Keystore(config);
    String text =
        file.equals("-")
            ? new String(System.in.readAllBytes(), UTF_8)
            : SecretInput.read(Path.of(file), "key file");
    List<byte[]> seeds = secrets.parse(text, file);
    secrets.add(seeds);
    seeds.forEach(seed -> System.out.println(Signer.keyOf(seed)));
    warnIfUnencrypted(config);
  }

  @Command(name = "list", description = "Lists the public keys. It needs no password.")
  void list(@Mixin ConfigOptions options) {
    Keystore secrets = new Keystore(options.readAsAnyUser());
    for (Key key : secrets.keys()) {
      System.out.println(key + (secrets.isEncrypted(key) ? "  encrypted" : "  NOT encrypted"));
    }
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
