package kestrel.store;

import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Rows by id, evicted by a clock hand that spares what was used since it last came by.
 *
 * <p>A cache that admits by frequency would suit badly. The busiest rows get a new id in every
 * block, and a row warmed by the pool has been asked for only once when it must be kept.
 */
final class RowCache {
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  private static final class Entry {
    final byte[] row;

    /** A hint, so races on it do no harm. */
    boolean used = true;

    Entry(byte[] row) {
      this.row = row;
    }
  }

  private final long capacityBytes;
  private final Map<Long, Entry> entries = new ConcurrentHashMap<>();
  private final AtomicLong heldBytes = new AtomicLong();
  private final Lock sweeping = new ReentrantLock();
  private Iterator<Map.Entry<Long, Entry>> hand = Collections.emptyIterator();

  RowCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  byte @Nullable [] get(long id) {
    Entry entry = entries.get(scatter(id));
    if (entry == null) {
      return null;
    }
    if (!entry.used) {
      entry.used = true;
    }
    return entry.row;
  }

  void put(long id, byte[] row) {
    if (weight(row) <= capacityBytes / 2
        && entries.putIfAbsent(scatter(id), new Entry(row)) == null
        && heldBytes.addAndGet(weight(row)) > capacityBytes) {
      sweep();
    }
  }

  void remove(long id) {
    evict(scatter(id));
  }

  long heldBytes() {
    return heldBytes.get();
  }

  private void sweep() {
    if (!sweeping.tryLock()) {
      return;
    }
    try {
      while (heldBytes.get() > capacityBytes && !entries.isEmpty()) {
        if (!hand.hasNext()) {
          hand = entries.entrySet().iterator();
          continue;
        }
        Map.Entry<Long, Entry> next = hand.next();
        if (next.getValue().used) {
          next.getValue().used = false;
        } else {
          evict(next.getKey());
        }
      }
    } finally {
      sweeping.unlock();
    }
  }

  private void evict(Long key) {
    Entry removed = entries.remove(key);
    if (removed != null) {
      heldBytes.addAndGet(-weight(removed.row));
    }
  }

  private static long weight(byte[] row) {
    return (long) row.length + ENTRY_OVERHEAD_BYTES;
  }

  /** One to one, as the factor is odd. Ids as they are would crowd a few of the map's bins. */
  private static long scatter(long id) {
    return id * 0x9e37_79b9_7f4a_7c15L;
  }
}
