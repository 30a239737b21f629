package kestrel.store.rows;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.files.DamagedFile;
import kestrel.protocol.LocalFault;
import kestrel.protocol.scale.ScaleReader;
import kestrel.store.api.Damage;
import kestrel.store.api.StoreOptions;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Batch;
import kestrel.store.disk.WriteBehind;
import kestrel.trie.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * The rows on disk. A large update gets a {@link RowFile}; a small one goes into the database, and
 * so do the last few rows of any update, and the smallest files when there are too many.
 *
 * <p>The database alone says what exists. A file is durable before the database names it, and is
 * deleted only once the database has durably stopped naming it. Deleting a row from a file only
 * notes its id, in the caller's batch. A sweep later takes up those notes, and merges the files
 * with the most dead rows.
 */
public final class DiskRows implements AutoCloseable {
  private static final char FILE = 'f';
  private static final char GARBAGE = 'g';

  /** An update that is in a file takes memory of its own, which fewer rows are not worth. */
  private static final int MIN_ROWS_IN_PART = 16;

  /** A sweep may write a bit for every row. At this many it writes 4 bytes for each that died. */
  private static final int ROWS_PER_NOTE = 32;

  /** Each holds a descriptor. A state of 40 GB is loaded into fewer. */
  private static final int MAX_FILES = 16_384;

  private interface FileWork {
    void run() throws IOException;
  }

  private final RocksDatabase database;
  private final Path folder;
  private final int fileBytes;
  private final boolean direct;
  private final DatabaseRows unfiled;
  private final Set<RowFile> files = ConcurrentHashMap.newKeySet();

  /** By serial number. An update that is not here has its rows, if any, in the database. */
  private final Map<Long, RowFile.Part> parts = new ConcurrentHashMap<>();

  private final Prefetcher prefetcher;
  private final WriteBehind sweeper = new WriteBehind("row-sweeper", 1, 2);
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final AtomicLong unswept = new AtomicLong();
  private volatile long rowsInFiles;
  private volatile boolean closing;

  public DiskRows(RocksDatabase database, Path folder, StoreOptions options) {
    this.database = database;
    this.unfiled = new DatabaseRows(database);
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
          .forEach(entry -> io(() -> admit(new RowFile(folder, entry, direct))));
    } catch (LocalFault e) {
      close();
      throw e;
    }
    garbage().forEach(note -> unswept.addAndGet(note.value().length / Long.BYTES));
  }

  /**
   * Deletes what a crash left. Call it before any write, once the database is known to be sound.
   */
  void deleteUnnamedFiles() {
    io(() -> deleteAllBut(files.stream().map(file -> file.entry.fileName()).collect(toSet())));
  }

  private void deleteAllBut(Set<String> names) throws IOException {
    try (Stream<Path> found = Files.list(folder)) {
      for (Path path : found.toList()) {
        String name = path.getFileName().toString();
        if (name.endsWith(RowFile.SUFFIX) && !names.contains(name)) {
          Files.delete(path);
        }
      }
    }
  }

  /** Null if it is gone, or its base is. */
  @Nullable Row read(long id) {
    return whole(id, this::readStored);
  }

  /** Null unless the page cache has all of it. */
  @Nullable Row readWithoutWaiting(long id) {
    return whole(id, prefetcher::readWithoutWaiting);
  }

  private static @Nullable Row whole(long id, LongFunction<@Nullable StoredRow> source) {
    StoredRow row = source.apply(id);
    if (row == null || !row.isPatch()) {
      return row == null ? null : Row.of(row.bytes());
    }
    StoredRow base = source.apply(Patch.baseOf(row.bytes()));
    return base == null ? null : Patch.apply(row.bytes(), base.bytes());
  }

  private @Nullable StoredRow readStored(long id) {
    for (RowFile.Part part; (part = parts.get(NewRows.serialOf(id))) != null; ) {
      try {
        return part.read(id);
      } catch (ClosedChannelException _) {
        // A file is closed only after it has left the map, so the next try finds its successor.
      } catch (IOException e) {
        throw fault(e);
      }
    }
    if (closing) {
      throw new LocalFault("the store is closed");
    }
    return unfiled.read(id);
  }

  /** Reads ahead in one update's rows. It may find nothing, even if the rows exist. */
  void readRun(long first, long last, RowSink<Row> sink) {
    RowFile.Part part = parts.get(NewRows.serialOf(first));
    Mender mender = new Mender(sink);
    try {
      if (part != null) {
        part.readRun(first, last, mender);
      }
    } catch (ClosedChannelException _) {
      // The file was being rewritten.
    } catch (IOException e) {
      throw fault(e);
    }
    mender.fetchBases();
  }

  void prefetch(long[] ids, RowSink<Row> sink) {
    Mender mender = new Mender(sink);
    prefetcher.fetch(ids, mender);
    mender.fetchBases();
  }

  /** Passes whole rows on, and keeps patches until their bases have been fetched together. */
  private final class Mender implements RowSink<StoredRow> {
    private record Waiting(long id, byte[] patch) {}

    private final RowSink<Row> sink;
    private final Map<Long, Waiting> byBase = new HashMap<>();

    Mender(RowSink<Row> sink) {
      this.sink = sink;
    }

    @Override
    public void accept(long id, StoredRow row) {
      if (row.isPatch()) {
        byBase.put(Patch.baseOf(row.bytes()), new Waiting(id, row.bytes()));
      } else {
        sink.accept(id, Row.of(row.bytes()));
      }
    }

    void fetchBases() {
      prefetcher.fetch(
          byBase.keySet().stream().mapToLong(Long::longValue).toArray(),
          (id, base) -> {
            Waiting waiting = requireNonNull(byBase.get(id));
            sink.accept(waiting.id, Patch.apply(waiting.patch, base.bytes()));
          });
    }
  }

  private Prefetcher.@Nullable Extent extent(long id) {
    RowFile.Part part = parts.get(NewRows.serialOf(id));
    return part == null ? null : part.extent(id);
  }

  /**
   * Durably writes the rows' file, if they get one. They exist once a batch has been given this.
   */
  Consumer<Batch> prepare(NewRows added) {
    if (added.bytes() < fileBytes) {
      return batch -> unfiled.put(batch, added);
    }
    try {
      RowFile file = RowFile.write(folder, added, direct);
      return batch -> {
        name(batch, file);
        admit(file);
      };
    } catch (IOException e) {
      throw fault(e);
    }
  }

  void put(Batch batch, NewRows added) {
    prepare(added).accept(batch);
  }

  private void admit(RowFile file) {
    file.parts.forEach(part -> parts.put(part.serial, part));
    files.add(file);
  }

  /** No row is ever deleted twice, so a note can take its key from one of its ids. */
  void delete(Batch batch, long[] ids) {
    LongStream.Builder inFiles = LongStream.builder();
    for (long id : ids) {
      if (parts.containsKey(NewRows.serialOf(id))) {
        inFiles.add(id);
      } else {
        unfiled.delete(batch, id);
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
    List<RowFile> emptied = new ArrayList<>();
    database.writeDurably(batch -> {
      unfiled.deleteSerials(batch, from, until);
      for (RowFile file : files) {
        List<RowFile.Part> going =
            file.parts.stream().filter(part -> part.serial >= from && part.serial < until).toList();
        if (going.size() == file.parts.size()) {
          emptied.add(file);
          batch.delete(RECORDS, keyOf(file));
        } else if (!going.isEmpty()) {
          going.forEach(RowFile.Part::markAllDead);
          name(batch, file);
        }
      }
      others.accept(batch);
    });
    emptied.forEach(this::discard);
  }

  /** A sweep writes an entry for each file that it touches, so it waits for a few blocks' notes. */
  void sweepIfDue() {
    sweeper.check();
    boolean isDue =
        unswept.get() >= Math.max(fileBytes / 16, rowsInFiles / ROWS_PER_NOTE)
            || files.size() > MAX_FILES;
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
    List<RowFile> all = List.copyOf(files);
    rowsInFiles = all.stream().mapToLong(RowFile::rows).sum();
    for (List<RowFile> group : SweepPlan.groups(all, MAX_FILES / 2, fileBytes)) {
      if (!closing) {
        io(() -> merge(group));
      }
    }
    keepAtMost(MAX_FILES);
  }

  synchronized void keepAtMost(int count) {
    while (files.size() > count && !closing) {
      RowFile smallest = Collections.min(files, Comparator.comparingLong(RowFile::liveBytes));
      if (!isNamed(smallest)) {
        return;
      }
      io(() -> rewrite(List.of(smallest), _ -> false));
    }
  }

  /** Until the batch that made a file is written, that batch would name it again after it went. */
  private boolean isNamed(RowFile file) {
    return database.get(RECORDS, keyOf(file)) != null;
  }

  private void markDead() {
    List<KeyValue> notes = garbage();
    database.write(batch -> {
      Set<RowFile> touched = new HashSet<>();
      for (KeyValue note : notes) {
        for (long id : DatabaseKeys.unpack(note.value())) {
          RowFile.Part part = parts.get(NewRows.serialOf(id));
          if (part == null) {
            unfiled.delete(batch, id);
          } else {
            part.markDead(id);
            touched.add(part.file());
          }
        }
        batch.delete(RECORDS, note.key());
      }
      touched.forEach(file -> name(batch, file));
    });
  }

  private void merge(List<RowFile> group) throws IOException {
    boolean fillsAFile = group.stream().mapToLong(RowFile::liveBytes).sum() > fileBytes / 4;
    rewrite(group, part -> fillsAFile && part.liveRows() >= MIN_ROWS_IN_PART);
  }

  /**
   * Moves the live rows of these files into one, or else into the database. The durable write also
   * covers whatever gave up the dead rows, so no crash wants them back.
   */
  private void rewrite(List<RowFile> group, Predicate<RowFile.Part> staysInAFile)
      throws IOException {
    List<RowFile.Part> filed = new ArrayList<>();
    List<RowFile.Part> rest = new ArrayList<>();
    for (RowFile file : group) {
      file.parts.forEach(part -> (staysInAFile.test(part) ? filed : rest).add(part));
    }
    List<RowFile> made =
        filed.isEmpty() ? List.of() : List.of(RowFile.merge(folder, filed, direct));
    database.writeDurably(batch -> {
      RowFile.RowVisitor move =
          (id, stored) -> unfiled.put(batch, id, requireNonNull(StoredRow.read(id, stored)));
      rest.forEach(part -> io(() -> part.forEachLive(move)));
      group.forEach(file -> batch.delete(RECORDS, keyOf(file)));
      made.forEach(file -> name(batch, file));
    });
    made.forEach(this::admit);
    group.forEach(this::discard);
  }

  private void discard(RowFile file) {
    file.parts.forEach(part -> parts.remove(part.serial, part));
    files.remove(file);
    prefetcher.awaitSubmitted();
    io(file::delete);
  }

  private static void name(Batch batch, RowFile file) {
    batch.put(RECORDS, keyOf(file), file.entry.encode());
  }

  private static byte[] keyOf(RowFile file) {
    return DatabaseKeys.of(FILE, file.entry.serial());
  }

  private List<KeyValue> garbage() {
    return database.scan(DatabaseKeys.of(GARBAGE), DatabaseKeys.after(GARBAGE));
  }

  /** Reads every row that a sweep may have to move. */
  synchronized void verify() {
    parts.values().forEach(part -> io(() -> part.forEachLive((_, _) -> {})));
  }

  /** The ids of the rows in files that are not marked dead. */
  public synchronized Set<Long> liveInFiles() {
    Set<Long> ids = new HashSet<>();
    parts.values().forEach(part -> io(() -> part.forEachLive((id, _) -> ids.add(id))));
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
    String message = "the rows in " + folder + " failed: " + cause;
    return cause instanceof DamagedFile
        ? new Damage(message, cause)
        : new LocalFault(message, cause);
  }

  @Override
  public void close() {
    closing = true;
    sweeper.close();
    List<RowFile> open = List.copyOf(files);
    parts.clear();
    files.clear();
    prefetcher.close();
    open.forEach(file -> io(file::close));
  }
}
