package kestrel.engine.api;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.wire.Justifications;
import org.jspecify.annotations.Nullable;

/** What a node has stored, as far as its peers may ask (N10). Null means that it is not held. */
public interface StoredChain {
  /** Any stored block's header, finalized or not. */
  @Nullable Header header(Hash block);

  @Nullable Header finalizedAt(long number);

  @Nullable Body body(Hash block);

  @Nullable Justification justification(Hash block);

  /** The finalized change block that ended this set. */
  @Nullable Header endOfSet(long setId);

  /** D3.2: the justification by this set on which the node has diverged. */
  default Justifications.@Nullable Item divergenceIn(long setId) {
    return null;
  }

  /** The proof that GetState asks for, or nothing. {@code maxBytes} is already within reason. */
  List<byte[]> proveRange(Hash block, byte[] from, byte @Nullable [] until, int maxBytes);

  @Nullable Witness witness(Hash block);
}
