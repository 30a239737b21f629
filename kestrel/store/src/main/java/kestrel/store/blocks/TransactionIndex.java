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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the transactions of the finalized blocks are, by a hash of each or of its name. A key
 * begins with its block's span, so a search reads one key in each span, and an old span goes
 * without its bodies being read. An archive's whole index lets nothing go, and so is one span.
 */
final class TransactionIndex {
  private static final Logger log = LoggerFactory.getLogger(TransactionIndex.class);
  private static final char SPANS = 'T';

  /** Where format 7 had the list. Release 0.2.0 may have run there since, and knows no list. */
  private static final char UNCHECKED_SPANS = 'S';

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
  private record Range(long first, long last, IndexSpans spans) {}

  /**
   * @param keptBodies the index begins this far below F
   * @param lastsAsBodies whether it then keeps each block for as long as its body, and not only so
   *     many
   * @param spanBytes a span ends at about this size
   */
  record Reach(long keptBodies, boolean lastsAsBodies, long spanBytes) {}

  private final RocksDatabase database;
  private final BlockStore blocks;
  private final Reach reach;

  private final IndexedBlocks source;
  private final Letters letters;
  private final Function<Block, List<@Nullable Hash>> hashesOf;
  private volatile Range indexed;
  private boolean hasStoredSpans;

  /** Whether every kept block is to be indexed anew, and not only the recent ones. */
  private boolean isRedone;

  TransactionIndex(
      RocksDatabase database,
      BlockStore blocks,
      Reach reach,
      IndexedBlocks source,
      Letters letters,
      Function<Block, List<@Nullable Hash>> hashesOf) {
    this.source = source;
    this.letters = letters;
    this.hashesOf = hashesOf;
    this.database = database;
    this.blocks = blocks;
    this.reach = reach;
    long first = database.number(letters.first, 1);
    long last = database.number(letters.last, 0);
    if (letters.isWhole) {
      indexed = new Range(first, last, IndexSpans.ONE);
    } else if (database.get(RECORDS, spansKey(SPANS)) instanceof byte[] stored) {
      indexed = new Range(first, last, IndexSpans.decode(stored));
    } else if (database.get(RECORDS, spansKey(UNCHECKED_SPANS)) instanceof byte[] stored) {
      indexed = new Range(first, last, IndexSpans.decode(stored));
      redoIfSpoiled();
    } else {
      indexed = new Range(first, last, IndexSpans.ofBlocks(first, last));
    }
  }

  private byte[] spansKey(char kind) {
    return DatabaseKeys.of(kind, letters.place);
  }

  /**
   * Release 0.2.0 files entries in spans that the list lacks, and deletes spans that hold blocks
   * which it keeps. The entries that are left are true, and stay.
   */
  private void redoIfSpoiled() {
    IndexSpans found = indexed.spans.withThose(this::hasEntries, indexed.last);
    if (!found.equals(indexed.spans) || lacksItsOldestEntry()) {
      log.warn("An earlier release has written to this folder, so its blocks are indexed again");
      indexed = new Range(1, 0, found);
      isRedone = true;
    }
  }

  private boolean hasEntries(long span) {
    return database.hasAny(
        DatabaseKeys.of(letters.place, span), DatabaseKeys.of(letters.place, span + 1));
  }

  /** Spans are deleted oldest first, so if any entry is missing, that one is. */
  private boolean lacksItsOldestEntry() {
    if (!indexed.spans.beganBefore(indexed.first)) {
      return false;
    }
    for (long number = Math.max(indexed.first, blocks.oldest()); number <= indexed.last; number++) {
      for (Hash key : hashesOf.apply(source.read(number))) {
        if (key != null) {
          return search(indexed, key, 0).place() == null;
        }
      }
    }
    return false;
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
    long kept = reach.lastsAsBodies && (indexed.last > 0 || isRedone) ? 0 : recentFrom();
    long wanted = Math.max(kept, blocks.oldest());
    long number = Math.max(indexed.last + 1, wanted);
    if (number > finalized) {
      return false;
    }
    long first = Math.max(indexed.first, wanted);
    IndexSpans spans = spansFor(number).from(first);
    List<KeyValue> entries = entriesOf(source.read(number), spans);
    long last = number;
    while (last < Math.min(finalized, number + MAX_BLOCKS_AT_ONCE - 1)
        && entries.size() < ENOUGH_ENTRIES) {
      entries.addAll(entriesOf(source.read(++last), spans));
    }
    take(entries, new Range(first, number - 1, spans), new Range(first, last, spans));
    return true;
  }

  /** The first of the blocks that every node keeps. */
  long recentFrom() {
    return blocks.finalized().number() - blocks.blocksIn(reach.keptBodies);
  }

  private IndexSpans spansFor(long number) {
    IndexSpans spans = indexed.spans;
    boolean isFull =
        !letters.isWhole
            && spans.canBeginAt(number)
            && bytesFrom(spans.newest()) >= reach.spanBytes;
    return isFull ? spans.beginningAt(number) : spans;
  }

  private long bytesFrom(long span) {
    return database.bytesIn(
        RECORDS, DatabaseKeys.of(letters.place, span), DatabaseKeys.after(letters.place));
  }

  /** About how much disk a block's entries take, on average. */
  long bytesPerBlock() {
    Range range = indexed;
    return bytesFrom(range.spans.oldest()) / Math.max(1, range.last + 1 - range.first);
  }

  /** Takes in the block below the first, and says whether there was one. */
  boolean retreat() {
    synchronized (source) {
      long number = indexed.first - 1;
      if (number < Math.max(1, blocks.oldest())) {
        return false;
      }
      Range after = new Range(number, indexed.last, indexed.spans);
      take(entriesOf(source.read(number), after.spans), indexed, after);
      return true;
    }
  }

  private void take(List<KeyValue> entries, Range meanwhile, Range after) {
    // The database takes a key fastest just after its neighbour.
    entries.sort((a, b) -> Arrays.compareUnsigned(a.key(), b.key()));
    IndexSpans before = indexed.spans;
    indexed = meanwhile;
    int from = 0;
    for (; entries.size() - from > ENTRIES_PER_WRITE; from += ENTRIES_PER_WRITE) {
      List<KeyValue> some = entries.subList(from, from + ENTRIES_PER_WRITE);
      database.write(batch -> put(batch, some));
    }
    List<KeyValue> rest = entries.subList(from, entries.size());
    database.write(batch -> {
      if (before.oldest() < after.spans.oldest()) {
        batch.deleteRange(
            RECORDS,
            DatabaseKeys.of(letters.place, before.oldest()),
            DatabaseKeys.of(letters.place, after.spans.oldest()));
      }
      if (!letters.isWhole && !(hasStoredSpans && before.equals(after.spans))) {
        batch.put(RECORDS, spansKey(SPANS), after.spans.encode());
        batch.delete(RECORDS, spansKey(UNCHECKED_SPANS));
      }
      put(batch, rest);
      batch.putNumber(letters.first, after.first);
      batch.putNumber(letters.last, after.last);
    });
    hasStoredSpans = true;
    indexed = after;
  }

  private static void put(RocksDatabase.Batch batch, List<KeyValue> entries) {
    entries.forEach(entry -> batch.put(RECORDS, entry.key(), entry.value()));
  }

  private List<KeyValue> entriesOf(Block block, IndexSpans spans) {
    long number = block.header().number();
    List<@Nullable Hash> hashes = hashesOf.apply(block);
    List<KeyValue> entries = new ArrayList<>();
    for (int index = 0; index < hashes.size(); index++) {
      if (hashes.get(index) instanceof Hash each) {
        byte[] place = new ScaleWriter(8).u32(number).u32(index).toBytes();
        entries.add(new KeyValue(key(spans.newest(), each), place));
      }
    }
    return entries;
  }

  /**
   * Searches the blocks from this number on. It catches up first, so that a client that has just
   * heard of a block finds what is in it.
   */
  TransactionSearch find(Hash transaction, long from) {
    long behind = blocks.finalized().number() - indexed.last;
    for (int i = 0; i < behind && behind <= MAX_AWAITED_BLOCKS; i++) {
      advance();
    }
    return search(indexed, transaction, from);
  }

  private TransactionSearch search(Range range, Hash transaction, long from) {
    // A block goes before the index hears of it.
    long first = Math.max(Math.max(from, range.first), blocks.oldest());
    for (long span : range.spans.from(first).steps().reversed()) {
      Place place =
          database.read(RECORDS, key(span, transaction), in -> new Place(in.u32(), (int) in.u32()));
      if (place != null && place.number() >= first && place.number() <= range.last) {
        return new TransactionSearch(first, range.last, place);
      }
    }
    // The oldest span may have gone during the search.
    return new TransactionSearch(Math.max(first, indexed.first), range.last, null);
  }

  private byte[] key(long span, Hash transaction) {
    byte[] start = DatabaseKeys.of(letters.place, span);
    return ByteBuffer.allocate(start.length + HASH_PREFIX_BYTES)
        .put(start)
        .put(transaction.toBytes(), 0, HASH_PREFIX_BYTES)
        .array();
  }
}
