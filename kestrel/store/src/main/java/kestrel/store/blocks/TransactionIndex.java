package kestrel.store.blocks;

import static kestrel.store.disk.RocksDatabase.Table.RECORDS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.store.api.TransactionSearch;
import kestrel.store.api.TransactionSearch.Place;
import kestrel.store.disk.DatabaseKeys;
import kestrel.store.disk.RocksDatabase;
import kestrel.trie.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * Where the transactions of the recent finalized blocks are, by a hash of each or of its name. A
 * key begins with its block's span, so a search reads one key in each span, and an old span goes
 * without its bodies being read. An archive's whole index lets nothing go, and so is one span.
 */
final class TransactionIndex {
  private static final int SPAN_BLOCKS = 1024;

  /** A search waits for an index that is no further behind F than this. */
  private static final int MAX_AWAITED_BLOCKS = 16;

  private static final int MAX_BLOCKS_AT_ONCE = 32;
  private static final int ENOUGH_ENTRIES = 30_000;

  /**
   * Finality may have to wait for one write. An entry counts only once its block is in the range.
   */
  private static final int ENTRIES_PER_WRITE = 512;

  /** Nobody can make two transactions agree in this much of their hashes. */
  private static final int HASH_PREFIX_BYTES = 20;

  /** The first bytes of one index's keys in the database. */
  record Letters(char first, char last, char place, boolean isWhole) {
    static final Letters BY_HASH = new Letters('I', 'i', 't', false);
    static final Letters BY_NONCE = new Letters('Q', 'R', 'r', false);
    static final Letters ALL_BY_HASH = new Letters('1', '2', '3', true);
    static final Letters ALL_BY_NONCE = new Letters('7', '8', '9', true);

    /** Earlier versions named transactions by a later program than ran them, and so wrongly. */
    static final List<Letters> RETIRED =
        List.of(new Letters('P', 'p', 'q', false), new Letters('4', '5', '6', true));
  }

  /** The blocks that are indexed: none, if the first is above the last. */
  private record Range(long first, long last) {}

  private final RocksDatabase database;
  private final BlockStore blocks;
  private final long keptBodies;

  private final IndexedBlocks source;
  private final Letters letters;
  private final Function<Block, List<@Nullable Hash>> hashesOf;
  private volatile Range indexed;

  TransactionIndex(
      RocksDatabase database,
      BlockStore blocks,
      long keptBodies,
      IndexedBlocks source,
      Letters letters,
      Function<Block, List<@Nullable Hash>> hashesOf) {
    this.source = source;
    this.letters = letters;
    this.hashesOf = hashesOf;
    this.database = database;
    this.blocks = blocks;
    this.keptBodies = keptBodies;
    this.indexed = new Range(database.number(letters.first, 1), database.number(letters.last, 0));
  }

  static boolean exists(RocksDatabase database, Letters letters) {
    return database.number(letters.last, 0) > 0;
  }

  /** For a node that has stopped being an archive. */
  static void delete(RocksDatabase database, Letters letters) {
    if (exists(database, letters)) {
      database.write(batch -> {
        batch.deleteRange(
            RECORDS, DatabaseKeys.of(letters.place), DatabaseKeys.after(letters.place));
        batch.putNumber(letters.first, 1);
        batch.putNumber(letters.last, 0);
      });
    }
  }

  /** Takes in some more finalized blocks, and says whether there were any. */
  boolean advance() {
    synchronized (source) {
      return advanceOnce();
    }
  }

  private boolean advanceOnce() {
    long finalized = blocks.finalized().number();
    // A whole index begins where a recent one does, and retreats from there.
    long kept = letters.isWhole && indexed.last > 0 ? 0 : finalized - blocks.blocksIn(keptBodies);
    long wanted = Math.max(kept, blocks.oldest());
    long number = Math.max(indexed.last + 1, wanted);
    if (number > finalized) {
      return false;
    }
    long first = Math.max(indexed.first, wanted);
    List<KeyValue> entries = entriesOf(source.read(number));
    long last = number;
    while (last < Math.min(finalized, number + MAX_BLOCKS_AT_ONCE - 1)
        && entries.size() < ENOUGH_ENTRIES) {
      entries.addAll(entriesOf(source.read(++last)));
    }
    take(entries, new Range(first, number - 1), new Range(first, last));
    return true;
  }

  /** Takes in the block below the first, and says whether there was one. */
  boolean retreat() {
    synchronized (source) {
      long number = indexed.first - 1;
      if (number < Math.max(1, blocks.oldest())) {
        return false;
      }
      take(entriesOf(source.read(number)), indexed, new Range(number, indexed.last));
      return true;
    }
  }

  private long spanOf(long number) {
    return letters.isWhole ? 0 : number / SPAN_BLOCKS;
  }

  private void take(List<KeyValue> entries, Range meanwhile, Range after) {
    // The database takes a key fastest just after its neighbour.
    entries.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    long oldSpan = spanOf(indexed.first);
    long first = after.first;
    indexed = meanwhile;
    int from = 0;
    for (; entries.size() - from > ENTRIES_PER_WRITE; from += ENTRIES_PER_WRITE) {
      List<KeyValue> some = entries.subList(from, from + ENTRIES_PER_WRITE);
      database.write(batch -> put(batch, some));
    }
    List<KeyValue> rest = entries.subList(from, entries.size());
    database.write(batch -> {
      if (oldSpan < spanOf(first)) {
        batch.deleteRange(
            RECORDS,
            DatabaseKeys.of(letters.place, oldSpan),
            DatabaseKeys.of(letters.place, spanOf(first)));
      }
      put(batch, rest);
      batch.putNumber(letters.first, first);
      batch.putNumber(letters.last, after.last);
    });
    indexed = after;
  }

  private static void put(RocksDatabase.Batch batch, List<KeyValue> entries) {
    entries.forEach(entry -> batch.put(RECORDS, entry.key(), entry.value()));
  }

  private List<KeyValue> entriesOf(Block block) {
    long number = block.header().number();
    List<@Nullable Hash> hashes = hashesOf.apply(block);
    List<KeyValue> entries = new ArrayList<>();
    for (int index = 0; index < hashes.size(); index++) {
      if (hashes.get(index) instanceof Hash each) {
        byte[] place = new ScaleWriter(8).u32(number).u32(index).toBytes();
        entries.add(new KeyValue(key(spanOf(number), each), place));
      }
    }
    return entries;
  }

  /** It catches up first, so that a client that has just heard of a block finds what is in it. */
  TransactionSearch find(Hash transaction) {
    long behind = blocks.finalized().number() - indexed.last;
    for (int i = 0; i < behind && behind <= MAX_AWAITED_BLOCKS; i++) {
      advance();
    }
    Range range = indexed;
    for (long span = spanOf(range.last); span >= spanOf(range.first); span--) {
      Place place =
          database.read(RECORDS, key(span, transaction), in -> new Place(in.u32(), (int) in.u32()));
      if (place != null && place.number() >= range.first && place.number() <= range.last) {
        return new TransactionSearch(range.first, range.last, place);
      }
    }
    // The oldest span may have gone during the search.
    return new TransactionSearch(indexed.first, range.last, null);
  }

  private byte[] key(long span, Hash transaction) {
    byte[] start = DatabaseKeys.of(letters.place, span);
    return ByteBuffer.allocate(start.length + HASH_PREFIX_BYTES)
        .put(start)
        .put(transaction.toBytes(), 0, HASH_PREFIX_BYTES)
        .array();
  }
}
