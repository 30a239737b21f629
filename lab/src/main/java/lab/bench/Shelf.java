package lab.bench;

import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;

/** Where a {@link Library} finds blocks. */
interface Shelf {
  @Nullable Header header(Hash hash);

  /** Of one whose header it has. */
  Block block(Hash hash);
}
