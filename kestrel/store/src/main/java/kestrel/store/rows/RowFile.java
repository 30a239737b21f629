package kestrel.store.rows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.files.DamagedFile;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.disk.LinuxAio;
import kestrel.store.disk.PagedFile;
import org.jspecify.annotations.Nullable;

/**
 * One update's rows, or those that were left of some updates when their files were merged. The file
 * never changes. Its table is held in memory, so a stored row costs one read.
 *
 * <p>It holds each row as a {@link StoredRow}, an update at a time, and then, in the same form, the
 * table: each row's place in its update, and where each ends. Any thread may read; only one may
 * mark rows as dead.
 */
final class RowFile {
  static final String SUFFIX = ".rows";

  /** A rewrite reads this much at a time. */
  private static final int WINDOW_BYTES = 256 << 10;

  private static final int MAX_RUN_BYTES = 128 << 10;

  /**
   * What the database says of a file. A file of which it says nothing is rubbish from a crash.
   *
   * @param serial of its first update
   * @param dead the rows that no state needs any more, by their order in the file
   * @param others the updates after the first
   */
  record Entry(
      long serial,
      long generation,
      int tableStart,
      int tableLength,
      BitSet dead,
      List<Start> others) {
    static Entry read(ScaleReader in) {
      Entry entry =
          new Entry(
              in.u64(),
              in.u32(),
              (int) in.u32(),
              (int) in.u32(),
              BitSet.valueOf(in.bytes()),
              new ArrayList<>());
      while (in.remaining() > 0) {
        entry.others.add(new Start(in.u64(), (int) in.u32()));
      }
      return entry;
    }

    byte[] encode() {
      ScaleWriter out =
          new ScaleWriter().u64(serial).u32(generation).u32(tableStart).u32(tableLength);
      out.bytes(dead.toByteArray());
      others.forEach(start -> out.u64(start.serial).u32(start.order));
      return out.toBytes();
    }

    String fileName() {
      return RowFile.fileName(serial, generation);
    }
  }

  /** Where in the file's order an update's rows begin. */
  record Start(long serial, int order) {}

  interface RowVisitor {
    /** The buffer holds the row as it is stored, and only until this returns. */
    void visit(long id, ByteBuffer stored) throws IOException;
  }

  /** The rows of one update. */
  final class Part {
    final long serial;
    private final int first;
    private final int until;

    private Part(long serial, int first, int until) {
      this.serial = serial;
      this.first = first;
      this.until = until;
    }

    RowFile file() {
      return RowFile.this;
    }

    @Nullable StoredRow read(long id) throws IOException {
      int order = orderOf(id);
      return order < 0 ? null : RowFile.this.read(id, start(order), length(order));
    }

    /** As many of these rows as fit one read, leaving out any that are damaged. */
    void readRun(long firstId, long lastId, RowSink<StoredRow> sink) throws IOException {
      int from = orderOf(firstId);
      int to = orderOf(lastId);
      if (from < 0 || to < from) {
        return;
      }
      int end = endOfWindow(from, Math.min(ends[to] - start(from), MAX_RUN_BYTES));
      file.read(
          start(from),
          ends[end - 1] - start(from),
          window -> {
            for (int order = from; order < end; order++) {
              long id = NewRows.id(serial, places[order]);
              ByteBuffer stored = window.slice(start(order) - start(from), length(order));
              if (StoredRow.read(id, stored) instanceof StoredRow row) {
                sink.accept(id, row);
              }
            }
            return this;
          });
    }

    Prefetcher.@Nullable Extent extent(long id) {
      int order = orderOf(id);
      int descriptor = file.descriptor();
      return order < 0 || descriptor == LinuxAio.NO_DESCRIPTOR
          ? null
          : new Prefetcher.Extent(descriptor, start(order), length(order));
    }

    void markDead(long id) {
      int order = orderOf(id);
      if (order >= 0) {
        markDeadAt(order);
      }
    }

    void markAllDead() {
      IntStream.range(first, until).forEach(RowFile.this::markDeadAt);
    }

    int liveRows() {
      return until - first - entry.dead.get(first, until).cardinality();
    }

    void forEachLive(RowVisitor visitor) throws IOException {
      for (int from = entry.dead.nextClearBit(first); from < until; ) {
        int end = endOfWindow(from, WINDOW_BYTES);
        visitLive(from, end, visitor);
        from = entry.dead.nextClearBit(end);
      }
    }

    private int endOfWindow(int from, int bytes) {
      int end = from + 1;
      while (end < until && ends[end] - start(from) <= bytes) {
        end++;
      }
      return end;
    }

    private void visitLive(int from, int end, RowVisitor visitor) throws IOException {
      file.read(
          start(from),
          ends[end - 1] - start(from),
          window -> {
            for (int order = from; order < end; order = entry.dead.nextClearBit(order + 1)) {
              long id = NewRows.id(serial, places[order]);
              ByteBuffer stored = window.slice(start(order) - start(from), length(order));
              if (!StoredRow.isIntact(id, stored)) {
                throw damaged(start(order));
              }
              visitor.visit(id, stored);
            }
            return this;
          });
    }

    private int orderOf(long id) {
      int place = NewRows.placeOf(id);
      boolean unmoved = first + place < until && places[first + place] == place;
      return unmoved ? first + place : Arrays.binarySearch(places, first, until, place);
    }
  }

  final List<Part> parts = new ArrayList<>();
  final Entry entry;
  private final Path path;
  private final PagedFile file;
  private final int[] places;
  private final int[] ends;
  private int deadBytes;

  RowFile(Path folder, Entry entry, boolean direct) throws IOException {
    this.entry = entry;
    this.path = folder.resolve(entry.fileName());
    this.file = new PagedFile(path, direct);
    try {
      byte[] bytes = read(entry.serial, entry.tableStart, entry.tableLength).bytes();
      var table = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
      places = new int[table.remaining() / 2];
      ends = new int[places.length];
      table.get(places).get(ends);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    deadBytes = entry.dead.stream().map(this::length).sum();
    Start start = new Start(entry.serial, 0);
    for (Start next : entry.others) {
      parts.add(new Part(start.serial, start.order, next.order));
      start = next;
    }
    parts.add(new Part(start.serial, start.order, places.length));
  }

  /** Durably writes an update's rows. */
  static RowFile write(Path folder, NewRows added, boolean direct) throws IOException {
    try (Builder builder = new Builder(folder, added.serial(), 0, direct)) {
      for (int place = 0; place < added.rows().size(); place++) {
        if (added.rows().get(place) instanceof Row row) {
          builder.add(NewRows.id(added.serial(), place), row);
        }
      }
      return new RowFile(folder, builder.finish(), direct);
    }
  }

  /**
   * Durably writes the same rows under the same ids, but for the dead. An update only ever moves to
   * a later generation, so no name is used twice.
   */
  static RowFile merge(Path folder, List<Part> parts, boolean direct) throws IOException {
    long generation =
        1 + parts.stream().mapToLong(part -> part.file().entry.generation).max().orElseThrow();
    try (Builder builder = new Builder(folder, parts.getFirst().serial, generation, direct)) {
      for (Part part : parts) {
        part.forEachLive(builder::addStored);
      }
      return new RowFile(folder, builder.finish(), direct);
    }
  }

  private void markDeadAt(int order) {
    if (!entry.dead.get(order)) {
      entry.dead.set(order);
      deadBytes += length(order);
    }
  }

  int rows() {
    return places.length;
  }

  int bytes() {
    return entry.tableStart;
  }

  int deadBytes() {
    return deadBytes;
  }

  int liveBytes() {
    return bytes() - deadBytes;
  }

  double deadShare() {
    return (double) deadBytes / Math.max(1, bytes());
  }

  void close() throws IOException {
    file.close();
  }

  void delete() throws IOException {
    file.close();
    Files.delete(path);
  }

  private StoredRow read(long id, int start, int length) throws IOException {
    return file.read(
        start,
        length,
        stored -> {
          StoredRow row = StoredRow.read(id, stored);
          if (row == null) {
            throw damaged(start);
          }
          return row;
        });
  }

  private int start(int order) {
    return order == 0 ? 0 : ends[order - 1];
  }

  private int length(int order) {
    return ends[order] - start(order);
  }

  private IOException damaged(int position) {
    return new DamagedFile("%s is damaged at byte %d".formatted(path, position));
  }

  private static String fileName(long serial, long generation) {
    return serial + "-" + generation + SUFFIX;
  }

  private static final class Builder implements AutoCloseable {
    private final long serial;
    private final long generation;
    private final PagedFile.Output out;
    private final IntStream.Builder places = IntStream.builder();
    private final IntStream.Builder ends = IntStream.builder();
    private final List<Start> others = new ArrayList<>();
    private int count;
    private ByteBuffer scratch = ByteBuffer.allocate(0);

    Builder(Path folder, long serial, long generation, boolean direct) throws IOException {
      this.serial = serial;
      this.generation = generation;
      this.out = new PagedFile.Output(folder.resolve(fileName(serial, generation)), direct);
    }

    void add(long id, Row row) throws IOException {
      addStored(id, stored(id, row));
    }

    void addStored(long id, ByteBuffer stored) throws IOException {
      if (NewRows.serialOf(id) != (others.isEmpty() ? serial : others.getLast().serial)) {
        others.add(new Start(NewRows.serialOf(id), count));
      }
      count++;
      out.write(stored);
      places.add(NewRows.placeOf(id));
      ends.add(Math.toIntExact(out.length()));
    }

    Entry finish() throws IOException {
      int[] numbers = IntStream.concat(places.build(), ends.build()).toArray();
      ByteBuffer table = ByteBuffer.allocate(numbers.length * Integer.BYTES);
      table.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(numbers);
      ByteBuffer stored = stored(serial, Row.of(table.array()));
      int start = Math.toIntExact(out.length());
      Entry entry = new Entry(serial, generation, start, stored.remaining(), new BitSet(), others);
      out.write(stored);
      out.finish();
      return entry;
    }

    private ByteBuffer stored(long id, Row row) {
      if (scratch.capacity() < StoredRow.maxLength(row)) {
        scratch = ByteBuffer.allocate(2 * StoredRow.maxLength(row)).order(ByteOrder.LITTLE_ENDIAN);
      }
      return StoredRow.write(id, row, scratch);
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }
}
