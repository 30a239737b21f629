package kestrel.store.state;

import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import kestrel.crypto.Hash;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Batch;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of a state that is being loaded.
 *
 * @param firstSerial the load's rows have the serial numbers from here on, far above any block's
 * @param replaced rows that later parts of the load replaced, and that are still to be deleted
 * @param adopted the block whose state this is about to become, or zero
 */
public record LoadRecord(
    long firstSerial,
    long nextSerial,
    long topRow,
    Hash root,
    long[] replaced,
    byte[] progress,
    Hash adopted) {
  private static final byte[] KEY = DatabaseKeys.of('l');

  public static @Nullable LoadRecord read(RocksDatabase database) {
    return database.read(RECORDS, KEY, LoadRecord::read);
  }

  private static LoadRecord read(ScaleReader in) {
    return new LoadRecord(
        in.u64(),
        in.u64(),
        in.u64(),
        in.hash(),
        DatabaseKeys.unpack(in.bytes()),
        in.bytes(),
        in.hash());
  }

  public void write(Batch batch) {
    ScaleWriter out = new ScaleWriter().u64(firstSerial).u64(nextSerial).u64(topRow).hash(root);
    out.bytes(DatabaseKeys.pack(replaced)).bytes(progress).hash(adopted);
    batch.put(RECORDS, KEY, out.toBytes());
  }

  static void erase(Batch batch) {
    batch.delete(RECORDS, KEY);
  }

  public LoadRecord withNoneReplaced() {
    return new LoadRecord(firstSerial, nextSerial, topRow, root, new long[0], progress, adopted);
  }

  LoadRecord adoptedBy(Hash block) {
    return new LoadRecord(firstSerial, nextSerial, topRow, root, replaced, progress, block);
  }
}
