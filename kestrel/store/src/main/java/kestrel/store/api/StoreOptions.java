package kestrel.store.api;

import java.util.function.Consumer;

/**
 * How a store uses the machine. None of these changes an answer. All may differ between runs, but a
 * folder keeps less history than before only if its {@link Purpose} says so.
 *
 * @param cacheBytes heap for rows of the trie; 0 turns the cache off
 * @param directReads bypass the operating system's page cache
 * @param threads how many threads hash a block's changes
 * @param historyBlocks how many finalized blocks below the last keep their state
 * @param keptBodies how many keep their header and body, and can be searched for a transaction. A
 *     block is also kept for as long as its state is
 * @param historyBytes older blocks are kept too, for peers that were away, while all fit in this,
 *     and the disk has room
 * @param rowBytes the largest subtree that goes in one row; 0 gives each node a row
 * @param fileBytes an update with this many bytes of rows gets a file of its own
 * @param synced false to sync only on closing, which no node may do (F11)
 */
public record StoreOptions(
    long cacheBytes,
    boolean directReads,
    int threads,
    long historyBlocks,
    long keptBodies,
    long historyBytes,
    int rowBytes,
    int fileBytes,
    boolean synced,
    Purpose purpose) {
  /** What opening may give up. */
  public enum Purpose {
    /** Only the writes that follow damage in a log. */
    RUN,

    /** Also the history that the folder has kept, and these options do not. */
    DISCARD_HISTORY,

    /** Nothing. */
    LOOK
  }

  /** N11: what every node must serve. */
  public static final long MIN_HISTORY_BLOCKS = 256;

  /** N11: how many blocks every node must serve. */
  public static final int MIN_KEPT_BODIES = 4096;

  /** Eight hours of six-second slots. */
  public static final int KEPT_BODIES = 4800;

  public static final long ARCHIVE = Long.MAX_VALUE;

  public StoreOptions {
    if (cacheBytes < 0 || threads < 1 || rowBytes < 0 || fileBytes < 1) {
      throw new IllegalArgumentException("sizes cannot be negative, and one thread is needed");
    }
    if (historyBlocks < MIN_HISTORY_BLOCKS) {
      throw new IllegalArgumentException(
          "history must cover at least " + MIN_HISTORY_BLOCKS + " finalized blocks");
    }
  }

  /** Sized to the heap and the cores that this process was given. */
  public static StoreOptions defaults() {
    Runtime runtime = Runtime.getRuntime();
    long heapBytes = runtime.maxMemory();
    long cacheBytes = Math.min(Math.max(heapBytes / 8, (heapBytes - (1 << 30)) / 2), 2L << 30);
    return new StoreOptions(
        cacheBytes,
        false,
        runtime.availableProcessors(),
        MIN_HISTORY_BLOCKS,
        KEPT_BODIES,
        0,
        3072,
        1 << 20,
        true,
        Purpose.RUN);
  }

  public StoreOptions withCacheBytes(long bytes) {
    return with(copy -> copy.cacheBytes = bytes);
  }

  public StoreOptions withDirectReads(boolean direct) {
    return with(copy -> copy.directReads = direct);
  }

  public StoreOptions withThreads(int count) {
    return with(copy -> copy.threads = count);
  }

  public StoreOptions withHistoryBlocks(long blocks) {
    return with(copy -> copy.historyBlocks = blocks);
  }

  public StoreOptions withKeptBodies(long blocks) {
    return with(copy -> copy.keptBodies = blocks);
  }

  public StoreOptions withHistoryBytes(long bytes) {
    return with(copy -> copy.historyBytes = bytes);
  }

  public StoreOptions withRowBytes(int bytes) {
    return with(copy -> copy.rowBytes = bytes);
  }

  public StoreOptions withFileBytes(int bytes) {
    return with(copy -> copy.fileBytes = bytes);
  }

  /** For tools whose data need not outlive a power cut. */
  public StoreOptions unsynced() {
    return with(copy -> copy.synced = false);
  }

  public StoreOptions withPurpose(Purpose purpose) {
    return with(copy -> copy.purpose = purpose);
  }

  private StoreOptions with(Consumer<Builder> change) {
    Builder copy = new Builder();
    change.accept(copy);
    return copy.build();
  }

  /** It starts as these options. */
  private final class Builder {
    long cacheBytes = cacheBytes();
    boolean directReads = directReads();
    int threads = threads();
    long historyBlocks = historyBlocks();
    long keptBodies = keptBodies();
    long historyBytes = historyBytes();
    int rowBytes = rowBytes();
    int fileBytes = fileBytes();
    boolean synced = synced();
    Purpose purpose = purpose();

    StoreOptions build() {
      return new StoreOptions(
          cacheBytes,
          directReads,
          threads,
          historyBlocks,
          keptBodies,
          historyBytes,
          rowBytes,
          fileBytes,
          synced,
          purpose);
    }
  }

  /** Buffers follow the cache, so that one setting scales the whole store. */
  public int bufferBytes() {
    return Math.clamp(cacheBytes / 8, 4 << 20, 64 << 20);
  }
}
