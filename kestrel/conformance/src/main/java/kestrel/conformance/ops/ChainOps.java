package kestrel.conformance.ops;

import static kestrel.conformance.Json.object;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.execution.BlockExecutor;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import kestrel.trie.State;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The ops of C4 that open, finalize and read a chain. */
final class ChainOps implements AutoCloseable {
  private final BlockExecutor executor;
  private final StoreOptions options;
  private @Nullable TargetChain chain;

  ChainOps(BlockExecutor executor, StoreOptions options) {
    this.options = options;
    this.executor = executor;
  }

  TargetChain chain() {
    if (chain == null) {
      throw new IllegalStateException("there is no chain: send init first");
    }
    return chain;
  }

  ObjectNode init(OpRequest request) {
    close();
    chain = new TargetChain(request, executor, options);
    reopen();
    Store store = chain().store();
    return object()
        .put("hash", store.genesis().hash().toString())
        .put("root", store.genesis().stateRoot().toString())
        .put("finalized", store.finalized().hash().toString());
  }

  ObjectNode reopen() {
    try {
      chain().reopen();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    return object();
  }

  ObjectNode finalizeBlock(OpRequest request) {
    Hash hash = request.get("hash").hash();
    if (chain().extensible(hash) == null) {
      throw new IllegalArgumentException(hash + " is not known, or is below the last finalized");
    }
    chain().store().finalize(hash, null);
    return object();
  }

  ObjectNode read(OpRequest request) {
    State state = stateAt(request);
    List<byte[]> values = request.get("keys").byteStrings().stream().map(state::get).toList();
    return object().set("values", Results.hexes(values));
  }

  ObjectNode keys(OpRequest request) {
    byte[] after = request.has("after") ? request.get("after").bytes() : null;
    int count = Math.clamp(request.get("count").number(), 0, Integer.MAX_VALUE);
    return object().set("keys", Results.hexes(stateAt(request).keys(new byte[0], after, count)));
  }

  ObjectNode prove(OpRequest request) {
    List<byte[]> proof = stateAt(request).prove(request.get("keys").byteStrings());
    return object().set("proof", Results.hexes(proof));
  }

  @Override
  public void close() {
    TargetChain open = chain;
    chain = null;
    if (open != null) {
      open.close();
    }
  }

  private State stateAt(OpRequest request) {
    return chain().store().state(request.get("at").hash());
  }
}
