package kestrel.signer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import kestrel.protocol.scale.ScaleWriter;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot followed by changes, each with a length and a checksum. A change costs one sync. The
 * snapshot is written aside and renamed, so it is never torn, and damage to it is real damage.
 */
public final class RecordFile {
  /** Beyond this many bytes of changes, the file is rewritten as one snapshot. */
  static final int MAX_CHANGE_BYTES = 1 << 18;

  /** But a rewrite takes two syncs, and a few votes of many keys are that long. */
  private static final int SNAPSHOTS_OF_CHANGES = 64;

  private static final String UNFINISHED = ".new";
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Each change is synced before the next is written, so a crash can spoil only the last. */
  public enum Ending {
    WHOLE,
    /** The last change is bad, whether by a crash or by damage. */
    TORN,
    DAMAGED
  }

  /** The records before the first bad one. */
  public record Contents(List<byte[]> records, Ending ending) {}

  private final Disk disk;
  private final String name;
  private long changeBytes;
  private long snapshotBytes;

  public RecordFile(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  /** Null if there is no file. */
  public @Nullable Contents read() throws IOException {
    byte[] bytes = disk.read(name);
    if (bytes == null) {
      return null;
    }
    List<byte[]> records = new ArrayList<>();
    int end = 0;
    while (recordAt(bytes, end) instanceof byte[] record) {
      records.add(record);
      end += HEADER_BYTES + record.length;
    }
    if (records.isEmpty() || isFollowed(bytes, end)) {
      return new Contents(records, Ending.DAMAGED);
    }
    return new Contents(records, end == bytes.length ? Ending.WHOLE : Ending.TORN);
  }

  /** Must come before the first {@link #append}, which may not follow a torn record. */
  public void rewrite(byte[] snapshot) throws IOException {
    rewrite(List.of(snapshot));
  }

  void rewrite(List<byte[]> records) throws IOException {
    String aside = name + UNFINISHED;
    ScaleWriter whole = new ScaleWriter();
    records.forEach(record -> whole.raw(frame(record)));
    disk.write(aside, whole.toBytes());
    disk.sync(aside);
    disk.rename(aside, name);
    disk.syncFolder();
    changeBytes = 0;
    snapshotBytes = records.stream().mapToLong(record -> record.length).sum();
  }

  /** Makes the change durable. The snapshot, if it is used, must include it. */
  public void append(byte[] change, Supplier<byte[]> snapshot) throws IOException {
    if (!appendIfRoom(change)) {
      rewrite(snapshot.get());
    }
  }

  /** Makes the change durable, however long the file then is. */
  void append(byte[] change) throws IOException {
    disk.append(name, frame(change));
    disk.sync(name);
  }

  /** Says whether it did. If not, a snapshot must take the change's place. */
  boolean appendIfRoom(byte[] change) throws IOException {
    changeBytes += change.length;
    boolean hasRoom =
        changeBytes <= Math.max(MAX_CHANGE_BYTES, SNAPSHOTS_OF_CHANGES * snapshotBytes);
    if (hasRoom) {
      append(change);
    }
    return hasRoom;
  }

  @Override
  public String toString() {
    return disk + "/" + name;
  }

  /** Whether anything was written after the bad record here, whose own length may be wrong. */
  private static boolean isFollowed(byte[] bytes, int offset) {
    int room = bytes.length - offset - HEADER_BYTES;
    int length =
        room < 0 ? 0 : ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(offset);
    return (length > 0 && length < room)
        || IntStream.range(offset, bytes.length).anyMatch(at -> recordAt(bytes, at) != null);
  }

  private static byte @Nullable [] recordAt(byte[] bytes, int offset) {
    if (bytes.length - offset < HEADER_BYTES) {
      return null;
    }
    ByteBuffer in = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(offset);
    int length = in.getInt();
    long checksum = Integer.toUnsignedLong(in.getInt());
    if (length <= 0 || length > in.remaining()) {
      return null;
    }
    byte[] record = Arrays.copyOfRange(bytes, in.position(), in.position() + length);
    return checksum == checksum(record) ? record : null;
  }

  private static byte[] frame(byte[] record) {
    return new ScaleWriter().u32(record.length).u32(checksum(record)).raw(record).toBytes();
  }

  private static long checksum(byte[] record) {
    CRC32C crc = new CRC32C();
    crc.update(record);
    return crc.getValue();
  }
}
