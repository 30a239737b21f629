package kestrel.store.state;

import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kestrel.protocol.block.BlockId;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Batch;
import kestrel.store.rows.NewRows;
import kestrel.store.rows.RowStore;

/** What the state database says of each block: its top row, and the rows to delete some day. */
public final class LayerRecords {
  private static final char TOP_ROW = 't';

  /** The serial number and count of a block's rows, until finality has judged the block. */
  private static final char UNSETTLED = 'u';

  private static final char REPLACED = 'x';

  private final RocksDatabase database;
  private final RowStore rows;

  LayerRecords(RocksDatabase database, RowStore rows) {
    this.database = database;
    this.rows = rows;
  }

  /** Writes a block's rows with their records, so that a crash leaves all or none. */
  void add(BlockId block, long topRow, NewRows added, Consumer<Batch> prepared) {
    long[] replaced = added.replaced().clone();
    Arrays.sort(replaced);
    database.write(batch -> {
      prepared.accept(batch);
      rows.putNextSerial(batch);
      putTopRow(batch, block, topRow);
      long[] extent = {added.serial(), added.rows().size()};
      batch.put(RECORDS, DatabaseKeys.of(UNSETTLED, block), DatabaseKeys.pack(extent));
      batch.put(RECORDS, DatabaseKeys.of(REPLACED, block), DatabaseKeys.pack(replaced));
    });
  }

  private void putTopRow(Batch batch, BlockId block, long topRow) {
    batch.put(RECORDS, DatabaseKeys.of(TOP_ROW, block), DatabaseKeys.number(topRow));
  }

  /** The block's top row, or -1 if it has no state. */
  long topRow(BlockId block) {
    byte[] bytes = database.get(RECORDS, DatabaseKeys.of(TOP_ROW, block));
    return bytes == null ? -1 : DatabaseKeys.numberOf(bytes);
  }

  /** In ascending order of number. */
  List<BlockId> unsettled() {
    return database.scan(DatabaseKeys.of(UNSETTLED), DatabaseKeys.after(UNSETTLED)).stream()
        .map(record -> DatabaseKeys.blockOf(record.key()))
        .toList();
  }

  /** The block is final. */
  void keep(BlockId block) {
    database.write(batch -> batch.delete(RECORDS, DatabaseKeys.of(UNSETTLED, block)));
  }

  /** The block can never be final, so the rows that it added go. */
  void discard(BlockId block) {
    long[] extent = longs(UNSETTLED, block);
    if (extent.length == 0) {
      return;
    }
    long[] ids =
        IntStream.range(0, (int) extent[1]).mapToLong(i -> NewRows.id(extent[0], i)).toArray();
    rows.uncache(ids);
    database.write(batch -> {
      rows.delete(batch, ids);
      for (char kind : new char[] {TOP_ROW, UNSETTLED, REPLACED}) {
        batch.delete(RECORDS, DatabaseKeys.of(kind, block));
      }
    });
  }

  /** Deletes a finalized block's state: the rows that its child replaced. */
  void prune(Batch batch, BlockId block, BlockId child) {
    rows.delete(batch, longs(REPLACED, child));
    batch.delete(RECORDS, DatabaseKeys.of(TOP_ROW, block));
    batch.delete(RECORDS, DatabaseKeys.of(REPLACED, child));
  }

  /** Forgets every block but one that has no parent here. */
  void restartAt(Batch batch, BlockId block, long topRow) {
    for (char kind : new char[] {TOP_ROW, UNSETTLED, REPLACED}) {
      batch.deleteRange(RECORDS, DatabaseKeys.of(kind), DatabaseKeys.after(kind));
    }
    putTopRow(batch, block, topRow);
  }

  private long[] longs(char kind, BlockId block) {
    byte[] bytes = database.get(RECORDS, DatabaseKeys.of(kind, block));
    return bytes == null ? new long[0] : DatabaseKeys.unpack(bytes);
  }
}
