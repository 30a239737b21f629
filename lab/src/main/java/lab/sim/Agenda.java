package lab.sim;

import java.util.PriorityQueue;

/** True time, and what is to happen when. Of two things at one moment, the first added is first. */
final class Agenda {
  private record Item(long millis, long order, Runnable action) implements Comparable<Item> {
    @Override
    public int compareTo(Item other) {
      return millis != other.millis
          ? Long.compare(millis, other.millis)
          : Long.compare(order, other.order);
    }
  }

  private static final int MAX_ITEMS_AT_ONE_MOMENT = 1_000_000;

  private final PriorityQueue<Item> items = new PriorityQueue<>();
  private long nowMillis;
  private long added;
  private long doneAtThisMoment;

  long now() {
    return nowMillis;
  }

  void at(long millis, Runnable action) {
    items.add(new Item(Math.max(millis, nowMillis), added++, action));
  }

  void after(long millis, Runnable action) {
    at(nowMillis + millis, action);
  }

  void runUntil(long millis) {
    while (!items.isEmpty() && items.peek().millis <= millis) {
      Item item = items.remove();
      doneAtThisMoment = item.millis == nowMillis ? doneAtThisMoment + 1 : 0;
      if (doneAtThisMoment > MAX_ITEMS_AT_ONE_MOMENT) {
        throw new Violation("no busy loop", "time stands still");
      }
      nowMillis = item.millis;
      item.action.run();
    }
    nowMillis = millis;
  }
}
