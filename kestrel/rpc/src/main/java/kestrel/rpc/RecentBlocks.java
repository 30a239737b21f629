package kestrel.rpc;

import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import kestrel.chain.BlockImporter;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.execution.RuntimeVersion;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Block;
import kestrel.protocol.wire.BoundedMap;
import kestrel.store.Store;
import kestrel.store.api.StateGone;
import org.jspecify.annotations.Nullable;

/**
 * What a wallet asks about a block on hearing that it holds its transaction. Finality may delete
 * the block before the question arrives, and some libraries do not survive the error. Any thread
 * may call.
 */
public final class RecentBlocks {
  private static final int BLOCKS = 16;

  /** Where Polkadot's libraries look for a block's events, whatever the program. */
  private static final byte[] EVENTS_KEY =
      Hex.decode("0x26aa394eea5630e07c48ae0c9558cef780d41e5e16056765bc8461851072c9d7");

  record Kept(Block block, byte @Nullable [] events, @Nullable RuntimeVersion version) {}

  private final Store store;
  private final BlockImporter importer;
  private final Map<Hash, Kept> byHash = Collections.synchronizedMap(new BoundedMap<>(BLOCKS));

  public RecentBlocks(Store store, BlockImporter importer) {
    this.store = store;
    this.importer = importer;
  }

  /** Call before any watcher hears of the block. */
  public void keep(Block block) {
    if (block.header().number() <= store.finalized().number()) {
      return;
    }
    // So that a chain that has won does not push out the fork that it beat.
    byHash.values().removeIf(this::isFinalized);
    try {
      byte[] events = store.state(block.hash()).get(EVENTS_KEY);
      byHash.put(block.hash(), new Kept(block, events, importer.version(block.header())));
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
    }
  }

  /** Null for a finalized block, for which the store answers. */
  @Nullable Kept find(@Nullable Hash at) {
    Kept kept = byHash.get(at);
    return kept == null || isFinalized(kept) ? null : kept;
  }

  private boolean isFinalized(Kept kept) {
    return store.blocks().isFinalized(kept.block.header().id());
  }

  static boolean isEventsKey(byte[] key) {
    return Arrays.equals(key, EVENTS_KEY);
  }
}
