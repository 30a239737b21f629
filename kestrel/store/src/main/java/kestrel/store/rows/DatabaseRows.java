package kestrel.store.rows;

import static kestrel.store.disk.RocksDatabase.Table.BULK;

import java.util.Arrays;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Batch;
import org.jspecify.annotations.Nullable;

/** The rows that are in no file. A whole row's key is its id, and a patch's has one byte more. */
record DatabaseRows(RocksDatabase database) {
  @Nullable StoredRow read(long id) {
    if (database.get(BULK, key(id, false)) instanceof byte[] row) {
      return new StoredRow(row, false);
    }
    return database.get(BULK, key(id, true)) instanceof byte[] patch
        ? new StoredRow(patch, true)
        : null;
  }

  void put(Batch batch, NewRows added) {
    for (int place = 0; place < added.rows().size(); place++) {
      if (added.rows().get(place) instanceof Row row) {
        put(batch, NewRows.id(added.serial(), place), stored(row));
      }
    }
  }

  private static StoredRow stored(Row row) {
    if (!row.isPatched()) {
      return new StoredRow(row.toBytes(), false);
    }
    byte[] room = new byte[row.length()];
    return new StoredRow(Arrays.copyOf(room, Patch.write(row, room, 0)), true);
  }

  void put(Batch batch, long id, StoredRow row) {
    batch.put(BULK, key(id, row.isPatch()), row.bytes());
  }

  void delete(Batch batch, long id) {
    batch.delete(BULK, key(id, false));
    batch.delete(BULK, key(id, true));
  }

  void deleteSerials(Batch batch, long from, long until) {
    batch.deleteRange(BULK, key(NewRows.id(from, 0), false), key(NewRows.id(until, 0), false));
  }

  private static byte[] key(long id, boolean isPatch) {
    byte[] number = DatabaseKeys.number(id);
    return isPatch ? Arrays.copyOf(number, number.length + 1) : number;
  }
}
