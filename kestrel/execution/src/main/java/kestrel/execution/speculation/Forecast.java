package kestrel.execution.speculation;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.crypto.Hash;
import kestrel.execution.host.BlockContext;
import kestrel.execution.host.KnownKey;
import kestrel.execution.host.StorageKey;
import kestrel.protocol.block.Header;
import org.jspecify.annotations.Nullable;

/**
 * The work that has been done for a block's child before there is one: pooled transactions'
 * speculations, and the keys that they reached. It serves every child, built or imported. Any
 * thread may use it.
 */
final class Forecast {
  /** Of a longer queue, most would wait for a later block and be tried again. */
  private static final int BLOCKS_WORTH = 2;

  private final Header parent;
  private final Hash root;
  private final int maxSpeculations;
  private final AtomicLong bytesLeft;
  private final Map<StorageKey, KnownKey> keys;
  private final Map<StorageKey, byte[]> afterLastSpeculation;
  private final Map<Hash, SpeculatedTransaction> speculations;

  /** Its tables begin as large as the last one's grew. */
  Forecast(BlockContext context, long maxBytes, @Nullable Forecast last) {
    keys = new ConcurrentHashMap<>(last == null ? 0 : last.keys.size());
    afterLastSpeculation =
        new ConcurrentHashMap<>(last == null ? 0 : last.afterLastSpeculation.size());
    speculations = new ConcurrentHashMap<>(last == null ? 0 : last.speculations.size());
    parent = context.parent();
    root = context.state().root();
    maxSpeculations = BLOCKS_WORTH * context.params().maxTransactions();
    bytesLeft = new AtomicLong(maxBytes);
  }

  boolean isFor(BlockContext context) {
    return parent.equals(context.parent()) && root.equals(context.state().root());
  }

  boolean isBehind(BlockContext context) {
    return parent.number() < context.parent().number();
  }

  /** For a context that it {@link #isFor}. */
  ReadCache cacheOf(BlockContext context) {
    return new ReadCache(context.state(), maxSpeculations, keys, afterLastSpeculation);
  }

  boolean hasRoom() {
    return speculations.size() < maxSpeculations && bytesLeft.get() > 0;
  }

  @Nullable SpeculatedTransaction speculationOf(Hash transaction) {
    return speculations.get(transaction);
  }

  void keep(SpeculatedTransaction speculation) {
    if (!Objects.equals(
        speculation, speculations.put(speculation.transaction().hash(), speculation))) {
      bytesLeft.addAndGet(-speculation.heapBytes());
    }
  }
}
