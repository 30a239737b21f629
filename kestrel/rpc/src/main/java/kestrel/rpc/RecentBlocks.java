package kestrel.rpc;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import kestrel.chain.BlockImporter;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.execution.RuntimeVersion;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.store.Store;
import kestrel.store.api.StateGone;
import org.jspecify.annotations.Nullable;

/**
 * What a wallet asks about a block on hearing that it holds its transaction. Finality may delete
 * the block before the question arrives, and some libraries do not survive the error. Any thread
 * may call.
 */
public final class RecentBlocks {
  /** Dozens of full blocks, and a fork of any likely length if they are not full. */
  private static final long MAX_BYTES = 32 << 20;

  private static final int MAX_BLOCKS = 4_096;

  /** Where Polkadot's libraries look for a block's events, whatever the program. */
  private static final byte[] EVENTS_KEY =
      Hex.decode("0x26aa394eea5630e07c48ae0c9558cef780d41e5e16056765bc8461851072c9d7");

  record Kept(Block block, byte @Nullable [] events, @Nullable RuntimeVersion version) {
    long bytes() {
      return block.body().encodedLength() + (events == null ? 0L : events.length);
    }
  }

  private final Store store;
  private final BlockImporter importer;

  // Guarded by this. The store is never asked under the lock.
  private final SequencedMap<Hash, Kept> byHash = new LinkedHashMap<>();
  private long bytes;

  /** Those that no F has yet decided, by number. Only the caller of {@link #keep} uses it. */
  private final PriorityQueue<Header> undecided =
      new PriorityQueue<>(Comparator.comparingLong(Header::number));

  public RecentBlocks(Store store, BlockImporter importer) {
    this.store = store;
    this.importer = importer;
  }

  /** Call before any watcher hears of the block. */
  public void keep(Block block) {
    long finalized = store.finalized().number();
    // So that a chain that has won does not push out the fork that it beat.
    while (undecided.peek() instanceof Header next && next.number() <= finalized) {
      if (isFinalized(undecided.remove())) {
        remove(next.hash());
      }
    }
    if (isFinalized(block.header())) {
      return;
    }
    undecided.add(block.header());
    try {
      byte[] events = store.state(block.hash()).get(EVENTS_KEY);
      add(new Kept(block, events, importer.version(block.header())));
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
    }
  }

  /** Null for a finalized block, for which the store answers. */
  @Nullable Kept find(@Nullable Hash at) {
    Kept kept;
    synchronized (this) {
      kept = byHash.get(at);
    }
    return kept == null || isFinalized(kept.block.header()) ? null : kept;
  }

  private synchronized void add(Kept kept) {
    remove(kept.block.hash());
    byHash.put(kept.block.hash(), kept);
    bytes += kept.bytes();
    while (bytes > MAX_BYTES || byHash.size() > MAX_BLOCKS) {
      remove(byHash.firstEntry().getKey());
    }
  }

  private synchronized void remove(Hash block) {
    if (byHash.remove(block) instanceof Kept kept) {
      bytes -= kept.bytes();
    }
  }

  private boolean isFinalized(Header block) {
    return store.blocks().isFinalized(block.id());
  }

  static boolean isEventsKey(byte[] key) {
    return Arrays.equals(key, EVENTS_KEY);
  }
}
