package kestrel.node.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.files.DamagedFile;
import kestrel.files.DurableFiles;
import kestrel.files.Existence;
import kestrel.protocol.scale.DecodeException;
import kestrel.transport.Identity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's identity outside its data folder too, since signers, sentries and the nodes whose
 * copies it keeps know it by that (R5.4).
 */
public record IdentityCopy(Config config) {
  private static final Logger log = LoggerFactory.getLogger(IdentityCopy.class);
  private static final String ENDING = ".identity";
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  /** Call at each start, once the node has its identity. */
  public void save() {
    try {
      byte[] seed = Files.readAllBytes(config.identityFile());
      String text = Hex.encode(seed) + "\n";
      // Other users' nodes may share it.
      DurableFiles.createFolder(config.keepersFolder());
      Path copy = file();
      if (Existence.isThere(copy) && !text.equals(Files.readString(copy, ISO_8859_1))) {
        setAside(copy);
      }
      if (!Existence.isThere(copy)) {
        DurableFiles.delete(Identity.noteOf(copy));
        DurableFiles.writePrivate(copy, text);
      }
      Identity.of(seed, copy);
      // After a move, a new node at the old path would otherwise become this one's twin.
      try (var all = Files.newDirectoryStream(config.keepersFolder(), "*" + ENDING)) {
        for (Path other : all) {
          if (!other.equals(copy) && holds(other, text)) {
            DurableFiles.delete(other);
            DurableFiles.delete(Identity.noteOf(other));
          }
        }
      }
    } catch (IOException e) {
      log.warn(
          "This node's identity would be lost with its data, since no copy can be saved in {}: {}",
          config.keepersFolder(),
          e.toString());
    }
  }

  private static void setAside(Path copy) throws IOException {
    String old = Files.readString(copy, ISO_8859_1);
    String brief = Hash.of(old.getBytes(UTF_8)).toString().substring(2, 10);
    Path aside = copy.resolveSibling(copy.getFileName() + ".before-" + brief);
    DurableFiles.writePrivate(aside, old);
    DurableFiles.delete(copy);
    log.warn(
        "The copy of this node's identity was of another one, or damaged. It is now {}. If peers"
            + " know the node by that, see docs/recovery.md",
        aside);
  }

  /** If the node has none, it is that of a lost data folder, or else it is made. */
  Identity load() throws IOException {
    // An operator who deletes the identity alone wants a new one.
    if (!config.isSigner()
        && !Existence.isThere(config.identityFile())
        && !Existence.isThere(config.operatorAddressFile())) {
      restore();
    }
    try {
      return Identity.loadOrCreate(config.identityFile());
    } catch (DamagedFile e) {
      if (config.isSigner() || !Existence.isThere(file())) {
        throw e;
      }
      throw new DamagedFile(
          "%s To take the copy in %s instead, delete %s and %s."
              .formatted(
                  e.getMessage(), file(), config.identityFile(), config.operatorAddressFile()));
    }
  }

  private void restore() throws IOException {
    Path copy = file();
    if (Existence.isThere(copy)) {
      try {
        byte[] seed = Hex.decode(Files.readString(copy, ISO_8859_1).strip());
        Identity.of(seed, copy);
        Identity.create(config.identityFile(), seed);
      } catch (DamagedFile | IllegalArgumentException | DecodeException _) {
        log.warn("This node gets a new identity, since its copy {} is damaged", copy);
      }
    }
  }

  private static boolean holds(Path copy, String text) throws IOException {
    return Files.isReadable(copy) && text.equals(new String(Files.readAllBytes(copy), UTF_8));
  }

  /** Machines may share a mirror and a path, and must not take each other's identities. */
  private Path file() throws IOException {
    Hash owner =
        Hash.of((Files.readAllLines(HOST_NAME) + config.data().toString()).getBytes(UTF_8));
    return config.keepersFolder().resolve(owner.toString().substring(2, 34) + ENDING);
  }
}
