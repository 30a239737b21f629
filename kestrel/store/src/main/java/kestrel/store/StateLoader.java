package kestrel.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.WriteBehind;
import kestrel.store.rows.NewRows;
import kestrel.store.rows.RowState;
import kestrel.store.rows.RowStore;
import kestrel.store.state.LoadRecord;
import kestrel.trie.Changes;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;

/**
 * Builds a large state beside the store's own, in bounded memory: for genesis, or to join (N11).
 *
 * <p>Each part is an ordinary update, hashed on all threads and written as a finished file while
 * the next is hashed. Parts may come in any order, but each should be a run of neighbouring keys,
 * or it rewrites what earlier parts made. For one thread, but for {@link #read}.
 */
public final class StateLoader implements AutoCloseable {
  /** Blocks may be imported meanwhile; they would need years to use this many serial numbers. */
  private static final long SERIAL_GAP = 1L << 30;

  private static final int PAIR_OVERHEAD_BYTES = 64;

  private final RocksDatabase database;
  private final RowStore rows;
  private final WriteBehind writers;
  private final long firstSerial;
  private final List<long[]> replaced = new ArrayList<>();

  /** Readers share it; deleting rows that they might still be on needs it alone. */
  private final ReadWriteLock reading = new ReentrantReadWriteLock();

  private long nextSerial;
  private volatile RowState state;
  private byte[] progress;
  private Changes.Builder buffered = Changes.builder();
  private long bufferedBytes;

  /** Carries on from the last checkpoint, if there is one. */
  StateLoader(RocksDatabase database, RowStore rows, boolean resume) {
    this.database = database;
    this.rows = rows;
    LoadRecord saved = LoadRecord.read(database);
    LoadRecord load = saved != null && resume ? saved : begin(saved);
    firstSerial = load.firstSerial();
    // Rows past the checkpoint are deleted, but their ids may be cached, so none is used again.
    nextSerial = Math.max(load.nextSerial(), rows.highestStagedSerial() + 1);
    replaced.add(load.replaced());
    progress = load.progress();
    state = stored(load.topRow(), load.root());
    if (saved != null) {
      long from = resume ? saved.nextSerial() : saved.firstSerial();
      rows.deleteSerials(from, firstSerial + SERIAL_GAP, load::write);
    }
    int threads = Math.min(rows.options().threads(), 6);
    writers = new WriteBehind("state-loader", threads, threads);
    checkpoint(progress);
  }

  /** A dropped load's deleted rows may still be noted as dead, so their ids are passed over. */
  private LoadRecord begin(@Nullable LoadRecord dropped) {
    long first = dropped != null ? dropped.firstSerial() : rows.nextSerial() + SERIAL_GAP;
    long next = dropped != null ? dropped.nextSerial() : first;
    return new LoadRecord(
        first, next, NewRows.NO_ROW, State.EMPTY_ROOT, new long[0], new byte[0], Hash.ZERO);
  }

  /** Adds a pair to the part that is being gathered. */
  public void add(byte[] key, byte[] value) {
    buffered.put(key, value);
    bufferedBytes += (long) key.length + value.length + PAIR_OVERHEAD_BYTES;
    if (bufferedBytes >= rows.options().bufferBytes()) {
      flush();
    }
  }

  /** Applies a part. It may also overwrite or clear what earlier parts set. */
  public void add(Changes part) {
    flush();
    RowState next = state.load(part, nextSerial++);
    NewRows added = requireNonNull(next.origin()).added();
    rows.stage(added);
    writers.submit(() -> write(added));
    replaced.add(added.replaced());
    state = stored(next.topRow(), next.root());
  }

  private void flush() {
    if (bufferedBytes > 0) {
      Changes part = buffered.build();
      buffered = Changes.builder();
      bufferedBytes = 0;
      add(part);
    }
  }

  private void write(NewRows added) {
    database.write(batch -> rows.put(batch, added));
    rows.unstage(added);
  }

  private RowState stored(long topRow, Hash root) {
    return rows.state(topRow, root, () -> database.corrupt("part of a loading state is missing"));
  }

  /** All that has been added so far. It can be read until the next checkpoint. */
  public State state() {
    flush();
    return state;
  }

  /** Lets any thread read what was added up to the last checkpoint, and perhaps some more. */
  public <T extends @Nullable Object> T read(Function<State, T> reader) {
    reading.readLock().lock();
    try {
      return reader.apply(state);
    } finally {
      reading.readLock().unlock();
    }
  }

  /** Makes what has been added durable, with the caller's own note of how far it has come. */
  public void checkpoint(byte[] note) {
    progress = note;
    LoadRecord load = finish();
    // Readers of earlier states finish first. Later ones cannot reach a replaced row.
    reading.writeLock().lock();
    try {
      replaced.clear();
    } finally {
      reading.writeLock().unlock();
    }
    database.writeDurably(batch -> {
      load.withNoneReplaced().write(batch);
      rows.delete(batch, load.replaced());
    });
    rows.sweepIfDue();
  }

  /** The last checkpoint's note, from this run or an earlier one; empty at first. */
  public byte[] progress() {
    return progress;
  }

  LoadRecord finish() {
    flush();
    writers.awaitAll();
    long[] ids = replaced.stream().flatMapToLong(Arrays::stream).toArray();
    return new LoadRecord(
        firstSerial, nextSerial, state.topRow(), state.root(), ids, progress, Hash.ZERO);
  }

  @Override
  public void close() {
    writers.close();
  }
}
