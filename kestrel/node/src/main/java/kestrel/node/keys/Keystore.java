package kestrel.node.keys;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.files.ProcessLock;
import kestrel.node.config.Config;
import kestrel.node.config.Ownership;
import kestrel.protocol.OperatorError;
import kestrel.signer.KeyFile;
import kestrel.signer.Signer;
import org.jspecify.annotations.Nullable;

/** One node's seeds: those in its folder of encrypted keys, and those in its plain seed file. */
public final class Keystore {
  private static final Pattern KEY_FILE = Pattern.compile("0x[0-9a-f]{64}\\.pem");
  private static final Pattern STRAY_SEED = Pattern.compile("^\\s*0x\\p{XDigit}{32}");

  private final Config.Validator config;
  private char @Nullable [] password;

  public Keystore(Config config) {
    this.config = config.validator();
  }

  /** In ascending order. This needs no password, since each file is named by its public key. */
  public List<Key> keys() {
    return Stream.concat(encryptedKeys().stream(), plainSeeds().stream().map(Signer::keyOf))
        .distinct()
        .sorted()
        .toList();
  }

  public List<byte[]> seeds() {
    List<byte[]> seeds = new ArrayList<>(plainSeeds());
    List<Key> encrypted = encryptedKeys();
    if (!encrypted.isEmpty()) {
      char[] secret = password(false);
      seeds.addAll(encrypted.parallelStream().map(key -> decrypt(key, secret)).toList());
    }
    return seeds;
  }

  /** That of the named key, or of the only one. No other is decrypted. */
  public byte[] seedOf(@Nullable Key named) {
    List<Key> chosen = keys().stream().filter(key -> named == null || key.equals(named)).toList();
    if (chosen.size() != 1) {
      throw new OperatorError(
          keys().isEmpty()
              ? "the node has no key. Make one with kestrel keys generate"
              : "name one of the node's keys with --key. See kestrel keys list");
    }
    Key key = chosen.getFirst();
    return plainSeeds().stream()
        .filter(seed -> Signer.keyOf(seed).equals(key))
        .findAny()
        .orElseGet(() -> decrypt(key, password(false)));
  }

  public boolean isEncrypted(Key key) {
    return encryptedKeys().contains(key);
  }

  /** Fails now if {@link #add} would, and makes sure that one folder keeps one password. */
  public void prepareToAdd() throws IOException {
    Path seedFile = config.seedFile();
    if (config.keys() == null && seedFile == null) {
      throw new OperatorError("the configuration has no place for keys: set validator.keys");
    }
    Ownership.refuseRootIfAnothers(config.keys() == null ? seedFile : config.keys());
    if (seedFile != null && Files.notExists(seedFile)) {
      DurableFiles.createPrivate(seedFile, "");
    }
    if (config.keys() != null) {
      List<Key> held = encryptedKeys();
      char[] secret = password(held.isEmpty());
      held.stream().limit(1).forEach(key -> decrypt(key, secret));
    }
  }

  /** Keeps the seeds, encrypted if there is a folder for that, and reads them back. */
  public void add(List<byte[]> seeds) throws IOException {
    prepareToAdd();
    if (config.keys() == null) {
      changePlain(lines -> {
        Set<String> held =
            lines.stream()
                .flatMap(SecretInput::seedOn)
                .map(Hex::encode)
                .collect(Collectors.toSet());
        Stream<String> added = seeds.stream().map(Hex::encode).distinct();
        return Stream.concat(lines.stream(), added.filter(seed -> !held.contains(seed)));
      });
      return;
    }
    for (byte[] seed : seeds) {
      Key key = Signer.keyOf(seed);
      DurableFiles.writePrivate(fileOf(key), KeyFile.encrypt(seed, password(false)));
      decrypt(key, password(false));
    }
  }

  public void remove(Collection<Key> keys) throws IOException {
    for (Key key : encryptedKeys()) {
      if (keys.contains(key)) {
        DurableFiles.delete(fileOf(key));
      }
    }
    if (config.seedFile() != null) {
      changePlain(lines ->
          lines.stream()
              .filter(
                  line -> SecretInput.seedOn(line).map(Signer::keyOf).noneMatch(keys::contains)));
    }
  }

  /** Seeds, one a line, and encrypted keys under this node's password. */
  public List<byte[]> parse(String text, String source) {
    if (KeyFile.looksLikeOne(text) && text.lines().anyMatch(STRAY_SEED.asPredicate())) {
      throw new OperatorError(source + " holds both seeds and PEM keys. Import them apart");
    }
    List<byte[]> seeds =
        KeyFile.looksLikeOne(text)
            ? KeyFile.split(text).stream()
                .map(key ->
                    KeyFile.decrypt(key, password(false)).orElseThrow(() -> undecryptable(source)))
                .toList()
            : SecretInput.seeds(text, source);
    if (seeds.isEmpty()) {
      throw new OperatorError(source + " holds no key");
    }
    return seeds;
  }

  private List<byte[]> plainSeeds() {
    Path file = config.seedFile();
    return file == null ? List.of() : SecretInput.seeds(SecretInput.read(file, "seed file"), file);
  }

  /** Under a lock, or of two commands at once the later would write the file without a new key. */
  private void changePlain(Function<List<String>, Stream<String>> change) throws IOException {
    Path file = requireNonNull(config.seedFile());
    try (ProcessLock lock = ProcessLock.tryToTake(Path.of(file + ".lock"))) {
      if (lock == null) {
        throw new OperatorError("another command is changing " + file + ". Try again.");
      }
      String text = SecretInput.read(file, "seed file");
      // A key on a malformed line could otherwise stay behind.
      SecretInput.seeds(text, file);
      Stream<String> changed = change.apply(text.lines().toList());
      DurableFiles.writePrivate(
          file, changed.map(line -> line + "\n").collect(Collectors.joining()));
    }
  }

  private List<Key> encryptedKeys() {
    Path folder = config.keys();
    if (folder == null || Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(KEY_FILE.asMatchPredicate())
          .map(name -> Key.fromHex(name.substring(0, name.indexOf('.'))))
          .toList();
    } catch (IOException e) {
      throw new OperatorError("cannot list the keys in " + folder, e);
    }
  }

  private Path fileOf(Key key) {
    return requireNonNull(config.keys()).resolve(key + ".pem");
  }

  /** The scheme has no checksum of its own; the public key in the file's name is one. */
  private byte[] decrypt(Key key, char[] secret) {
    return KeyFile.decrypt(SecretInput.read(fileOf(key), "key"), secret)
        .filter(seed -> Signer.keyOf(seed).equals(key))
        .orElseThrow(() -> undecryptable(fileOf(key)));
  }

  private static OperatorError undecryptable(Object source) {
    return new OperatorError(
        "cannot decrypt " + source + ": the password is wrong, or the file damaged");
  }

  private char[] password(boolean isNew) {
    if (password == null) {
      password = SecretInput.password(config.passwordFile(), isNew, "set validator.password_file");
    }
    return password;
  }
}
