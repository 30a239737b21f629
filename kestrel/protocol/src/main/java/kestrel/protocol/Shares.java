package kestrel.protocol;

import java.util.HashMap;
import java.util.Map;

/**
 * The room in a table that strangers share, and from which nothing is evicted (R4).
 *
 * <p>An address may hold no more than it leaves free, so one that is alone gets nearly half, and
 * the next gets half of the rest. The last eighth is kept for addresses that hold very little, so
 * it takes over a hundred addresses to shut a newcomer out. Any thread may call.
 */
public final class Shares {
  private static final int RESERVED_PART = 8;
  private static final int SMALL_PART = 1_024;

  private final long capacity;
  private final Map<String, Long> held = new HashMap<>();
  private long total;

  public Shares(long capacity) {
    this.capacity = capacity;
  }

  public synchronized boolean hasRoom(String address, long amount) {
    long share = Math.max(capacity / SMALL_PART, capacity - capacity / RESERVED_PART - total);
    return total + amount <= capacity && held.getOrDefault(address, 0L) + amount <= share;
  }

  /** Takes the room if the address may have it, and says whether it did. */
  public synchronized boolean tryTake(String address, long amount) {
    boolean hasRoom = hasRoom(address, amount);
    if (hasRoom) {
      take(address, amount);
    }
    return hasRoom;
  }

  /** For what cannot be refused. Others are then refused until there is room again. */
  public synchronized void take(String address, long amount) {
    total += amount;
    if (held.merge(address, amount, Long::sum) == 0) {
      held.remove(address);
    }
  }

  public void release(String address, long amount) {
    take(address, -amount);
  }
}
