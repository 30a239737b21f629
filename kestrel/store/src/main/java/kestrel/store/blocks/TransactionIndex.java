package kestrel.store.blocks;

import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import java.nio.ByteBuffer;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.TransactionSearch;
import kestrel.store.api.TransactionSearch.Place;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;

/**
 * Where the transactions of the recent finalized blocks are. A key begins with its block's span, so
 * a search reads one key in each span, and an old span goes without its bodies being read.
 */
final class TransactionIndex {
  private static final int SPAN_BLOCKS = 1024;

  /** Nobody can make two transactions agree in this much of their hashes. */
  private static final int HASH_PREFIX_BYTES = 20;

  private static final char FIRST = 'I';
  private static final char LAST = 'i';
  private static final char PLACE = 't';

  /** The blocks that are indexed: none, if the first is above the last. */
  private record Range(long first, long last) {}

  private final RocksDatabase database;
  private final BlockStore blocks;
  private final long keptBodies;
  private volatile Range indexed;

  TransactionIndex(RocksDatabase database, BlockStore blocks, long keptBodies) {
    this.database = database;
    this.blocks = blocks;
    this.keptBodies = keptBodies;
    this.indexed = new Range(database.number(FIRST, 1), database.number(LAST, 0));
  }

  long last() {
    return indexed.last;
  }

  /** Takes in one more finalized block, and says whether there was one. */
  synchronized boolean advance() {
    long finalized = blocks.finalized().number();
    long wanted = Math.max(finalized - keptBodies, blocks.oldest());
    long number = Math.max(indexed.last + 1, wanted);
    if (number > finalized) {
      return false;
    }
    Hash hash = blocks.finalizedHash(number);
    Block block = hash == null ? null : blocks.block(hash);
    if (block == null) {
      throw database.corrupt("finalized block " + number + " is missing");
    }
    long oldSpan = indexed.first / SPAN_BLOCKS;
    long first = Math.max(indexed.first, wanted);
    indexed = new Range(first, number - 1);
    database.write(batch -> {
      if (oldSpan < first / SPAN_BLOCKS) {
        batch.deleteRange(
            RECORDS, DatabaseKeys.of(PLACE, oldSpan), DatabaseKeys.of(PLACE, first / SPAN_BLOCKS));
      }
      List<Transaction> transactions = block.body().transactions();
      for (int index = 0; index < transactions.size(); index++) {
        batch.put(
            RECORDS,
            key(number / SPAN_BLOCKS, transactions.get(index).hash()),
            new ScaleWriter(8).u32(number).u32(index).toBytes());
      }
      batch.putNumber(FIRST, first);
      batch.putNumber(LAST, number);
    });
    indexed = new Range(first, number);
    return true;
  }

  TransactionSearch find(Hash transaction) {
    Range range = indexed;
    for (long span = range.last / SPAN_BLOCKS; span >= range.first / SPAN_BLOCKS; span--) {
      Place place =
          database.read(RECORDS, key(span, transaction), in -> new Place(in.u32(), (int) in.u32()));
      if (place != null && place.number() >= range.first && place.number() <= range.last) {
        return new TransactionSearch(range.first, range.last, place);
      }
    }
    // The oldest span may have gone during the search.
    return new TransactionSearch(indexed.first, range.last, null);
  }

  private static byte[] key(long span, Hash transaction) {
    byte[] start = DatabaseKeys.of(PLACE, span);
    return ByteBuffer.allocate(start.length + HASH_PREFIX_BYTES)
        .put(start)
        .put(transaction.toBytes(), 0, HASH_PREFIX_BYTES)
        .array();
  }
}
