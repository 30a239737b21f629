package kestrel.txpool;

import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each sender's first ready transaction, kept in every order in which an author chooses (X11). So
 * building a block costs the same however many others wait. Not thread-safe.
 */
final class FrontIndex {
  private final Map<Front.Order, NavigableSet<Front>> sorted = new EnumMap<>(Front.Order.class);

  FrontIndex() {
    for (Front.Order order : Front.Order.values()) {
      sorted.put(order, new TreeSet<>(order));
    }
  }

  /** Call whenever the queue has changed. */
  void update(SenderQueue queue) {
    Front now =
        queue.readyAt(queue.accountNonce) instanceof PooledTransaction first
            ? new Front(first, queue.entries.size())
            : null;
    Front before = queue.front;
    if (Objects.equals(now, before)) {
      return;
    }
    queue.front = now;
    for (NavigableSet<Front> fronts : sorted.values()) {
      if (before != null) {
        fronts.remove(before);
      }
      if (now != null) {
        fronts.add(now);
      }
    }
  }

  /** The one after a front that may have left, or the best if none is given. */
  @Nullable Front after(@Nullable Front last, Front.Order order) {
    NavigableSet<Front> fronts = inOrder(order);
    if (last != null) {
      return fronts.higher(last);
    }
    return fronts.isEmpty() ? null : fronts.first();
  }

  Stream<Front> all() {
    return inOrder(Front.Order.OLDEST).stream();
  }

  private NavigableSet<Front> inOrder(Front.Order order) {
    return Objects.requireNonNull(sorted.get(order));
  }
}
