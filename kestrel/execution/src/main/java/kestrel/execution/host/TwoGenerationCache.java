package kestrel.execution.host;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The latest entries, up to a size. Any thread may use it.
 *
 * <p>It keeps two generations and drops the older whole. An entry is wanted about once, soon after
 * it is made, so a cache that favours what was often used would keep just the wrong ones.
 */
public final class TwoGenerationCache<V> {
  private static final int ENTRY_BYTES = 80;

  private final long generationBytes;
  private final AtomicLong youngBytes = new AtomicLong();
  private volatile Map<Hash, V> young = new ConcurrentHashMap<>();
  private volatile Map<Hash, V> old = new ConcurrentHashMap<>();

  public TwoGenerationCache(long capacityBytes) {
    this.generationBytes = capacityBytes / 2;
  }

  public @Nullable V get(Hash key) {
    V value = young.get(key);
    return value != null ? value : old.get(key);
  }

  /** Like {@link #get}, for the last time. */
  public @Nullable V take(Hash key) {
    V value = young.remove(key);
    V older = old.remove(key);
    return value != null ? value : older;
  }

  public void put(Hash key, V value, int valueBytes) {
    young.put(key, value);
    if (youngBytes.addAndGet(ENTRY_BYTES + valueBytes) > generationBytes) {
      age();
    }
  }

  private synchronized void age() {
    if (youngBytes.get() > generationBytes) {
      old = young;
      young = new ConcurrentHashMap<>();
      youngBytes.set(0);
    }
  }
}
