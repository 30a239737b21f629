package kestrel.node.run;

import kestrel.codec.Header;
import kestrel.consensus.Checkpoint;
import kestrel.consensus.ConsensusStatus;
import kestrel.execution.Importer;
import kestrel.node.config.Config;
import kestrel.store.Store;
import kestrel.store.StoreOptions;

/** The database and what executes blocks on it. */
public record Chain(
    Store store, Importer importer, Shelf shelf, BlockTimes times, HighestFinalized highest)
    implements AutoCloseable {

  /** Loads the genesis state if the folder is new. */
  public static Chain open(Config config) {
    Store store = Store.open(config.chainFolder(), config.genesis(), options(config));
    Importer importer = new Importer(store, new Importer.Options(config.threads(), true));
    HighestFinalized highest = new HighestFinalized(config.data(), store);
    return new Chain(store, importer, new Shelf(store, importer), new BlockTimes(), highest);
  }

  /** F, with the set that is current there. */
  public Checkpoint checkpoint() {
    return checkpointOf(store);
  }

  public static Checkpoint checkpointOf(Store store) {
    Header finalized = store.finalized();
    return new Checkpoint(finalized, store.blocks().setId(), store.authorsAfter(finalized.hash()));
  }

  /** S9, and never with less than this node has answered before, whatever its disk has lost. */
  boolean isCaughtUp(ConsensusStatus status) {
    return status.caughtUp() && highest.isReachedBy(status.finalized().header());
  }

  public static StoreOptions options(Config config) {
    Config.Storage storage = config.storage();
    return StoreOptions.defaults()
        .withCacheBytes(storage.cacheBytes())
        .withDirectReads(storage.directReads())
        .withRowBytes(config.test().rowBytes())
        .withThreads(config.threads())
        .withHistoryBlocks(storage.archive() ? StoreOptions.ARCHIVE : storage.keptBlocks());
  }

  @Override
  public void close() {
    highest.update();
    store.close();
  }
}
