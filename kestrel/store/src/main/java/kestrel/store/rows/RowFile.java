package kestrel.store.rows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.disk.LinuxAio;
import kestrel.store.disk.PagedFile;
import org.jspecify.annotations.Nullable;

/**
 * One update's rows, or those of them that were left when it was last rewritten. The file never
 * changes. Its table is held in memory, so a row costs one read.
 *
 * <p>It holds each row as a {@link StoredRow}, and then, in the same form, the table: each row's
 * place in its update, and where each ends. Any thread may read; only one may mark rows as dead.
 */
final class RowFile {
  /** A rewrite reads this much at a time. */
  private static final int WINDOW_BYTES = 256 << 10;

  private static final int MAX_RUN_BYTES = 128 << 10;

  /**
   * What the database says of a file. A file of which it says nothing is rubbish from a crash.
   *
   * @param dead the rows that no state needs any more, by their order in the file
   */
  record Entry(long serial, long generation, int tableStart, int tableLength, BitSet dead) {
    static Entry read(ScaleReader in) {
      return new Entry(
          in.u64(), in.u32(), (int) in.u32(), (int) in.u32(), BitSet.valueOf(in.bytes()));
    }

    byte[] encode() {
      ScaleWriter out =
          new ScaleWriter().u64(serial).u32(generation).u32(tableStart).u32(tableLength);
      return out.bytes(dead.toByteArray()).toBytes();
    }

    String fileName() {
      return RowFile.fileName(serial, generation);
    }
  }

  interface RowVisitor {
    /** The buffer holds the row as it is stored, and only until this returns. */
    void visit(long id, ByteBuffer stored) throws IOException;
  }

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
      byte[] bytes = read(entry.serial, entry.tableStart, entry.tableLength);
      var table = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
      places = new int[table.remaining() / 2];
      ends = new int[places.length];
      table.get(places).get(ends);
    } catch (IOException e) {
      file.close();
      throw e;
    }
    deadBytes = entry.dead.stream().map(this::length).sum();
  }

  /** Durably writes an update's rows. */
  static RowFile write(Path folder, NewRows added, boolean direct) throws IOException {
    try (Builder builder = new Builder(folder, added.serial(), 0, direct)) {
      for (int place = 0; place < added.rows().size(); place++) {
        builder.add(NewRows.id(added.serial(), place), added.rows().get(place));
      }
      return new RowFile(folder, builder.finish(), direct);
    }
  }

  /** Durably writes the next generation: the same rows under the same ids, but for the dead. */
  RowFile rewrite(Path folder, boolean direct) throws IOException {
    try (Builder builder = new Builder(folder, entry.serial, entry.generation + 1, direct)) {
      forEachLive(builder::addStored);
      return new RowFile(folder, builder.finish(), direct);
    }
  }

  byte @Nullable [] read(long id) throws IOException {
    int order = orderOf(id);
    return order < 0 ? null : read(id, start(order), length(order));
  }

  /** As many of these rows as fit one read, leaving out any that are damaged. */
  void readRun(long first, long last, Prefetcher.RowSink sink) throws IOException {
    int from = orderOf(first);
    int to = orderOf(last);
    if (from < 0 || to < from) {
      return;
    }
    int until = endOfWindow(from, Math.min(ends[to] - start(from), MAX_RUN_BYTES));
    file.read(
        start(from),
        ends[until - 1] - start(from),
        window -> {
          for (int order = from; order < until; order++) {
            long each = NewRows.id(entry.serial, places[order]);
            byte[] row =
                StoredRow.read(each, window.slice(start(order) - start(from), length(order)));
            if (row != null) {
              sink.accept(each, row);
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
    if (order >= 0 && !entry.dead.get(order)) {
      entry.dead.set(order);
      deadBytes += length(order);
    }
  }

  int bytes() {
    return entry.tableStart;
  }

  int deadBytes() {
    return deadBytes;
  }

  double deadShare() {
    return (double) deadBytes / bytes();
  }

  void forEachLive(RowVisitor visitor) throws IOException {
    for (int from = entry.dead.nextClearBit(0); from < ends.length; ) {
      int until = endOfWindow(from, WINDOW_BYTES);
      visitLive(from, until, visitor);
      from = entry.dead.nextClearBit(until);
    }
  }

  private int endOfWindow(int from, int bytes) {
    int until = from + 1;
    while (until < ends.length && ends[until] - start(from) <= bytes) {
      until++;
    }
    return until;
  }

  private void visitLive(int from, int until, RowVisitor visitor) throws IOException {
    file.read(
        start(from),
        ends[until - 1] - start(from),
        window -> {
          for (int order = from; order < until; order = entry.dead.nextClearBit(order + 1)) {
            long id = NewRows.id(entry.serial, places[order]);
            ByteBuffer stored = window.slice(start(order) - start(from), length(order));
            if (!StoredRow.isIntact(id, stored)) {
              throw damaged(start(order));
            }
            visitor.visit(id, stored);
          }
          return this;
        });
  }

  void close() throws IOException {
    file.close();
  }

  void delete() throws IOException {
    file.close();
    Files.delete(path);
  }

  private byte[] read(long id, int start, int length) throws IOException {
    return file.read(
        start,
        length,
        stored -> {
          byte[] row = StoredRow.read(id, stored);
          if (row == null) {
            throw damaged(start);
          }
          return row;
        });
  }

  private int orderOf(long id) {
    int place = NewRows.placeOf(id);
    boolean unmoved = place < places.length && places[place] == place;
    return unmoved ? place : Arrays.binarySearch(places, place);
  }

  private int start(int order) {
    return order == 0 ? 0 : ends[order - 1];
  }

  private int length(int order) {
    return ends[order] - start(order);
  }

  private IOException damaged(int position) {
    return new IOException("%s is damaged at byte %d".formatted(path, position));
  }

  private static String fileName(long serial, long generation) {
    return serial + "-" + generation + ".rows";
  }

  private static final class Builder implements AutoCloseable {
    private final long serial;
    private final long generation;
    private final PagedFile.Output out;
    private final IntStream.Builder places = IntStream.builder();
    private final IntStream.Builder ends = IntStream.builder();
    private ByteBuffer scratch = ByteBuffer.allocate(0);

    Builder(Path folder, long serial, long generation, boolean direct) throws IOException {
      this.serial = serial;
      this.generation = generation;
      this.out = new PagedFile.Output(folder.resolve(fileName(serial, generation)), direct);
    }

    void add(long id, byte[] row) throws IOException {
      addStored(id, stored(id, row));
    }

    void addStored(long id, ByteBuffer stored) throws IOException {
      out.write(stored);
      places.add(NewRows.placeOf(id));
      ends.add(Math.toIntExact(out.length()));
    }

    Entry finish() throws IOException {
      int[] numbers = IntStream.concat(places.build(), ends.build()).toArray();
      ByteBuffer table = ByteBuffer.allocate(numbers.length * Integer.BYTES);
      table.order(ByteOrder.LITTLE_ENDIAN).asIntBuffer().put(numbers);
      ByteBuffer stored = stored(serial, table.array());
      int start = Math.toIntExact(out.length());
      Entry entry = new Entry(serial, generation, start, stored.remaining(), new BitSet());
      out.write(stored);
      out.finish();
      return entry;
    }

    private ByteBuffer stored(long id, byte[] row) {
      if (scratch.capacity() < StoredRow.maxLength(row)) {
        scratch = ByteBuffer.allocate(2 * StoredRow.maxLength(row)).order(ByteOrder.LITTLE_ENDIAN);
      }
      StoredRow.write(id, row, scratch.clear());
      return scratch.flip();
    }

    @Override
    public void close() throws IOException {
      out.close();
    }
  }
}
