package lab.bench;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.node.ObjectNode;

/** How long the node takes to pass things on. What it never passes on is not counted. */
final class Hops<T> {
  private final Map<T, Long> sentNanos = new HashMap<>();
  private final Set<T> back = new HashSet<>();
  private final Timings timings;

  Hops(String name) {
    timings = new Timings(name);
  }

  void noteSent(T item, long nanos) {
    sentNanos.putIfAbsent(item, nanos);
  }

  void noteBack(T item, long nanos) {
    if (sentNanos.get(item) instanceof Long from && back.add(item)) {
      timings.add(Timings.millisBetween(from, nanos));
    }
  }

  void summarize(ObjectNode report) {
    timings.summarize(report);
  }
}
