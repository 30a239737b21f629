package kestrel.store.disk;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Looks at a database's files before RocksDB does, for the damage that it would mishandle.
 *
 * <p>Its logs, and the manifest that lists its tables, are records in blocks of 32 KiB. A record is
 * a checksum, a length, a type and the data, and never crosses into the next block.
 */
final class RocksFiles {
  private static final String MANIFEST = "MANIFEST-";
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int LENGTH_AT = 4;
  private static final int TYPE_AT = 6;
  private static final int HEADER_BYTES = 7;

  /** The types up to {@link #LAST_PART} are those of data. */
  private static final int WHOLE = 1;

  private static final int LAST_PART = 4;

  /** RocksDB stores a checksum rotated, and with this added. */
  private static final int CHECKSUM_MASK = 0xa282ead8;

  private RocksFiles() {}

  /**
   * Says what is damaged, if opening would hang, or delete intact tables, because of it. The caller
   * holds the database's lock.
   *
   * @param mayMend without it, nothing is written
   */
  static Optional<String> inspect(Path folder, boolean mayMend) throws IOException {
    List<String> names;
    try (Stream<Path> files = Files.list(folder)) {
      names = files.map(file -> file.getFileName().toString()).toList();
    }
    if (!names.contains("CURRENT")) {
      boolean hasData = names.stream().anyMatch(name -> name.matches("\\d+\\.(sst|log)"));
      return hasData ? Optional.of("its file CURRENT is missing") : Optional.empty();
    }
    for (String name : names) {
      if (name.startsWith(MANIFEST) || name.endsWith(".log")) {
        Optional<String> damage = walk(folder.resolve(name), mayMend);
        if (damage.isPresent()) {
          return damage;
        }
      }
    }
    return Optional.empty();
  }

  /** Whether there is a database, and it has not one log. */
  static boolean lacksLogs(Path folder) {
    String[] logs = folder.toFile().list((_, name) -> name.endsWith(".log"));
    return logs != null && logs.length == 0 && Files.exists(folder.resolve("CURRENT"));
  }

  private static Optional<String> walk(Path file, boolean mayMend) throws IOException {
    String name = file.getFileName().toString();
    try (InputStream in = Files.newInputStream(file)) {
      for (long start = 0; ; start += BLOCK_BYTES) {
        ByteBuffer block = ByteBuffer.wrap(in.readNBytes(BLOCK_BYTES)).order(LITTLE_ENDIAN);
        int at = firstBadRecord(block);
        if (at + HEADER_BYTES <= block.limit()) {
          if (Byte.toUnsignedInt(block.get(at + TYPE_AT)) > LAST_PART) {
            if (!mayMend) {
              return Optional.of(
                  "the type of a record in %s is damaged, which starting the node may mend"
                      .formatted(name));
            }
            resetType(file, start + at);
          } else if (name.startsWith(MANIFEST) && isWholeAtAnotherLength(block, at)) {
            // RocksDB would take it for a write that was cut short.
            return Optional.of("the length of a record in " + name + " is damaged");
          }
        }
        if (block.limit() < BLOCK_BYTES) {
          return Optional.empty();
        }
      }
    }
  }

  private static int firstBadRecord(ByteBuffer block) {
    int at = 0;
    while (at + HEADER_BYTES <= block.limit()) {
      int end = at + HEADER_BYTES + Short.toUnsignedInt(block.getShort(at + LENGTH_AT));
      CRC32C checksum = new CRC32C();
      checksum.update(block.array(), at + TYPE_AT, Math.min(end, block.limit()) - at - TYPE_AT);
      if (end > block.limit() || stored(checksum) != block.getInt(at)) {
        break;
      }
      at = end;
    }
    return at;
  }

  private static boolean isWholeAtAnotherLength(ByteBuffer block, int at) {
    CRC32C checksum = new CRC32C();
    for (int next = at + TYPE_AT; next < block.limit(); next++) {
      checksum.update(block.get(next));
      if (stored(checksum) == block.getInt(at)) {
        return true;
      }
    }
    return false;
  }

  private static int stored(CRC32C checksum) {
    return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK;
  }

  /**
   * RocksDB spins for ever on some types that only damage brings. With a usual one it goes on to
   * the checksum, which covers the type, and so either reads the record or reports it as damaged.
   */
  private static void resetType(Path file, long recordAt) throws IOException {
    try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
      out.seek(recordAt + TYPE_AT);
      out.write(WHOLE);
    }
  }
}
