package kestrel.node.divergence;

import java.util.List;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.engine.api.StoredChain;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.wire.Justifications;
import org.jspecify.annotations.Nullable;

/**
 * What peers are served: the stored chain, and the proof of a divergence if there is one (D3.2).
 */
record ServedChain(StoredChain stored, Supplier<@Nullable Divergence> divergence)
    implements StoredChain {
  @Override
  public Justifications.@Nullable Item divergenceIn(long setId) {
    return divergence.get() instanceof Divergence found
            && found.setId() == setId
            && header(found.justification().target().hash()) instanceof Header target
        ? new Justifications.Item(target, found.justification())
        : null;
  }

  @Override
  public @Nullable Header header(Hash block) {
    return divergenceAt(block) instanceof Divergence found
        ? found.rejected()
        : stored.header(block);
  }

  @Override
  public @Nullable Body body(Hash block) {
    return divergenceAt(block) instanceof Divergence found && found.body() != null
        ? found.body()
        : stored.body(block);
  }

  private @Nullable Divergence divergenceAt(Hash block) {
    Divergence found = divergence.get();
    return found != null && found.rejected().hash().equals(block) ? found : null;
  }

  @Override
  public @Nullable Header finalizedAt(long number) {
    return stored.finalizedAt(number);
  }

  @Override
  public @Nullable Justification justification(Hash block) {
    return stored.justification(block);
  }

  @Override
  public @Nullable Header endOfSet(long setId) {
    return stored.endOfSet(setId);
  }

  @Override
  public List<byte[]> proveRange(Hash block, byte[] from, byte @Nullable [] until, int maxBytes) {
    return stored.proveRange(block, from, until, maxBytes);
  }

  @Override
  public @Nullable Witness witness(Hash block) {
    return stored.witness(block);
  }
}
