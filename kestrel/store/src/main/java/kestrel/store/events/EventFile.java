package kestrel.store.events;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import kestrel.crypto.Hash;
import kestrel.files.DamagedFile;
import kestrel.files.DurableFiles;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.FailedRead;
import kestrel.store.api.StoredEvents;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * The events of consecutive blocks that one program ran. The file is named by the first and last
 * numbers, and never changes.
 *
 * <p>It holds a table of {@code offset: u32, length: u32, crc32c: u32}, and then the parts that
 * those point to, each compressed with LZ4. The first part is the program. Each other is a block's
 * {@code hash, program hash, Vec<Bytes>}.
 */
record EventFile(Path path, long first, long last, long bytes) {
  private static final int ENTRY_BYTES = 3 * Integer.BYTES;
  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  /** Collects the blocks of one file. */
  static final class Builder {
    private final long first;
    private final Hash programHash;
    private final List<byte[]> parts = new ArrayList<>();
    private long bytes;

    Builder(BlockId block, StoredEvents events) throws FailedRead {
      first = block.number();
      programHash = events.programHash();
      addPart(events.program().get());
      add(block, events);
    }

    /** Takes the next block, unless another program ran it. */
    boolean add(BlockId block, StoredEvents events) {
      if (!events.programHash().equals(programHash)) {
        return false;
      }
      int size = events.pages().stream().mapToInt(page -> page.length + 5).sum();
      ScaleWriter out = new ScaleWriter(size + 80).hash(block.hash()).hash(programHash);
      addPart(out.list(events.pages(), ScaleWriter::bytes).toBytes());
      return true;
    }

    private void addPart(byte[] part) {
      parts.add(new LZ4CompressorWithLength(LZ4.fastCompressor()).compress(part));
      bytes += ENTRY_BYTES + parts.getLast().length;
    }

    /** Without the program, or a large one would leave room for only one block in each file. */
    long blockBytes() {
      return bytes - parts.getFirst().length;
    }

    EventFile writeIn(Path folder) throws IOException {
      long last = first + parts.size() - 2;
      ScaleWriter table = new ScaleWriter();
      long offset = (long) ENTRY_BYTES * parts.size();
      for (byte[] part : parts) {
        table.u32(offset).u32(part.length).u32(checksum(part));
        offset += part.length;
      }
      Path path = folder.resolve(first + "-" + last);
      DurableFiles.write(
          path,
          out -> {
            out.write(table.toBytes());
            for (byte[] part : parts) {
              out.write(part);
            }
          });
      return new EventFile(path, first, last, bytes);
    }
  }

  /**
   * Stands for a block whose events were damaged before they could be saved. It is empty, so
   * reading and verifying report that like any other damage.
   */
  static EventFile lost(Path folder, long number) throws IOException {
    Path path = folder.resolve(number + "-" + number);
    DurableFiles.write(path, "");
    return new EventFile(path, number, number, 0);
  }

  /** Null if that is not such a file's name. */
  static @Nullable EventFile at(Path path) throws IOException {
    String name = String.valueOf(path.getFileName());
    if (!name.matches("\\d{1,10}-\\d{1,10}")) {
      return null;
    }
    int dash = name.indexOf('-');
    return new EventFile(
        path,
        Long.parseLong(name.substring(0, dash)),
        Long.parseLong(name.substring(dash + 1)),
        Files.size(path));
  }

  StoredEvents read(BlockId block) throws IOException {
    ScaleReader in = new ScaleReader(part(1 + block.number() - first));
    if (!in.hash().equals(block.hash())) {
      throw new DamagedFile(path + " holds another block in the place of " + block);
    }
    Hash programHash = in.hash();
    return new StoredEvents(in.list(ScaleReader::bytes), programHash, this::program);
  }

  private byte[] program() throws FailedRead {
    try {
      return part(0);
    } catch (IOException e) {
      throw FailedRead.of(e);
    }
  }

  void verify() throws IOException {
    for (long index = 0; index <= 1 + last - first; index++) {
      part(index);
    }
  }

  private byte[] part(long index) throws IOException {
    ScaleReader entry = new ScaleReader(read(index * ENTRY_BYTES, ENTRY_BYTES));
    byte[] part = read(entry.u32(), entry.u32());
    if (part.length == 0 || checksum(part) != entry.u32()) {
      throw new DamagedFile(path + " is damaged: a checksum is wrong");
    }
    return new LZ4DecompressorWithLength(LZ4.safeDecompressor()).decompress(part);
  }

  private byte[] read(long offset, long length) throws IOException {
    if (offset + length <= bytes) {
      try (SeekableByteChannel file = Files.newByteChannel(path)) {
        byte[] read = Channels.newInputStream(file.position(offset)).readNBytes((int) length);
        if (read.length == length) {
          return read;
        }
      }
    }
    throw new DamagedFile(path + " is damaged: it ends early");
  }

  private static long checksum(byte[] part) {
    CRC32C crc = new CRC32C();
    crc.update(part);
    return crc.getValue();
  }
}
