package kestrel.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A short read through the page cache, which can give up instead of waiting for the disk. */
public final class CachedRead {
  private static final int MAX_BYTES = 2 * PagedFile.PAGE_BYTES;
  private static final ThreadLocal<CachedRead> OF_THREAD = ThreadLocal.withInitial(CachedRead::new);

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment bytes = arena.allocate(MAX_BYTES, Long.BYTES);
  private final ByteBuffer buffer = bytes.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);

  /** Linux's struct iovec: an address and a length. */
  private final MemorySegment target = arena.allocateFrom(JAVA_LONG, bytes.address(), 0);

  private CachedRead() {}

  /** The bytes, until this thread's next read. Null if not all came, for whatever reason. */
  public static @Nullable ByteBuffer read(
      int descriptor, long position, int length, boolean mayWait) {
    if (length > MAX_BYTES) {
      return null;
    }
    CachedRead own = OF_THREAD.get();
    own.target.setAtIndex(JAVA_LONG, 1, length);
    return LinuxAio.read(descriptor, own.target, position, mayWait) == length
        ? own.buffer.clear().limit(length)
        : null;
  }
}
