package kestrel.chain;

import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockFault;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.store.Store;

/**
 * A block that has passed B3 against its stored parent, and whose body is its own (E6). Only {@link
 * #check} makes one, and {@link BlockImporter} stores the state of nothing else.
 */
final class VerifiedBlock {
  private final Block block;
  private final Key author;

  private VerifiedBlock(Block block, Key author) {
    this.block = block;
    this.author = author;
  }

  /** Goes on in one of two ways, according to whether the block passes. */
  static <T> T check(
      Store store,
      Header parent,
      Block block,
      Function<VerifiedBlock, T> ifPassed,
      Function<BlockFault, T> ifRefused) {
    Header header = block.header();
    ValidatorSet set = store.authorsAfter(parent.hash());
    BlockFault fault = AuthorSchedule.faultOf(store.genesis(), set, parent, header);
    if (fault != null || !block.bodyMatches()) {
      return ifRefused.apply(fault != null ? fault : BlockFault.BODY);
    }
    Key author = AuthorSchedule.authorOf(store.genesis(), set, parent, header);
    return ifPassed.apply(new VerifiedBlock(block, author));
  }

  Block block() {
    return block;
  }

  Key author() {
    return author;
  }
}
