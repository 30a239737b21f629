package kestrel.store;

import static kestrel.store.Database.Table.RECORDS;

import kestrel.codec.Reader;
import kestrel.codec.Writer;
import kestrel.crypto.Hash;
import kestrel.store.Database.Batch;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of a state that is being loaded.
 *
 * @param firstSerial the load's rows have the serial numbers from here on, far above any block's
 * @param replaced rows that later parts of the load replaced, and that are still to be deleted
 * @param adopted the block whose state this is about to become, or zero
 */
record Load(
    long firstSerial,
    long nextSerial,
    long topRow,
    Hash root,
    long[] replaced,
    byte[] progress,
    Hash adopted) {
  private static final byte[] KEY = Keys.of('l');

  static @Nullable Load read(Database database) {
    return database.read(RECORDS, KEY, Load::read);
  }

  private static Load read(Reader in) {
    return new Load(
        in.u64(),
        in.u64(),
        in.u64(),
        in.hash(),
        LayerRecords.unpack(in.bytes()),
        in.bytes(),
        in.hash());
  }

  void write(Batch batch) {
    Writer out = new Writer().u64(firstSerial).u64(nextSerial).u64(topRow).hash(root);
    out.bytes(LayerRecords.pack(replaced)).bytes(progress).hash(adopted);
    batch.put(RECORDS, KEY, out.toBytes());
  }

  static void erase(Batch batch) {
    batch.delete(RECORDS, KEY);
  }

  Load withNoneReplaced() {
    return new Load(firstSerial, nextSerial, topRow, root, new long[0], progress, adopted);
  }

  Load adoptedBy(Hash block) {
    return new Load(firstSerial, nextSerial, topRow, root, replaced, progress, block);
  }
}
