package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import kestrel.protocol.Lineup;

/**
 * Each sender's first ready transaction, in every order in which an author chooses (X11). So
 * building a block costs the same however many others wait. Not thread-safe.
 */
final class FrontIndex {
  /** Sorting so many takes a few milliseconds. A pool with no backlog seldom has more. */
  static final int MOST_UNSORTED = 16_384;

  /** A sender goes to the end whenever its queue grows or shrinks. */
  final Lineup<Front> fronts = new Lineup<>();

  private final Map<Front.Order, Lineup<Front>.Order> orders = new EnumMap<>(Front.Order.class);

  FrontIndex() {
    for (Front.Order order : Front.Order.values()) {
      orders.put(order, fronts.orderBy(order, MOST_UNSORTED));
    }
  }

  /** Call whenever the queue has changed. */
  void update(SenderQueue queue) {
    if (queue.front != null) {
      fronts.remove(queue.front);
    }
    queue.front =
        queue.readyAt(queue.accountNonce) instanceof PooledTransaction first
            ? fronts.add(new Front(first, queue.entries.size()))
            : null;
  }

  NavigableSet<Front> inOrder(Front.Order order) {
    return requireNonNull(orders.get(order)).sorted();
  }
}
