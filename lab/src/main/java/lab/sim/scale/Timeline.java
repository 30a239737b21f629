package lab.sim.scale;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One node's future. Other nodes add to it from their own threads, never within the current step.
 */
final class Timeline {
  private record Item(long micros, int author, long order, Runnable action)
      implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      if (micros != other.micros) {
        return Long.compare(micros, other.micros);
      }
      return author != other.author
          ? Integer.compare(author, other.author)
          : Long.compare(order, other.order);
    }
  }

  private final int owner;

  private final PriorityQueue<Item> items = new PriorityQueue<>();
  private long added;
  private long nowMicros;

  Timeline(int owner) {
    this.owner = owner;
  }

  long now() {
    return nowMicros;
  }

  void at(long micros, Runnable action) {
    post(this, micros, action);
  }

  void post(Timeline to, long micros, Runnable action) {
    Item item = new Item(micros, owner, added++, action);
    synchronized (to.items) {
      to.items.add(item);
    }
  }

  void runBefore(long endMicros) {
    for (Item item = takeBefore(endMicros); item != null; item = takeBefore(endMicros)) {
      nowMicros = Math.max(nowMicros, item.micros);
      item.action.run();
    }
  }

  private @Nullable Item takeBefore(long endMicros) {
    synchronized (items) {
      return items.isEmpty() || items.peek().micros >= endMicros ? null : items.remove();
    }
  }
}
