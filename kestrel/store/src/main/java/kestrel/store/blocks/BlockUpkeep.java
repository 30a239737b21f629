package kestrel.store.blocks;

import static kestrel.store.blocks.BlockStore.JUSTIFIED_SPAN;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import kestrel.crypto.Hash;
import kestrel.protocol.stake.StakeRules;
import kestrel.store.api.StoreOptions;
import kestrel.store.api.TransactionSearch;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.WriteBehind;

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
  }

  /** Bounds one write, when an archive stops being one. */
  private static final int MAX_FORGOTTEN_AT_ONCE = 128 * JUSTIFIED_SPAN;

  /** A search waits for an index that is no further behind F than this. */
  private static final int MAX_AWAITED_BLOCKS = 16;

  private final BlockStore blocks;
  private final TransactionIndex index;
  private final States states;
  private final long keptBodies;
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
      LongSupplier freeBytes) {
    this.blocks = blocks;
    this.index = new TransactionIndex(database, blocks, options.keptBodies());
    this.states = states;
    this.keptBodies = options.keptBodies();
    this.room = new HistoryRoom(options.historyBytes(), freeBytes);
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

  /** So a client that has just heard of a finalized block finds its transactions. */
  public TransactionSearch find(Hash transaction) {
    long behind = blocks.finalized().number() - index.last();
    for (int i = 0; i < behind && behind <= MAX_AWAITED_BLOCKS; i++) {
      index.advance();
    }
    return index.find(transaction);
  }

  private void work() {
    scheduled.set(false);
    boolean hasMore = true;
    while (hasMore && !closing) {
      hasMore = forgetSome();
      hasMore |= index.advance();
    }
  }

  /**
   * Whole spans go, so that each span left keeps its justification. Recovery finds states by their
   * blocks, so a block must outlive its state on disk.
   */
  private boolean forgetSome() {
    if (keptFrom(states.oldest()) <= blocks.forgottenBelow()) {
      return false;
    }
    long number = keptFrom(states.durableOldest());
    if (number <= blocks.forgottenBelow()) {
      return false;
    }
    // Or a search could begin to index a block just as it goes.
    synchronized (index) {
      blocks.forgetBelow(Math.min(number, blocks.forgottenBelow() + MAX_FORGOTTEN_AT_ONCE));
    }
    states.stakeRules().ifPresent(blocks::forgetUnlockedSets);
    return true;
  }

  private long keptFrom(long oldestState) {
    long bytesEach = blocks.bytesPerBlock();
    long heldBytes = bytesEach * (blocks.finalized().number() - blocks.oldest());
    long kept = Math.max(keptBodies, room.bytes(heldBytes) / bytesEach);
    long wanted = Math.min(blocks.finalized().number() - kept, oldestNeeded.getAsLong());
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
