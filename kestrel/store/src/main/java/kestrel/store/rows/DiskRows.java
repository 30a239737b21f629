package kestrel.store.rows;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static kestrel.store.disk.RocksDatabase.Table.BULK;
import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.LocalFault;
import kestrel.protocol.scale.ScaleReader;
import kestrel.store.api.StoreOptions;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Batch;
import kestrel.store.disk.WriteBehind;
import kestrel.trie.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * The rows on disk. A large update gets a {@link RowFile}; a small one goes into the database, and
 * so do the last few rows of a file, and the smallest files when there are too many.
 *
 * <p>The database alone says what exists. A file is durable before the database names it, and is
 * deleted only once the database has durably stopped naming it. Deleting a row from a file only
 * notes its id, in the caller's batch. A sweep later takes up those notes, and rewrites the files
 * with the most dead rows.
 */
public final class DiskRows implements AutoCloseable {
  private static final char FILE = 'f';
  private static final char GARBAGE = 'g';

  /** Files are rewritten until at most this share of all their bytes is dead. */
  private static final double MAX_DEAD_SHARE = 0.2;

  /** A file this dead is cheap to rewrite, so it need not wait until room is short. */
  private static final double CHEAP_DEAD_SHARE = 0.6;

  /** Each holds a descriptor. A state of 40 GB is loaded into fewer. */
  private static final int MAX_FILES = 16_384;

  private interface FileWork {
    void run() throws IOException;
  }

  private final RocksDatabase database;
  private final Path folder;
  private final int fileBytes;
  private final boolean direct;
  private final Map<Long, RowFile> files = new ConcurrentHashMap<>();
  private final Prefetcher prefetcher;
  private final WriteBehind sweeper = new WriteBehind("row-sweeper", 1, 2);
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicLong unswept = new AtomicLong();
  private volatile boolean closing;

  public DiskRows(RocksDatabase database, Path folder, StoreOptions options) {
    this.database = database;
    this.folder = folder;
    this.fileBytes = options.fileBytes();
    this.direct = options.directReads();
    this.prefetcher = new Prefetcher(this::extent, direct);
    List<RowFile.Entry> entries =
        database.scan(DatabaseKeys.of(FILE), DatabaseKeys.after(FILE)).stream()
            .map(record -> ScaleReader.decode(record.value(), RowFile.Entry::read))
            .toList();
    try {
      entries.parallelStream()
          .forEach(
              entry -> io(() -> files.put(entry.serial(), new RowFile(folder, entry, direct))));
      io(() -> deleteAllBut(entries.stream().map(RowFile.Entry::fileName).collect(toSet())));
    } catch (LocalFault e) {
      close();
      throw e;
    }
    garbage().forEach(note -> unswept.addAndGet(note.value().length / Long.BYTES));
  }

  private void deleteAllBut(Set<String> names) throws IOException {
    try (Stream<Path> found = Files.list(folder)) {
      for (Path path : found.toList()) {
        if (!names.contains(path.getFileName().toString())) {
          Files.delete(path);
        }
      }
    }
  }

  byte @Nullable [] read(long id) {
    for (RowFile file; (file = files.get(NewRows.serialOf(id))) != null; ) {
      try {
        return file.read(id);
      } catch (ClosedChannelException _) {
        // A file is closed only after it has left the map, so the next try finds its successor.
      } catch (IOException e) {
        throw fault(e);
      }
    }
    if (closing) {
      throw new LocalFault("the store is closed");
    }
    return database.get(BULK, DatabaseKeys.number(id));
  }

  /** Reads ahead in one file. It may find nothing, even if the rows exist. */
  void readRun(long first, long last, Prefetcher.RowSink sink) {
    RowFile file = files.get(NewRows.serialOf(first));
    try {
      if (file != null) {
        file.readRun(first, last, sink);
      }
    } catch (ClosedChannelException _) {
      // The file was being rewritten.
    } catch (IOException e) {
      throw fault(e);
    }
  }

  void prefetch(long[] ids, Prefetcher.RowSink sink) {
    prefetcher.fetch(ids, sink);
  }

  private Prefetcher.@Nullable Extent extent(long id) {
    RowFile file = files.get(NewRows.serialOf(id));
    return file == null ? null : file.extent(id);
  }

  void put(Batch batch, NewRows added) {
    if (added.bytes() < fileBytes) {
      for (int place = 0; place < added.rows().size(); place++) {
        batch.put(
            BULK, DatabaseKeys.number(NewRows.id(added.serial(), place)), added.rows().get(place));
      }
      return;
    }
    io(() -> {
      RowFile file = RowFile.write(folder, added, direct);
      name(batch, file);
      files.put(added.serial(), file);
    });
  }

  /** No row is ever deleted twice, so a note can take its key from one of its ids. */
  void delete(Batch batch, long[] ids) {
    LongStream.Builder inFiles = LongStream.builder();
    for (long id : ids) {
      if (files.containsKey(NewRows.serialOf(id))) {
        inFiles.add(id);
      } else {
        batch.delete(BULK, DatabaseKeys.number(id));
      }
    }
    long[] noted = inFiles.build().toArray();
    if (noted.length > 0) {
      batch.put(RECORDS, DatabaseKeys.of(GARBAGE, noted[0]), DatabaseKeys.pack(noted));
      unswept.addAndGet(noted.length);
    }
  }

  /** Durably deletes every row of these updates, in one write with some others. */
  synchronized void deleteSerials(long from, long until, Consumer<Batch> others) {
    database.writeDurably(batch -> {
      batch.deleteRange(
          BULK,
          DatabaseKeys.number(NewRows.id(from, 0)),
          DatabaseKeys.number(NewRows.id(until, 0)));
      batch.deleteRange(RECORDS, DatabaseKeys.of(FILE, from), DatabaseKeys.of(FILE, until));
      others.accept(batch);
    });
    for (long serial : List.copyOf(files.keySet())) {
      if (serial >= from && serial < until) {
        RowFile file = requireNonNull(files.remove(serial));
        prefetcher.awaitSubmitted();
        io(file::delete);
      }
    }
  }

  /** A sweep writes an entry for each file that it touches, so it waits for a few blocks' notes. */
  void sweepIfDue() {
    sweeper.check();
    boolean isDue = unswept.get() >= fileBytes / 16 || files.size() > MAX_FILES;
    if (isDue && scheduled.compareAndSet(false, true)) {
      sweeper.submit(this::sweep);
    }
  }

  /** Sweeps, however little there is, and waits for that. */
  void awaitIdle() {
    sweeper.await(sweeper.submit(this::sweep));
  }

  private synchronized void sweep() {
    scheduled.set(false);
    unswept.set(0);
    markDead();
    keepAtMost(MAX_FILES);
    long bytes = files.values().stream().mapToLong(RowFile::bytes).sum();
    long dead = files.values().stream().mapToLong(RowFile::deadBytes).sum();
    List<RowFile> worstFirst = new ArrayList<>(files.values());
    worstFirst.sort(Comparator.comparingDouble(RowFile::deadShare).reversed());
    for (RowFile file : worstFirst) {
      if (closing || (dead <= bytes * MAX_DEAD_SHARE && file.deadShare() < CHEAP_DEAD_SHARE)) {
        return;
      }
      io(() -> shrink(file));
      dead -= file.deadBytes();
      bytes -= file.deadBytes();
    }
  }

  synchronized void keepAtMost(int count) {
    while (files.size() > count && !closing) {
      RowFile smallest =
          Collections.min(files.values(), Comparator.comparingLong(DiskRows::liveBytes));
      if (!isNamed(smallest)) {
        return;
      }
      io(() -> dissolve(smallest));
    }
  }

  /** Until the batch that made a file is written, that batch would name it again after it went. */
  private boolean isNamed(RowFile file) {
    return database.get(RECORDS, DatabaseKeys.of(FILE, file.entry.serial())) != null;
  }

  private static int liveBytes(RowFile file) {
    return file.bytes() - file.deadBytes();
  }

  private void markDead() {
    List<KeyValue> notes = garbage();
    database.write(batch -> {
      Set<RowFile> touched = new HashSet<>();
      for (KeyValue note : notes) {
        for (long id : DatabaseKeys.unpack(note.value())) {
          RowFile file = files.get(NewRows.serialOf(id));
          if (file == null) {
            batch.delete(BULK, DatabaseKeys.number(id));
          } else {
            file.markDead(id);
            touched.add(file);
          }
        }
        batch.delete(RECORDS, note.key());
      }
      touched.forEach(file -> name(batch, file));
    });
  }

  /** The durable write also covers whatever gave up the dead rows, so no crash wants them back. */
  private void shrink(RowFile file) throws IOException {
    if (liveBytes(file) <= fileBytes / 4) {
      dissolve(file);
      return;
    }
    RowFile next = file.rewrite(folder, direct);
    database.writeDurably(batch -> name(batch, next));
    files.put(file.entry.serial(), next);
    discard(file);
  }

  private void dissolve(RowFile file) throws IOException {
    database.writeDurably(batch -> moveToDatabase(batch, file));
    files.remove(file.entry.serial());
    discard(file);
  }

  private void discard(RowFile file) throws IOException {
    prefetcher.awaitSubmitted();
    file.delete();
  }

  private void moveToDatabase(Batch batch, RowFile file) {
    RowFile.RowVisitor move =
        (id, stored) ->
            batch.put(BULK, DatabaseKeys.number(id), requireNonNull(StoredRow.read(id, stored)));
    io(() -> file.forEachLive(move));
    batch.delete(RECORDS, DatabaseKeys.of(FILE, file.entry.serial()));
  }

  private static void name(Batch batch, RowFile file) {
    batch.put(RECORDS, DatabaseKeys.of(FILE, file.entry.serial()), file.entry.encode());
  }

  private List<KeyValue> garbage() {
    return database.scan(DatabaseKeys.of(GARBAGE), DatabaseKeys.after(GARBAGE));
  }

  /** The ids of the rows in files that are not marked dead. */
  public synchronized Set<Long> liveInFiles() {
    Set<Long> ids = new HashSet<>();
    files.values().forEach(file -> io(() -> file.forEachLive((id, _) -> ids.add(id))));
    return ids;
  }

  private void io(FileWork work) {
    try {
      work.run();
    } catch (IOException e) {
      throw fault(e);
    }
  }

  private LocalFault fault(IOException cause) {
    return new LocalFault("the rows in " + folder + " failed: " + cause, cause);
  }

  @Override
  public void close() {
    closing = true;
    sweeper.close();
    List<RowFile> open = List.copyOf(files.values());
    files.clear();
    prefetcher.close();
    open.forEach(file -> io(file::close));
  }
}
