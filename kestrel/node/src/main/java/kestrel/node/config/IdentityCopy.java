package kestrel.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.files.DurableFiles;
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

  /** Call at each start, once the node has its identity, and the list its folder. */
  public void save() {
    try {
      String text = Hex.encode(Files.readAllBytes(config.identityFile())) + "\n";
      Path copy = file();
      if (!holds(copy, text)) {
        DurableFiles.writePrivate(copy, text);
      }
      // After a move, a new node at the old path would otherwise become this one's twin.
      try (var all = Files.newDirectoryStream(config.keepersFolder(), "*" + ENDING)) {
        for (Path other : all) {
          if (!other.equals(copy) && holds(other, text)) {
            DurableFiles.delete(other);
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

  /** An operator who deletes the identity alone wants a new one. */
  void restoreIfLost() {
    if (config.isSigner()
        || Files.exists(config.identityFile())
        || Files.exists(config.operatorAddressFile())) {
      return;
    }
    try {
      if (Files.exists(file())) {
        Identity.create(config.identityFile(), Hex.decode(Files.readString(file()).strip()));
      }
    } catch (IOException | IllegalArgumentException | DecodeException e) {
      log.warn(
          "This node gets a new identity, since the copy in {} cannot be read: {}",
          config.keepersFolder(),
          e.getClass().getSimpleName());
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
