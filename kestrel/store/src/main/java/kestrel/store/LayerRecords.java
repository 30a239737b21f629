package kestrel.store;

import static kestrel.store.Database.Table.RECORDS;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.codec.BlockId;
import kestrel.store.Database.Batch;

/** What the state database says of each block: its top row, and the rows to delete some day. */
final class LayerRecords {
  private static final char TOP_ROW = 't';

  /** The serial number and count of a block's rows, until finality has judged the block. */
  private static final char UNSETTLED = 'u';

  private static final char REPLACED = 'x';

  private final Database database;
  private final Rows rows;

  LayerRecords(Database database, Rows rows) {
    this.database = database;
    this.rows = rows;
  }

  /** Writes a block's rows with their records, so that a crash leaves all or none. */
  void add(BlockId block, long topRow, NewRows added) {
    long[] replaced = added.replaced().clone();
    Arrays.sort(replaced);
    database.write(batch -> {
      rows.put(batch, added);
      rows.putNextSerial(batch);
      putTopRow(batch, block, topRow);
      long[] extent = {added.serial(), added.rows().size()};
      batch.put(RECORDS, Keys.of(UNSETTLED, block), pack(extent));
      batch.put(RECORDS, Keys.of(REPLACED, block), pack(replaced));
    });
  }

  private void putTopRow(Batch batch, BlockId block, long topRow) {
    batch.put(RECORDS, Keys.of(TOP_ROW, block), Keys.number(topRow));
  }

  /** The block's top row, or -1 if it has no state. */
  long topRow(BlockId block) {
    byte[] bytes = database.get(RECORDS, Keys.of(TOP_ROW, block));
    return bytes == null ? -1 : Keys.numberOf(bytes);
  }

  /** In ascending order of number. */
  List<BlockId> unsettled() {
    return database.scan(Keys.of(UNSETTLED), Keys.after(UNSETTLED)).stream()
        .map(record -> Keys.blockOf(record.key()))
        .toList();
  }

  /** The block is final. The rows that it replaced are only history now, and leave the cache. */
  void keep(BlockId block) {
    rows.uncache(longs(REPLACED, block));
    database.write(batch -> batch.delete(RECORDS, Keys.of(UNSETTLED, block)));
  }

  /** The block can never be final, so the rows that it added go. */
  void discard(BlockId block) {
    long[] extent = longs(UNSETTLED, block);
    if (extent.length == 0) {
      return;
    }
    long[] ids =
        IntStream.range(0, (int) extent[1]).mapToLong(i -> NewRows.id(extent[0], i)).toArray();
    database.write(batch -> {
      rows.delete(batch, ids);
      for (char kind : new char[] {TOP_ROW, UNSETTLED, REPLACED}) {
        batch.delete(RECORDS, Keys.of(kind, block));
      }
    });
  }

  /** Deletes a finalized block's state: the rows that its child replaced. */
  void prune(Batch batch, BlockId block, BlockId child) {
    rows.delete(batch, longs(REPLACED, child));
    batch.delete(RECORDS, Keys.of(TOP_ROW, block));
    batch.delete(RECORDS, Keys.of(REPLACED, child));
  }

  /** Forgets every block but one that has no parent here. */
  void restartAt(Batch batch, BlockId block, long topRow) {
    for (char kind : new char[] {TOP_ROW, UNSETTLED, REPLACED}) {
      batch.deleteRange(RECORDS, Keys.of(kind), Keys.after(kind));
    }
    putTopRow(batch, block, topRow);
  }

  private long[] longs(char kind, BlockId block) {
    byte[] bytes = database.get(RECORDS, Keys.of(kind, block));
    return bytes == null ? new long[0] : unpack(bytes);
  }

  static byte[] pack(long[] longs) {
    ByteBuffer bytes = ByteBuffer.allocate(longs.length * Long.BYTES);
    bytes.asLongBuffer().put(longs);
    return bytes.array();
  }

  static long[] unpack(byte[] bytes) {
    long[] longs = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(longs);
    return longs;
  }
}
