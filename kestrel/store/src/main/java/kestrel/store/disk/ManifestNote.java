package kestrel.store.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import kestrel.crypto.Hash;
import kestrel.files.DurableFiles;
import kestrel.files.LosableFiles;
import kestrel.protocol.scale.ScaleWriter;

/**
 * How long a database's manifest has been. RocksDB takes one that is cut between two records for
 * whole, and deletes the tables that the rest named.
 *
 * <p>The note follows the manifest's sync, and is not synced itself. So a power cut can leave it
 * behind or torn, but never ahead.
 */
final class ManifestNote {
  private final Path folder;
  private byte[] written = new byte[0];

  ManifestNote(Path folder) {
    this.folder = folder;
  }

  /** Says so if the manifest has become shorter. */
  Optional<String> damage() throws IOException {
    try {
      byte[] note = Files.readAllBytes(file());
      long noted = DatabaseKeys.numberOf(Arrays.copyOf(note, Long.BYTES));
      Path manifest = manifest();
      long length = Files.size(manifest);
      return length < noted && Arrays.equals(note, encode(manifest, noted))
          ? Optional.of(
              "%s is cut short, from %d bytes to %d"
                  .formatted(manifest.getFileName(), noted, length))
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  synchronized void update() {
    try {
      Path manifest = manifest();
      byte[] note = encode(manifest, Files.size(manifest));
      if (!Arrays.equals(note, written)) {
        DurableFiles.sync(manifest);
        LosableFiles.overwriteStart(file(), note);
        written = note;
      }
    } catch (IOException _) {
      // An older note is still true. The manifest may just have been replaced, or the disk be full.
    }
  }

  private Path file() {
    return folder.resolve("LENGTH");
  }

  /** A damaged name is left to RocksDB to refuse. */
  private Path manifest() throws IOException {
    String current = Files.readString(folder.resolve("CURRENT"), ISO_8859_1);
    return folder.resolve("MANIFEST-" + current.replaceAll("\\D", ""));
  }

  private static byte[] encode(Path manifest, long length) {
    Hash checksum = Hash.of((manifest.getFileName() + " " + length).getBytes(ISO_8859_1));
    return new ScaleWriter().raw(DatabaseKeys.number(length)).hash(checksum).toBytes();
  }
}
