package kestrel.store.state;

import java.util.concurrent.atomic.AtomicBoolean;
import kestrel.crypto.Hash;
import kestrel.protocol.block.BlockId;
import kestrel.store.blocks.BlockStore;
import kestrel.store.disk.RocksDatabase;
import kestrel.store.disk.RocksDatabase.Batch;
import kestrel.store.disk.WriteBehind;
import kestrel.store.events.EventStore;

/** How far back finalized states go, and the thread that prunes them, one block at a time. */
final class StatePruner implements AutoCloseable {
  private static final char OLDEST = 'o';

  private final RocksDatabase database;
  private final LayerRecords records;
  private final BlockStore blocks;
  private final EventStore events;
  private final long historyBlocks;
  private final WriteBehind pruner = new WriteBehind("state-pruner", 1, 2);
  private final AtomicBoolean scheduled = new AtomicBoolean();

  /** Moves before any row goes, so a reader that misses a row can tell why. */
  private volatile long oldest;

  private volatile long pruneTo;
  private volatile boolean closing;

  StatePruner(
      RocksDatabase database,
      LayerRecords records,
      BlockStore blocks,
      EventStore events,
      long historyBlocks) {
    this.events = events;
    this.database = database;
    this.records = records;
    this.blocks = blocks;
    this.historyBlocks = historyBlocks;
    this.oldest = database.number(OLDEST, 0);
  }

  /** The number of the first finalized block that has state. */
  long oldest() {
    return oldest;
  }

  /** The same, by the database, which hears later. */
  long writtenOldest() {
    return database.number(OLDEST, 0);
  }

  /** Starts to prune what is too old, now that F is durably this block. */
  void advanceTo(long finalizedNumber) {
    pruner.check();
    long target = finalizedNumber - blocks.blocksIn(historyBlocks);
    if (target > oldest) {
      pruneTo = target;
      if (scheduled.compareAndSet(false, true)) {
        pruner.submit(this::prune);
      }
    }
  }

  private void prune() {
    scheduled.set(false);
    while (oldest < pruneTo && !closing) {
      BlockId block = finalized(oldest);
      BlockId child = finalized(block.number() + 1);
      if (!events.keep(child.number())) {
        return; // The next finalized block brings another try.
      }
      oldest = child.number();
      database.write(batch -> {
        records.prune(batch, block, child);
        batch.putNumber(OLDEST, child.number());
      });
    }
  }

  private BlockId finalized(long number) {
    Hash hash = blocks.finalizedHash(number);
    if (hash == null) {
      throw database.corrupt("finalized block " + number + " is missing");
    }
    return new BlockId(hash, number);
  }

  void awaitIdle() {
    pruner.awaitAll();
  }

  /** History begins again at this block. The pruner must be idle. */
  void restartAt(Batch batch, long number) {
    oldest = number;
    batch.putNumber(OLDEST, number);
  }

  @Override
  public void close() {
    closing = true;
    pruner.close();
  }
}
