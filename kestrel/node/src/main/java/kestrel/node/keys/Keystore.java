package kestrel.node.keys;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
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
import kestrel.signer.KeyPassword;
import kestrel.signer.Signer;
import org.jspecify.annotations.Nullable;

/** One node's seeds: those in its folder of encrypted keys, and those in its plain seed file. */
public final class Keystore {
  private static final Pattern KEY_FILE = Pattern.compile("0x[0-9a-f]{64}\\.pem");
  private static final Pattern STRAY_SEED = Pattern.compile("^\\s*0x\\p{XDigit}{32}");

  private final Config.Validator config;
  private @Nullable KeyPassword password;

  public Keystore(Config config) {
    this.config = config.validator();
  }

  /** In ascending order. This needs no password, since each file is named by its public key. */
  public List<Key> keys() {
    return keysBeside(plainSeeds());
  }

  private List<Key> keysBeside(Map<Key, byte[]> plain) {
    return Stream.concat(encryptedKeys().stream(), plain.keySet().stream())
        .distinct()
        .sorted()
        .toList();
  }

  public List<byte[]> seeds() {
    Map<Key, byte[]> plain = plainSeeds();
    return seedsOf(keysBeside(plain), plain);
  }

  /** No other key is decrypted. */
  public List<byte[]> seedsOf(Collection<Key> named) {
    return seedsOf(named, plainSeeds());
  }

  private List<byte[]> seedsOf(Collection<Key> named, Map<Key, byte[]> plain) {
    List<byte[]> seeds =
        new ArrayList<>(named.stream().filter(plain::containsKey).map(plain::get).toList());
    List<Key> encrypted = named.stream().filter(key -> !plain.containsKey(key)).toList();
    requireAmong(encrypted, encryptedKeys());
    if (!encrypted.isEmpty()) {
      KeyPassword secret = password(false);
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
    return seedsOf(chosen).getFirst();
  }

  /** For a process that is running, and can no longer ask at its terminal. */
  public synchronized List<byte[]> seedsUnasked(Collection<Key> named) {
    if (password == null
        && config.passwordFile() == null
        && encryptedKeys().stream().anyMatch(named::contains)) {
      throw new OperatorError(
          "it began with no encrypted key and no validator.password_file, so restart it");
    }
    return seedsOf(named);
  }

  /** The keys as they are stored, in a form that {@link #parse} takes. It needs no password. */
  public String copyOf(Collection<Key> named) {
    if (Set.copyOf(encryptedKeys()).containsAll(named)) {
      return named.stream().map(this::textOf).collect(Collectors.joining());
    }
    requireAmong(named, keys());
    if (encryptedKeys().stream().anyMatch(named::contains)) {
      throw new OperatorError("one file cannot hold both seeds and PEM keys. Remove them apart");
    }
    return seedsOf(named).stream()
        .map(seed -> Hex.encode(seed) + "\n")
        .collect(Collectors.joining());
  }

  private static void requireAmong(Collection<Key> named, List<Key> held) {
    Set<Key> all = Set.copyOf(held);
    for (Key key : named) {
      if (!all.contains(key)) {
        throw new OperatorError("this node does not have the key " + key);
      }
    }
  }

  /** How many times a start must stretch the password. */
  public int countSalts() {
    return saltCounts().size();
  }

  private Map<String, Long> saltCounts() {
    return encryptedKeys().stream()
        .flatMap(key -> KeyFile.saltOf(textOf(key)).stream())
        .collect(Collectors.groupingBy(Hex::encode, TreeMap::new, Collectors.counting()));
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
      KeyPassword secret = password(held.isEmpty());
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
    byte[] salt =
        saltCounts().entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(commonest -> Hex.decode(commonest.getKey()))
            .orElseGet(KeyFile::newSalt);
    for (byte[] seed : seeds) {
      Key key = Signer.keyOf(seed);
      DurableFiles.writePrivate(fileOf(key), KeyFile.encrypt(seed, password(false), salt));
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
    return parse(text, source, () -> password(false));
  }

  /** The same under another password. */
  public static List<byte[]> parse(String text, String source, Supplier<KeyPassword> password) {
    if (KeyFile.looksLikeOne(text) && text.lines().anyMatch(STRAY_SEED.asPredicate())) {
      throw new OperatorError(source + " holds both seeds and PEM keys. Import them apart");
    }
    List<byte[]> seeds =
        KeyFile.looksLikeOne(text)
            ? KeyFile.split(text).stream()
                .map(key ->
                    KeyFile.decrypt(key, password.get()).orElseThrow(() -> undecryptable(source)))
                .toList()
            : SecretInput.seeds(text, source);
    if (seeds.isEmpty()) {
      throw new OperatorError(source + " holds no key");
    }
    return seeds;
  }

  private Map<Key, byte[]> plainSeeds() {
    Map<Key, byte[]> plain = new TreeMap<>();
    if (config.seedFile() instanceof Path file) {
      for (byte[] seed : SecretInput.seeds(SecretInput.read(file, "seed file"), file)) {
        plain.put(Signer.keyOf(seed), seed);
      }
    }
    return plain;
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

  private String textOf(Key key) {
    return SecretInput.read(fileOf(key), "key");
  }

  /** The scheme has no checksum of its own; the public key in the file's name is one. */
  private byte[] decrypt(Key key, KeyPassword secret) {
    return KeyFile.decrypt(textOf(key), secret)
        .filter(seed -> Signer.keyOf(seed).equals(key))
        .orElseThrow(() -> undecryptable(fileOf(key)));
  }

  private static OperatorError undecryptable(Object source) {
    return new OperatorError(
        "cannot decrypt " + source + ": the password is wrong, or the file damaged");
  }

  private KeyPassword password(boolean isNew) {
    if (password == null) {
      password =
          new KeyPassword(
              SecretInput.password(config.passwordFile(), isNew, "set validator.password_file"));
    }
    return password;
  }
}
