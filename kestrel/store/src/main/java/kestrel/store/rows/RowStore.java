package kestrel.store.rows;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.StoreStats;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Batch;
import kestrel.trie.Subtree;
import org.jspecify.annotations.Nullable;

/** Every state's rows, by id: in the cache, on their way to the disk, or on it. */
public final class RowStore implements AutoCloseable {
  private static final char NEXT_SERIAL = 'n';
  private static final int MIN_PARALLEL_CHANGES = 64;

  private final DiskRows disk;
  private final StoreOptions options;
  final RowCache cache;
  private final Map<Long, NewRows> unwritten = new ConcurrentHashMap<>();
  private final AtomicLong nextSerial;
  private final AtomicLong highestStagedSerial = new AtomicLong();
  private final ForkJoinPool hashers;
  private final LongAdder rowsRead = new LongAdder();
  private final LongAdder bytesRead = new LongAdder();
  private final LongAdder bytesWritten = new LongAdder();

  public RowStore(RocksDatabase database, Path folder, StoreOptions options) {
    this.disk = new DiskRows(database, folder, options);
    this.options = options;
    this.cache = new RowCache(options.cacheBytes());
    this.nextSerial = new AtomicLong(database.number(NEXT_SERIAL, 1));
    this.hashers = new ForkJoinPool(options.threads());
  }

  public StoreOptions options() {
    return options;
  }

  /** A state on stored rows. {@code whyMissing} explains a row that is not there. */
  public RowState state(long topRow, Hash root, Supplier<RuntimeException> whyMissing) {
    return new RowState(this, new RowReader(new Stored(whyMissing), false), topRow, root, null);
  }

  private final class Stored implements RowSource {
    private final Supplier<RuntimeException> whyMissing;

    Stored(Supplier<RuntimeException> whyMissing) {
      this.whyMissing = whyMissing;
    }

    @Override
    public Row row(long id, boolean checked) {
      Row held = checked ? unwritten(id) : atHand(id);
      if (held != null) {
        return held;
      }
      Row row = disk.read(id);
      if (row == null) {
        throw whyMissing.get();
      }
      count(row);
      if (!checked) {
        cache.put(id, row);
      }
      return row;
    }

    @Override
    public @Nullable Row atHand(long id) {
      Row cached = cache.get(id);
      return cached != null ? cached : unwritten(id);
    }

    @Override
    public @Nullable Row withoutWaiting(long id) {
      Row row = atHand(id);
      if (row == null && (row = disk.readWithoutWaiting(id)) != null) {
        count(row);
        cache.put(id, row);
      }
      return row;
    }
  }

  RowLayout layout(RowReader reader, long serial) {
    return new RowLayout(reader, cache, serial, options.rowBytes());
  }

  private @Nullable Row unwritten(long id) {
    NewRows waiting = unwritten.get(NewRows.serialOf(id));
    return waiting == null ? null : waiting.row(id);
  }

  /** Brings what it can of these rows closer to hand. */
  void prefetch(long[] ids) {
    prefetch(ids, cache::put);
  }

  /** The same, but what comes as far as the heap goes to the sink. */
  void prefetch(long[] ids, RowSink<Row> sink) {
    disk.prefetch(ids, counting(sink));
  }

  private RowSink<Row> counting(RowSink<Row> sink) {
    return (id, row) -> {
      count(row);
      sink.accept(id, row);
    };
  }

  private void count(Row rowRead) {
    rowsRead.increment();
    bytesRead.add(rowRead.length());
  }

  /** Gives what it can of the rows from one id to another, which are in one file. */
  void readRun(long first, long last, RowSink<Row> sink) {
    disk.readRun(first, last, counting(sink));
  }

  public long nextSerial() {
    return nextSerial.getAndIncrement();
  }

  public void skipSerialsTo(long serial) {
    nextSerial.accumulateAndGet(serial, Math::max);
  }

  /** Makes rows readable before they are written. */
  public void stage(NewRows added) {
    unwritten.put(added.serial(), added);
    highestStagedSerial.accumulateAndGet(added.serial(), Math::max);
  }

  public long highestStagedSerial() {
    return highestStagedSerial.get();
  }

  /** The rows are in the database now. */
  public void unstage(NewRows added) {
    unwritten.remove(added.serial());
    bytesWritten.add(added.bytes());
  }

  /** The rows that these outdate stay for readers of earlier states, until their turn to go. */
  public void cache(NewRows added) {
    for (int i = 0; i < added.rows().size(); i++) {
      if (added.rows().get(i) instanceof Row row) {
        cache.put(NewRows.id(added.serial(), i), row);
      }
    }
    for (long id : added.outdated()) {
      cache.touch(id);
    }
    for (long id : added.outdated()) {
      cache.stopSparing(id);
    }
    cache.tidy();
  }

  public void uncache(long[] ids) {
    for (long id : ids) {
      cache.remove(id);
    }
  }

  public void put(Batch batch, NewRows added) {
    disk.put(batch, added);
  }

  /** The slow part of {@link #put}, which several updates may do at once. It gives the rest. */
  public Consumer<Batch> prepare(NewRows added) {
    return disk.prepare(added);
  }

  /** Goes with any write of rows, so that no later run gives their ids to others. */
  public void putNextSerial(Batch batch) {
    batch.putNumber(NEXT_SERIAL, nextSerial.get());
  }

  public void delete(Batch batch, long[] ids) {
    disk.delete(batch, ids);
  }

  /** Durably deletes every row of these updates, in one write with some others. */
  public void deleteSerials(long from, long until, Consumer<Batch> others) {
    disk.deleteSerials(from, until, others);
  }

  public void deleteUnnamedFiles() {
    disk.deleteUnnamedFiles();
  }

  public void verify() {
    disk.verify();
  }

  public void sweepIfDue() {
    disk.sweepIfDue();
  }

  public void awaitIdle() {
    disk.awaitIdle();
  }

  @Nullable Subtree inParallel(int changes, Supplier<@Nullable Subtree> update) {
    return (changes < MIN_PARALLEL_CHANGES ? update : inBackground(update)).get();
  }

  /** Asking for the result, which is done once, waits for it. */
  Supplier<@Nullable Subtree> inBackground(Supplier<@Nullable Subtree> update) {
    if (options.threads() == 1) {
      return update;
    }
    try {
      return hashers.submit(ForkJoinTask.adapt(update::get))::join;
    } catch (RejectedExecutionException e) {
      throw new LocalFault("the store is closed", e);
    }
  }

  public StoreStats stats(long stallMicros) {
    return new StoreStats(
        rowsRead.sum(), bytesRead.sum(), bytesWritten.sum(), cache.heldBytes(), stallMicros);
  }

  @Override
  public void close() {
    hashers.close();
    disk.close();
  }
}
