package kestrel.store.rows;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongFunction;
import kestrel.store.disk.CachedRead;
import kestrel.store.disk.LinuxAio;
import kestrel.store.disk.ReadBatch;
import org.jspecify.annotations.Nullable;

/**
 * Asks the disk for many rows at once. It is only a head start: it passes over a row that it cannot
 * have, or that is damaged, and the ordinary read that follows finds it or says what is wrong.
 */
final class Prefetcher implements AutoCloseable {
  /** Where a row lies. */
  record Extent(int descriptor, int position, int length) {}

  private final LongFunction<@Nullable Extent> extents;
  private final boolean direct;
  private final ReadWriteLock descriptors = new StampedLock().asReadWriteLock();

  /** There are as many as threads have ever needed at once. */
  private final Queue<ReadBatch> idle = new ConcurrentLinkedQueue<>();

  Prefetcher(LongFunction<@Nullable Extent> extents, boolean direct) {
    this.extents = extents;
    this.direct = direct;
  }

  /**
   * Call it between withdrawing a file's extents and closing the file, lest a read go to the next
   * file that gets its descriptor.
   */
  @SuppressWarnings("LockNotBeforeTry") // Getting the lock is all that it is for.
  void awaitSubmitted() {
    descriptors.writeLock().lock();
    descriptors.writeLock().unlock();
  }

  /** Null unless the page cache has it. */
  @Nullable StoredRow readWithoutWaiting(long id) {
    return direct ? null : readCached(id, false);
  }

  private @Nullable StoredRow readCached(long id, boolean mayWait) {
    ByteBuffer stored;
    descriptors.readLock().lock();
    try {
      Extent at = extents.apply(id);
      stored = at == null ? null : CachedRead.read(at.descriptor, at.position, at.length, mayWait);
    } finally {
      descriptors.readLock().unlock();
    }
    return stored == null ? null : StoredRow.read(id, stored);
  }

  void fetch(long[] ids, RowSink<StoredRow> sink) {
    if (!direct) {
      advise(ids);
      for (long id : ids) {
        if (readCached(id, true) instanceof StoredRow row) {
          sink.accept(id, row);
        }
      }
      return;
    }
    ReadBatch batch = idle.poll();
    if (batch == null && (batch = ReadBatch.create()) == null) {
      return;
    }
    for (int from = 0; from < ids.length; from += ReadBatch.MAX_READS) {
      int until = Math.min(from + ReadBatch.MAX_READS, ids.length);
      read(Arrays.copyOfRange(ids, from, until), batch, sink);
    }
    idle.add(batch);
  }

  private void read(long[] ids, ReadBatch batch, RowSink<StoredRow> sink) {
    int[] reads = submit(ids, batch);
    batch.await();
    for (int i = 0; i < ids.length; i++) {
      ByteBuffer stored = reads[i] < 0 ? null : batch.result(reads[i]);
      StoredRow row = stored == null ? null : StoredRow.read(ids[i], stored);
      if (row != null) {
        sink.accept(ids[i], row);
      }
    }
  }

  /** Gives each row's number in the batch, or -1. */
  private int[] submit(long[] ids, ReadBatch batch) {
    int[] reads = new int[ids.length];
    batch.clear();
    descriptors.readLock().lock();
    try {
      for (int i = 0; i < ids.length; i++) {
        Extent at = extents.apply(ids[i]);
        reads[i] = at == null ? -1 : batch.add(at.descriptor, at.position, at.length);
      }
      batch.submit();
    } finally {
      descriptors.readLock().unlock();
    }
    return reads;
  }

  /** Advice about the wrong file would do no harm, so this takes no lock. */
  private void advise(long[] ids) {
    for (long id : ids) {
      Extent at = extents.apply(id);
      if (at != null) {
        LinuxAio.willNeed(at.descriptor, at.position, at.length);
      }
    }
  }

  @Override
  public void close() {
    awaitSubmitted();
    for (ReadBatch batch; (batch = idle.poll()) != null; ) {
      batch.close();
    }
  }
}
