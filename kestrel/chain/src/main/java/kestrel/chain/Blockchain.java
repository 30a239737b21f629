package kestrel.chain;

import java.nio.file.Path;
import java.util.Optional;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.execution.BlockExecutor;
import kestrel.execution.ExecutionOptions;
import kestrel.execution.host.Substitutes;
import kestrel.protocol.block.Header;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Checkpoint;
import kestrel.store.Store;

/** The database and what executes blocks on it. */
public record Blockchain(
    Store store,
    BlockImporter importer,
    RecentBlockCache blocks,
    BlockTimes times,
    HighestFinalized highest)
    implements AutoCloseable {

  /** Takes over the store. {@code data} is the folder above it. */
  public static Blockchain of(Store store, Path data, int threads, Substitutes substitutes) {
    BlockImporter importer =
        new BlockImporter(
            store, new BlockExecutor(new ExecutionOptions(threads, true), substitutes));
    HighestFinalized highest = new HighestFinalized(data, store);
    highest.follow();
    RecentBlockCache blocks = new RecentBlockCache(store, importer);
    store.indexThrough(blocks::block);
    return new Blockchain(store, importer, blocks, new BlockTimes(), highest);
  }

  /** F, with the set that is current there. */
  public Checkpoint checkpoint() {
    return checkpointOf(store);
  }

  public static Checkpoint checkpointOf(Store store) {
    Header finalized = store.finalized();
    return new Checkpoint(finalized, store.blocks().setId(), store.authorsAfter(finalized.hash()));
  }

  /** What the state of this block asks of nodes (X12). */
  public Optional<StakeRules> stakeRules(Header at) {
    return StakeRules.of(store.state(at.hash()).get(StakeRules.KEY));
  }

  /**
   * S9 and F12, and never with less than this node has answered before, whatever its disk has lost.
   */
  public boolean isCaughtUp(ConsensusStatus status) {
    return status.caughtUp()
        && !status.expired()
        && highest.isReachedBy(status.finalized().header());
  }

  @Override
  public void close() {
    store.close();
  }
}
