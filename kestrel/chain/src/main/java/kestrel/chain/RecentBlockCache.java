package kestrel.chain;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.StoredChain;
import kestrel.execution.speculation.SpeculationPool;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Justification;
import kestrel.store.Store;
import kestrel.store.api.UnknownState;
import kestrel.trie.State;
import kestrel.trie.range.StateRange;
import org.jspecify.annotations.Nullable;

/** The blocks that the node holds: those in the store, and those still on their way to it. */
public final class RecentBlockCache implements StoredChain {
  private static final long LEAST_RECENT_BYTES = 2 << 20;
  private static final long WAITING_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 96, 64 << 20);

  /** A shorter answer is mostly the upper branches, which are in the cache. */
  private static final int MIN_SCAN_BYTES = 256 << 10;

  private final Store store;
  private final BlockImporter importer;

  /** A new block is executed, served and shown to the pool, and need not be decoded for each. */
  private final HeldBlocks recent;

  /** Those that have yet to be executed. */
  private final HeldBlocks waiting = new HeldBlocks(WAITING_BYTES);

  RecentBlockCache(Store store, BlockImporter importer) {
    this.store = store;
    this.importer = importer;
    recent = new HeldBlocks(Math.max(LEAST_RECENT_BYTES, store.genesis().params().maxBodyBytes()));
  }

  /** Makes the block findable at once, and returns the write that is still to be done. */
  public Runnable put(Block block) {
    recent.add(block);
    waiting.dropUpTo(store.finalized().number());
    waiting.add(block);
    return store.blocks().putLater(block);
  }

  /** A block's turn has come. Gives the start of a chain that waits for it. */
  public List<Block> beginExecuting(Hash hash) {
    if (waiting.remove(hash) instanceof Block block) {
      recent.add(block);
    }
    return waiting.after(hash, SpeculationPool.BLOCKS_LOOKED_AHEAD);
  }

  public @Nullable Block block(Hash hash) {
    Block block = recent.get(hash);
    return block != null ? block : store.blocks().block(hash);
  }

  /** The author of a block that passed B3, and whose parent is known. */
  public Key authorOf(Header header) {
    Header parent = header(header.parentHash());
    if (parent == null) {
      throw new UnknownState(header.parentHash());
    }
    return AuthorSchedule.authorOf(
        store.genesis(), store.authorsAfter(parent.hash()), parent, header);
  }

  @Override
  public @Nullable Header header(Hash hash) {
    Block block = recent.get(hash);
    return block != null ? block.header() : store.blocks().header(hash);
  }

  @Override
  public @Nullable Header finalizedAt(long number) {
    Hash hash = store.blocks().finalizedHash(number);
    return hash == null ? null : header(hash);
  }

  @Override
  public @Nullable Body body(Hash hash) {
    Block block = block(hash);
    return block == null ? null : block.body();
  }

  @Override
  public @Nullable Justification justification(Hash hash) {
    return store.blocks().justification(hash);
  }

  @Override
  public @Nullable Header endOfSet(long setId) {
    return store.blocks().endOfSet(setId);
  }

  @Override
  public List<byte[]> proveRange(Hash hash, byte[] from, byte @Nullable [] until, int maxBytes) {
    State state = store.state(hash);
    return StateRange.prove(
        maxBytes < MIN_SCAN_BYTES ? state : state.scanned(), from, until, maxBytes);
  }

  @Override
  public @Nullable Witness witness(Hash hash) {
    Block block = block(hash);
    if (block == null || !store.hasState(block.header().parentHash())) {
      return null;
    }
    return importer.witness(block, authorOf(block.header()));
  }
}
