package kestrel.store.blocks;

import java.util.function.Function;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.store.disk.RocksDatabase;
import org.jspecify.annotations.Nullable;

/**
 * Reads finalized blocks for the indexes, which mostly want the same one in turn. Its lock is held
 * while a block is indexed, so that the block is not forgotten just then.
 */
final class IndexedBlocks {
  private final RocksDatabase database;
  private final BlockStore blocks;
  private Function<Hash, @Nullable Block> reader;
  private @Nullable Block last;

  IndexedBlocks(RocksDatabase database, BlockStore blocks) {
    this.database = database;
    this.blocks = blocks;
    this.reader = blocks::block;
  }

  synchronized void readThrough(Function<Hash, @Nullable Block> cache) {
    reader = cache;
  }

  synchronized Block read(long number) {
    if (last == null || last.header().number() != number) {
      last = blocks.finalizedHash(number) instanceof Hash hash ? reader.apply(hash) : null;
    }
    if (last == null) {
      throw database.corrupt("finalized block " + number + " is missing");
    }
    return last;
  }
}
