package kestrel.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Direct reads that Linux is given in one call, and that are awaited in one more. A read costs a
 * quarter of the processor time that it does on a thread of its own. For one thread at a time.
 */
public final class ReadBatch implements AutoCloseable {
  public static final int MAX_READS = 64;

  /** Any row of nodes fits, wherever it starts. */
  private static final int MAX_SPAN_BYTES = 2 * PagedFile.PAGE_BYTES;

  // Where the fields lie in Linux's struct iocb. The rest stay zero, which asks for a plain read.
  private static final int REQUEST_BYTES = 64;
  private static final int REQUEST_TAG = 0;
  private static final int REQUEST_DESCRIPTOR = 20;
  private static final int REQUEST_BUFFER = 24;
  private static final int REQUEST_LENGTH = 32;
  private static final int REQUEST_POSITION = 40;

  // And in its struct io_event.
  private static final int EVENT_BYTES = 32;
  private static final int EVENT_TAG = 0;
  private static final int EVENT_RESULT = 16;

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment requests = arena.allocate(MAX_READS * REQUEST_BYTES, Long.BYTES);
  private final MemorySegment pointers = arena.allocate(JAVA_LONG, MAX_READS);
  private final MemorySegment events = arena.allocate(MAX_READS * EVENT_BYTES, Long.BYTES);
  private final MemorySegment buffers =
      arena.allocate(MAX_READS * MAX_SPAN_BYTES, PagedFile.PAGE_BYTES);

  // For each read: the part of its buffer that was asked for, and how much of the buffer came.
  private final int[] starts = new int[MAX_READS];
  private final int[] ends = new int[MAX_READS];
  private final long[] filled = new long[MAX_READS];

  private final long context;
  private int added;
  private int submitted;

  private ReadBatch(long context) {
    this.context = context;
    for (int read = 0; read < MAX_READS; read++) {
      MemorySegment request = request(read);
      request.set(JAVA_LONG, REQUEST_TAG, read);
      request.set(JAVA_LONG, REQUEST_BUFFER, buffers.address() + (long) read * MAX_SPAN_BYTES);
      pointers.setAtIndex(JAVA_LONG, read, request.address());
    }
  }

  /** Null if this system has no such reads, or none to spare. */
  public static @Nullable ReadBatch create() {
    long context = LinuxAio.createReadContext(MAX_READS);
    return context == 0 ? null : new ReadBatch(context);
  }

  public void clear() {
    added = 0;
    submitted = 0;
  }

  /** Gives the read's number, or -1 if it is too long for a batch. */
  public int add(int descriptor, long position, int length) {
    int skipped = (int) (position % PagedFile.PAGE_BYTES);
    if (skipped + length > MAX_SPAN_BYTES) {
      return -1;
    }
    MemorySegment request = request(added);
    request.set(JAVA_INT, REQUEST_DESCRIPTOR, descriptor);
    request.set(JAVA_LONG, REQUEST_LENGTH, PagedFile.wholePages(skipped + length));
    request.set(JAVA_LONG, REQUEST_POSITION, position - skipped);
    starts[added] = skipped;
    ends[added] = skipped + length;
    filled[added] = 0;
    return added++;
  }

  /** The descriptors may be closed once this returns. Linux may take only some of the reads. */
  public void submit() {
    submitted = Math.max(0, LinuxAio.submitReads(context, added, pointers));
  }

  public void await() {
    for (int left = submitted; left > 0; ) {
      int done = LinuxAio.awaitReads(context, left, events);
      for (long event = 0; event < done; event++) {
        int read = (int) events.get(JAVA_LONG, event * EVENT_BYTES + EVENT_TAG);
        filled[read] = events.get(JAVA_LONG, event * EVENT_BYTES + EVENT_RESULT);
      }
      left -= done;
    }
  }

  /** What a read asked for, until the next batch. Null if it failed, for whatever reason. */
  public @Nullable ByteBuffer result(int read) {
    if (filled[read] < ends[read]) {
      return null;
    }
    return buffers
        .asSlice((long) read * MAX_SPAN_BYTES + starts[read], ends[read] - starts[read])
        .asByteBuffer()
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  private MemorySegment request(int read) {
    return requests.asSlice((long) read * REQUEST_BYTES, REQUEST_BYTES);
  }

  @Override
  public void close() {
    LinuxAio.destroyReadContext(context);
  }
}
