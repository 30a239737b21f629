package kestrel.store.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.files.Existence;
import kestrel.files.ProcessLock;
import kestrel.protocol.LocalFault;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.store.api.Damage;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.StoreRefused;
import kestrel.trie.KeyValue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** One RocksDB. Every failure is a {@link LocalFault}, and so is any use after closing. */
public final class RocksDatabase implements AutoCloseable {
  public enum Table {
    /** Small records, under {@link DatabaseKeys}. */
    RECORDS,
    /** Large values that arrive in about the order of their keys: rows, or bodies. */
    BULK
  }

  private interface Call<T> {
    T call() throws RocksDBException;
  }

  private interface Action {
    void run() throws RocksDBException;
  }

  /**
   * Each write leaves a record with its serial number, and deletes that of the write before. The
   * first also leaves number 0. So there are two such records unless earlier writes are lost while
   * later ones are not, which RocksDB does not notice if its manifest has been cut short.
   */
  private static final char SERIAL = '#';

  private static final String STALL_MICROS = "db.user_write_stall_micros";

  private final Path path;
  private final boolean synced;
  private final ManifestNote manifest;
  private final ProcessLock lock;
  private final RocksOptions tuning;
  private final RocksDB rocks;
  private final List<ColumnFamilyHandle> tables = new ArrayList<>();

  /** Closing under a native call would crash the process, so each call holds this to read. */
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

  /** Keeps writes in the order of their serial numbers. RocksDB takes one at a time anyway. */
  private final Object writing = new Object();

  private long lastWrite;
  private boolean closed;
  private @Nullable String loss;

  public RocksDatabase(Path path, StoreOptions options) {
    NativeLibrary.load();
    this.path = path;
    this.synced = options.synced();
    this.manifest = new ManifestNote(path);
    this.lock = lock(path);
    boolean mayMend = options.purpose() != StoreOptions.Purpose.LOOK;
    this.tuning = new RocksOptions(options, true);
    try {
      inspectFiles(mayMend);
      if (RocksFiles.lacksLogs(path)) {
        beginLog(options);
      }
      rocks = open(tuning.families(), mayMend);
    } catch (RocksDBException e) {
      release();
      throw String.valueOf(e.getMessage()).contains("While lock file")
          ? inUse(path)
          : fault(path, e);
    } catch (RuntimeException e) {
      release();
      throw e;
    }
    try {
      lastWrite = readLastWrite();
    } catch (LocalFault e) {
      close();
      throw e;
    }
    hideLock();
    manifest.update();
  }

  /** Whether one has ever been made in this folder. */
  public static boolean exists(Path path) {
    try {
      return Existence.isThere(path.resolve("CURRENT"))
          || Existence.isThere(path.resolve("IDENTITY"));
    } catch (IOException e) {
      throw fault(path, e);
    }
  }

  /** Whoever could read the file could hold a lock on it, and keep the node from starting again. */
  private void hideLock() {
    try {
      Files.setPosixFilePermissions(
          path.resolve("LOCK"), PosixFilePermissions.fromString("rw-------"));
    } catch (IOException _) {
      // The file is another user's, who has chosen to share it.
    }
  }

  /** RocksDB's own lock, taken early, since what another node is writing can look like damage. */
  private static ProcessLock lock(Path path) {
    try {
      if (ProcessLock.tryToTake(Files.createDirectories(path).resolve("LOCK"))
          instanceof ProcessLock taken) {
        return taken;
      }
      throw inUse(path);
    } catch (IOException e) {
      throw fault(path, e);
    }
  }

  private static StoreRefused inUse(Path path) {
    return new StoreRefused(
        path.getParent() + " is in use by another node. Stop it, or choose another folder.");
  }

  private void release() {
    tuning.close();
    try {
      lock.close();
    } catch (IOException e) {
      throw fault(path, e);
    }
  }

  private void inspectFiles(boolean mayMend) {
    try {
      if (RocksFiles.inspect(path, mayMend).orElse(manifest.damage().orElse(null))
          instanceof String damage) {
        throw corrupt(damage);
      }
    } catch (IOException e) {
      throw fault(path, e);
    }
  }

  private long readLastWrite() {
    List<Long> ends =
        scan(DatabaseKeys.of(SERIAL), DatabaseKeys.after(SERIAL)).stream()
            .map(record -> DatabaseKeys.numberIn(record.key()))
            .toList();
    if (ends.isEmpty()) {
      return 0;
    }
    if (ends.size() != 2 || ends.getFirst() != 0) {
      throw corrupt("it has lost some earlier writes, so its MANIFEST or a log is damaged");
    }
    return ends.getLast();
  }

  /**
   * While it tracks its logs, RocksDB refuses a database that has none, as after a power cut in its
   * first start. Such a one has no gap, and is at worst an older one.
   */
  private void beginLog(StoreOptions options) throws RocksDBException {
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (RocksOptions plain = new RocksOptions(options, false);
        RocksDB _ = RocksDB.open(plain.database, path.toString(), plain.families(), handles)) {
      handles.forEach(ColumnFamilyHandle::close);
    }
  }

  /** By default RocksDB drops its log from the first bad record on, and tells nobody. */
  private RocksDB open(List<ColumnFamilyDescriptor> families, boolean mayDropWrites)
      throws RocksDBException {
    try {
      tuning.database.setWalRecoveryMode(WALRecoveryMode.AbsoluteConsistency);
      return RocksDB.open(tuning.database, path.toString(), families, tables);
    } catch (RocksDBException e) {
      if (!isCorruption(e)) {
        throw e;
      }
      loss =
          ("The latest writes to %s were half written or damaged (%s), and are dropped. Unless the"
                  + " machine has just crashed, check the disk.")
              .formatted(path, e.getMessage());
      tuning.database.setWalRecoveryMode(
          mayDropWrites
              ? WALRecoveryMode.PointInTimeRecovery
              : WALRecoveryMode.TolerateCorruptedTailRecords);
      return RocksDB.open(tuning.database, path.toString(), families, tables);
    }
  }

  /** What opening had to give up, if anything. */
  public Optional<String> loss() {
    return Optional.ofNullable(loss);
  }

  public byte @Nullable [] get(Table table, byte[] key) {
    return call(() -> Optional.ofNullable(rocks.get(handle(table), key))).orElse(null);
  }

  public <T> @Nullable T read(Table table, byte[] key, Function<ScaleReader, T> read) {
    byte[] bytes = get(table, key);
    try {
      return bytes == null ? null : ScaleReader.decode(bytes, read);
    } catch (DecodeException e) {
      throw fault(path, e);
    }
  }

  public long number(char kind, long ifAbsent) {
    byte[] bytes = get(Table.RECORDS, DatabaseKeys.of(kind));
    return bytes == null ? ifAbsent : DatabaseKeys.numberOf(bytes);
  }

  /** The records from one key up to, but not including, another. */
  public List<KeyValue> scan(byte[] from, byte[] until) {
    return call(() -> {
      List<KeyValue> found = new ArrayList<>();
      try (Slice bound = new Slice(until);
          ReadOptions options = new ReadOptions().setIterateUpperBound(bound);
          RocksIterator records = rocks.newIterator(handle(Table.RECORDS), options)) {
        for (records.seek(from); records.isValid(); records.next()) {
          found.add(new KeyValue(records.key(), records.value()));
        }
        records.status();
      }
      return found;
    });
  }

  /** Whether {@link #scan} would find any. */
  public boolean hasAny(byte[] from, byte[] until) {
    return call(() -> {
      try (Slice bound = new Slice(until);
          ReadOptions options = new ReadOptions().setIterateUpperBound(bound);
          RocksIterator records = rocks.newIterator(handle(Table.RECORDS), options)) {
        records.seek(from);
        records.status();
        return records.isValid();
      }
    });
  }

  /** The value of the last record of this key's kind that is not above the key. */
  public Optional<byte[]> floor(byte[] key) {
    return call(() -> {
      try (Slice kind = new Slice(Arrays.copyOf(key, 1));
          ReadOptions options = new ReadOptions().setIterateLowerBound(kind);
          RocksIterator records = rocks.newIterator(handle(Table.RECORDS), options)) {
        records.seekForPrev(key);
        records.status();
        return records.isValid() ? Optional.of(records.value()) : Optional.empty();
      }
    });
  }

  /** Atomic. A power cut may lose it, along with everything written after it. */
  public void write(Consumer<Batch> writes) {
    write(writes, false);
  }

  /** Atomic and durable, with all that was written before. Nobody reads it until it is. */
  public void writeDurably(Consumer<Batch> writes) {
    write(writes, synced);
  }

  private void write(Consumer<Batch> writes, boolean sync) {
    run(() -> {
      try (WriteBatch batch = new WriteBatch();
          WriteOptions options = new WriteOptions().setSync(sync)) {
        writes.accept(new Batch(batch));
        synchronized (writing) {
          giveSerial(batch);
          rocks.write(options, batch);
          lastWrite++;
        }
      }
    });
    if (sync) {
      manifest.update();
    }
  }

  private void giveSerial(WriteBatch batch) throws RocksDBException {
    ColumnFamilyHandle records = handle(Table.RECORDS);
    if (lastWrite == 0) {
      batch.put(records, DatabaseKeys.of(SERIAL, 0), new byte[0]);
    } else {
      batch.delete(records, DatabaseKeys.of(SERIAL, lastWrite));
    }
    batch.put(records, DatabaseKeys.of(SERIAL, lastWrite + 1), new byte[0]);
  }

  /** About how much of the files lies in a range. What is still in memory does not count. */
  public long bytesIn(Table table, byte[] from, byte[] until) {
    return call(() -> {
      try (Slice start = new Slice(from);
          Slice limit = new Slice(until)) {
        return rocks
            .getApproximateSizes(
                handle(table),
                List.of(new Range(start, limit)),
                SizeApproximationFlag.INCLUDE_FILES)[0];
      }
    });
  }

  /**
   * For how long RocksDB has put writers to sleep since it was opened, in stalls that have ended.
   */
  public long stallMicros() {
    lifetime.readLock().lock();
    try {
      return closed
          ? 0
          : call(() -> Long.parseLong(rocks.getMapProperty("rocksdb.dbstats").get(STALL_MICROS)));
    } finally {
      lifetime.readLock().unlock();
    }
  }

  /** Frees at once the files that lie wholly in a range, which nobody may read again. */
  public void reclaim(Table table, byte[] from, byte[] until) {
    run(() -> rocks.deleteFilesInRanges(handle(table), List.of(from, until), false));
  }

  public void sync() {
    if (synced) {
      run(rocks::syncWal);
      manifest.update();
    }
  }

  /** Reads all of every table, as compactions will. */
  public void verify() {
    run(rocks::verifyChecksum);
  }

  @Override
  public void close() {
    lifetime.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        syncAndRelease();
      }
    } finally {
      lifetime.writeLock().unlock();
    }
  }

  private void syncAndRelease() {
    try {
      rocks.syncWal();
    } catch (RocksDBException _) {
      // Nothing unsynced was promised to anyone, so this is no worse than a power cut.
    }
    tables.forEach(ColumnFamilyHandle::close);
    rocks.close();
    manifest.update();
    release();
  }

  public LocalFault corrupt(String what) {
    return new Damage("the database at %s is corrupt: %s".formatted(path, what));
  }

  private ColumnFamilyHandle handle(Table table) {
    return tables.get(table.ordinal());
  }

  private void run(Action action) {
    call(() -> {
      action.run();
      return this;
    });
  }

  private <T> T call(Call<T> call) {
    lifetime.readLock().lock();
    try {
      if (closed) {
        throw new LocalFault("the database at " + path + " is closed");
      }
      return call.call();
    } catch (RocksDBException e) {
      throw fault(path, e);
    } finally {
      lifetime.readLock().unlock();
    }
  }

  private static LocalFault fault(Path path, Exception cause) {
    String message = "the database at " + path + " failed: " + cause.getMessage();
    return cause instanceof DecodeException || isCorruption(cause)
        ? new Damage(message, cause)
        : new LocalFault(message, cause);
  }

  private static boolean isCorruption(Exception failure) {
    return failure instanceof RocksDBException e
        && e.getStatus() instanceof Status status
        && status.getCode() == Status.Code.Corruption;
  }

  /** Writes that happen together or not at all. */
  public final class Batch {
    private final WriteBatch batch;

    private Batch(WriteBatch batch) {
      this.batch = batch;
    }

    public void put(Table table, byte[] key, byte[] value) {
      add(() -> batch.put(handle(table), key, value));
    }

    public void putNumber(char kind, long number) {
      put(Table.RECORDS, DatabaseKeys.of(kind), DatabaseKeys.number(number));
    }

    public void delete(Table table, byte[] key) {
      add(() -> batch.delete(handle(table), key));
    }

    public void deleteRange(Table table, byte[] from, byte[] until) {
      add(() -> batch.deleteRange(handle(table), from, until));
    }

    private void add(Action action) {
      try {
        action.run();
      } catch (RocksDBException e) {
        throw fault(path, e);
      }
    }
  }
}
