package kestrel.signer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import kestrel.codec.Reader;
import kestrel.codec.Writer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot followed by changes, each with a length and a checksum. A change costs one sync. The
 * snapshot is written aside and renamed, so it is never torn, and damage to it is real damage.
 */
final class RecordFile {
  /** Beyond this many bytes of changes, the file is rewritten as one snapshot. */
  static final int MAX_CHANGE_BYTES = 1 << 18;

  private static final String UNFINISHED = ".new";

  private final Disk disk;
  private final String name;
  private long changeBytes;

  RecordFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  /** The records before the first that is torn or damaged, or null if there is no file. */
  @Nullable List<byte[]> read() throws IOException {
    byte[] bytes = disk.read(name);
    if (bytes == null) {
      return null;
    }
    List<byte[]> records = new ArrayList<>();
    Reader in = new Reader(bytes);
    while (in.remaining() >= 2 * Integer.BYTES) {
      long length = in.u32();
      long checksum = in.u32();
      if (length == 0 || length > in.remaining()) {
        break;
      }
      byte[] record = in.raw(length);
      if (checksum != checksum(record)) {
        break;
      }
      records.add(record);
    }
    return records;
  }

  /** Must come before the first {@link #append}, which may not follow a torn record. */
  void rewrite(byte[] snapshot) throws IOException {
    disk.write(name + UNFINISHED, frame(snapshot));
    disk.sync(name + UNFINISHED);
    disk.rename(name + UNFINISHED, name);
    disk.syncFolder();
    changeBytes = 0;
  }

  /** Makes the change durable. The snapshot, if it is used, must include it. */
  void append(byte[] change, Supplier<byte[]> snapshot) throws IOException {
    changeBytes += change.length;
    if (changeBytes > MAX_CHANGE_BYTES) {
      rewrite(snapshot.get());
    } else {
      disk.append(name, frame(change));
      disk.sync(name);
    }
  }

  @Override
  public String toString() {
    return disk + "/" + name;
  }

  private static byte[] frame(byte[] record) {
    return new Writer().u32(record.length).u32(checksum(record)).raw(record).toBytes();
  }

  private static long checksum(byte[] record) {
    CRC32C crc = new CRC32C();
    crc.update(record);
    return crc.getValue();
  }
}
