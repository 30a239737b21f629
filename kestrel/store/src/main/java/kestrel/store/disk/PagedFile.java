package kestrel.store.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.files.DamagedFile;
import kestrel.files.DurableFiles;

/**
 * A file that never changes, read and written in whole pages, as bypassing the page cache needs.
 */
public final class PagedFile implements AutoCloseable {
  static final int PAGE_BYTES = 4096;

  private static final int SMALL_READ_BYTES = 4 * PAGE_BYTES;

  /** A read may have to wait behind one write, so writes are short. */
  private static final int CHUNK_BYTES = 256 << 10;

  private static final ThreadLocal<ByteBuffer> SMALL_READS =
      ThreadLocal.withInitial(() -> pages(Arena.ofAuto(), SMALL_READ_BYTES));

  public interface Decoder<T> {
    /** The buffer holds just the bytes asked for, and only until this returns. */
    T decode(ByteBuffer bytes) throws IOException;
  }

  private final Path path;
  private final boolean direct;
  private volatile FileChannel channel;
  private boolean closed;
  private volatile int descriptor = LinuxAio.NO_DESCRIPTOR;

  public PagedFile(Path path, boolean direct) throws IOException {
    this.path = path;
    this.direct = direct;
    this.channel = open(path, direct, READ);
  }

  /**
   * @throws ClosedChannelException if it has been closed
   */
  public <T> T read(long position, int length, Decoder<T> decoder) throws IOException {
    int skipped = direct ? (int) (position % PAGE_BYTES) : 0;
    int span = direct ? wholePages(skipped + length) : length;
    if (span <= SMALL_READ_BYTES) {
      ByteBuffer buffer = SMALL_READS.get().clear().limit(span);
      fill(buffer, position - skipped);
      return decoder.decode(buffer.slice(skipped, length).order(ByteOrder.LITTLE_ENDIAN));
    }
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = pages(arena, span);
      fill(buffer, position - skipped);
      return decoder.decode(buffer.slice(skipped, length).order(ByteOrder.LITTLE_ENDIAN));
    }
  }

  /** Interrupting one reader closes a channel for all, so it is opened again. */
  private void fill(ByteBuffer buffer, long position) throws IOException {
    boolean interrupted = false;
    try {
      while (buffer.hasRemaining()) {
        FileChannel used = channel;
        try {
          if (used.read(buffer, position + buffer.position()) < 0) {
            throw new DamagedFile(path + " ends early");
          }
        } catch (ClosedChannelException e) {
          interrupted |= Thread.interrupted();
          reopen(e);
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private synchronized void reopen(ClosedChannelException cause) throws IOException {
    if (closed) {
      throw cause;
    }
    if (!channel.isOpen()) {
      channel = open(path, direct, READ);
    }
  }

  /**
   * For a {@link kestrel.store.rows.Prefetcher}, since a channel will not tell its own. It may be
   * none.
   */
  public int descriptor() {
    return descriptor != LinuxAio.NO_DESCRIPTOR ? descriptor : openDescriptor();
  }

  private synchronized int openDescriptor() {
    if (descriptor == LinuxAio.NO_DESCRIPTOR && !closed) {
      descriptor = LinuxAio.open(path, direct);
    }
    return descriptor;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    if (descriptor != LinuxAio.NO_DESCRIPTOR) {
      LinuxAio.close(descriptor);
      descriptor = LinuxAio.NO_DESCRIPTOR;
    }
    channel.close();
  }

  /** Writes a new file from start to end. For one thread. */
  public static final class Output implements AutoCloseable {
    private final Path path;
    private final FileChannel channel;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer chunk = pages(arena, CHUNK_BYTES);
    private long length;

    public Output(Path path, boolean direct) throws IOException {
      this.path = path;
      this.channel = open(path, direct, CREATE_NEW, WRITE);
    }

    public long length() {
      return length;
    }

    public void write(ByteBuffer bytes) throws IOException {
      length += bytes.remaining();
      while (bytes.hasRemaining()) {
        int count = Math.min(bytes.remaining(), chunk.remaining());
        chunk.put(chunk.position(), bytes, bytes.position(), count);
        chunk.position(chunk.position() + count);
        bytes.position(bytes.position() + count);
        if (!chunk.hasRemaining()) {
          flush();
        }
      }
    }

    /** Pads the last page, and makes the file and its name durable. */
    public void finish() throws IOException {
      chunk.put(new byte[wholePages(chunk.position()) - chunk.position()]);
      flush();
      channel.force(true);
      DurableFiles.sync(path.resolveSibling("."));
    }

    private void flush() throws IOException {
      for (chunk.flip(); chunk.hasRemaining(); ) {
        channel.write(chunk);
      }
      chunk.clear();
    }

    @Override
    public void close() throws IOException {
      arena.close();
      channel.close();
    }
  }

  static int wholePages(int bytes) {
    return Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
  }

  private static ByteBuffer pages(Arena arena, int bytes) {
    return arena.allocate(bytes, PAGE_BYTES).asByteBuffer();
  }

  private static FileChannel open(Path path, boolean direct, OpenOption... modes)
      throws IOException {
    Set<OpenOption> options = new HashSet<>(List.of(modes));
    if (direct) {
      options.add(directOption());
    }
    return FileChannel.open(path, options);
  }

  /** The JDK exports this option, but naming it is a warning that nothing can suppress. */
  public static OpenOption directOption() throws IOException {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return (OpenOption) options.getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new IOException("this JDK cannot bypass the page cache", e);
    }
  }
}
