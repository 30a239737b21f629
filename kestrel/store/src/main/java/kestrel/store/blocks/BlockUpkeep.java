package kestrel.store.blocks;

import static java.util.Objects.requireNonNull;
import static kestrel.store.blocks.BlockStore.JUSTIFIED_SPAN;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.stake.StakeRules;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.TransactionSearch;
import kestrel.store.blocks.TransactionIndex.Letters;
import kestrel.store.blocks.TransactionIndex.Reach;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.WriteBehind;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The thread that follows F: it indexes new blocks' transactions, and forgets old blocks. */
public final class BlockUpkeep implements AutoCloseable {
  /** What the states have to say, without this package knowing them. */
  public interface States {
    /** The first finalized block that has state. */
    long oldest();

    /** The first that could have state after a power cut. It costs a sync. */
    long durableOldest();

    /** X12, at F. */
    Optional<StakeRules> stakeRules();

    /** What the events of pruned states take, which are kept as long as their blocks. */
    long eventBytesPerBlock();

    void forgetEventsBelow(long number);
  }

  private static final Logger log = LoggerFactory.getLogger(BlockUpkeep.class);

  /** Bounds one write, when an archive stops being one. */
  private static final int MAX_FORGOTTEN_AT_ONCE = 128 * JUSTIFIED_SPAN;

  /** A search that finds nothing reads each span, and a span is forgotten only as a whole. */
  private static final long MAX_SPAN_BYTES = 128L << 20;

  private static final int LEAST_SPANS = 64;

  private final BlockStore blocks;
  private final RocksDatabase database;
  private final IndexedBlocks indexing;
  private final boolean isArchive;
  private final TransactionFinder index;
  private volatile @Nullable TransactionFinder nonces;
  private final States states;
  private final long keptBodies;
  private final long spanBytes;
  private final HistoryRoom room;
  private final WriteBehind thread = new WriteBehind("block-upkeep", 1, 2);
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private volatile LongSupplier oldestNeeded = () -> Long.MAX_VALUE;
  private volatile boolean closing;

  public BlockUpkeep(
      RocksDatabase database,
      BlockStore blocks,
      States states,
      StoreOptions options,
      FreeBytes freeBytes) {
    this.blocks = blocks;
    this.indexing = new IndexedBlocks(database, blocks);
    this.database = database;
    this.states = states;
    this.keptBodies = options.keptBodies();
    this.spanBytes = Math.min(MAX_SPAN_BYTES, options.historyBytes() / LEAST_SPANS);
    this.room = new HistoryRoom(options.historyBytes(), freeBytes, this::tell);
    this.isArchive = options.historyBlocks() == StoreOptions.ARCHIVE;
    this.index =
        finder(
            Letters.BY_HASH,
            Letters.ALL_BY_HASH,
            block ->
                block.body().transactions().stream()
                    .<@Nullable Hash>map(Transaction::hash)
                    .toList());
  }

  private TransactionFinder finder(
      Letters recent, Letters whole, Function<Block, List<@Nullable Hash>> keysOf) {
    if (!isArchive) {
      TransactionIndex.delete(database, whole);
    }
    Reach lasting = new Reach(keptBodies, true, spanBytes);
    Reach ofRecent = isArchive ? new Reach(keptBodies, false, 0) : lasting;
    return new TransactionFinder(
        new TransactionIndex(database, blocks, ofRecent, indexing, recent, keysOf),
        isArchive
            ? new TransactionIndex(database, blocks, lasting, indexing, whole, keysOf)
            : null);
  }

  public void indexThrough(Function<Hash, @Nullable Block> cache) {
    indexing.readThrough(cache);
  }

  public void spareFrom(LongSupplier number) {
    oldestNeeded = number;
  }

  /** Call when F has durably moved. */
  public void follow() {
    thread.check();
    if (scheduled.compareAndSet(false, true)) {
      thread.submit(this::work);
    }
  }

  /** Only the program can name a transaction, so this index waits for someone who runs it. */
  public void indexNoncesWith(Function<Block, List<@Nullable Hash>> keysOf) {
    Letters.RETIRED.forEach(letters -> TransactionIndex.delete(database, letters));
    nonces = finder(Letters.BY_NONCE, Letters.ALL_BY_NONCE, keysOf);
    follow();
  }

  public TransactionSearch find(Hash transaction) {
    return index.find(transaction);
  }

  public TransactionSearch findLately(Hash transaction) {
    return index.findLately(transaction);
  }

  public TransactionSearch findNonce(Hash key) {
    return requireNonNull(nonces).find(key);
  }

  public boolean willIndexBelow(long number) {
    return isArchive && number > Math.max(1, blocks.oldest());
  }

  private void work() {
    scheduled.set(false);
    boolean hasMore = true;
    while (hasMore && !closing) {
      hasMore = forgetSome();
      hasMore |= index.advance();
      hasMore |= nonces instanceof TransactionFinder byNonce && byNonce.advance();
    }
  }

  /**
   * Whole spans go, so that each span left keeps its justification. Recovery finds states by their
   * blocks, so a block must outlive its state on disk.
   */
  private boolean forgetSome() {
    if (isArchive || keptFrom(states.oldest()) <= blocks.forgottenBelow()) {
      return false;
    }
    long number = keptFrom(states.durableOldest());
    if (number <= blocks.forgottenBelow()) {
      return false;
    }
    // Or a search could begin to index a block just as it goes.
    synchronized (indexing) {
      blocks.forgetBelow(Math.min(number, blocks.forgottenBelow() + MAX_FORGOTTEN_AT_ONCE));
    }
    states.forgetEventsBelow(blocks.forgottenBelow());
    states.stakeRules().ifPresent(blocks::forgetUnlockedSets);
    return true;
  }

  /** It is news only until the first has gone. */
  private void tell(String ofForgetting) {
    log.atLevel(blocks.forgottenBelow() == 0 ? Level.WARN : Level.INFO).log(ofForgetting);
  }

  private long keptFrom(long oldestState) {
    // The two indexes are about as large as each other.
    long indexBytes = 2 * index.recent().bytesPerBlock();
    long bytesEach = blocks.bytesPerBlock() + states.eventBytesPerBlock() + indexBytes;
    long finalized = blocks.finalized().number();
    long held = finalized - blocks.oldest();
    long kept =
        room.blocks(finalized, blocks.blocksAnHour(), held, bytesEach, blocks.blocksIn(keptBodies));
    long wanted = Math.min(finalized - kept, oldestNeeded.getAsLong());
    long number = Math.clamp(wanted, 0, oldestState);
    return number - number % JUSTIFIED_SPAN;
  }

  /** Does all that is due, and waits for that. */
  public void awaitIdle() {
    thread.await(thread.submit(this::work));
  }

  @Override
  public void close() {
    closing = true;
    thread.close();
  }
}
