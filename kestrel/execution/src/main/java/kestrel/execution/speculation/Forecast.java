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
 * The work that has been done for a block's child before there is one: pooled transactions' trials,
 * and the keys that they reached. It serves every child, built or imported. Any thread may use it.
 */
final class Forecast {
  /** Of a longer queue, most would wait for a later block and be tried again. */
  private static final int BLOCKS_WORTH = 2;

  private final Header parent;
  private final Hash root;
  private final int maxTrials;
  private final AtomicLong bytesLeft;
  private final Map<StorageKey, KnownKey> keys;
  private final Map<StorageKey, byte[]> afterLastTrial;
  private final Map<Hash, SpeculatedTransaction> trials;

  /** Its tables begin as large as the last one's grew. */
  Forecast(BlockContext context, long maxBytes, @Nullable Forecast last) {
    keys = new ConcurrentHashMap<>(last == null ? 0 : last.keys.size());
    afterLastTrial = new ConcurrentHashMap<>(last == null ? 0 : last.afterLastTrial.size());
    trials = new ConcurrentHashMap<>(last == null ? 0 : last.trials.size());
    parent = context.parent();
    root = context.state().root();
    maxTrials = BLOCKS_WORTH * context.params().maxTransactions();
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
    return new ReadCache(context.state(), maxTrials, keys, afterLastTrial);
  }

  boolean hasRoom() {
    return trials.size() < maxTrials && bytesLeft.get() > 0;
  }

  @Nullable SpeculatedTransaction trialOf(Hash transaction) {
    return trials.get(transaction);
  }

  void keep(SpeculatedTransaction trial) {
    if (!Objects.equals(trial, trials.put(trial.transaction().hash(), trial))) {
      bytesLeft.addAndGet(-trial.heapBytes());
    }
  }
}
