package kestrel.txpool;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.protocol.wire.Wants;
import org.jspecify.annotations.Nullable;

/**
 * Who gives way in a short queue, such as a lost block leaves (X11).
 *
 * <p>By rank alone, the few calls that rank lowest would wait until the whole queue had gone. So
 * the newest of the usual priority go last, as far as they would have missed the block in any case
 * had all been served in the order of arrival.
 */
final class Latecomers {
  private Latecomers() {}

  static long longestQueue(int limit) {
    return 7L * limit / 4;
  }

  static Set<PooledTransaction> among(Stream<Front> firsts, int limit) {
    long most = longestQueue(limit);
    List<PooledTransaction> ready =
        firsts
            .flatMap(first -> Stream.iterate(first.entry(), Objects::nonNull, Latecomers::after))
            .limit(most + 1)
            .toList();
    if (ready.size() <= limit || ready.size() > most) {
      return Set.of();
    }
    // A priority that over half share is the median.
    long usual =
        ready.stream().mapToLong(each -> each.priority).sorted().toArray()[ready.size() / 2];
    if (Wants.isReport(usual)
        || 2 * ready.stream().filter(each -> each.priority == usual).count() <= ready.size()) {
      return Set.of();
    }
    return inOrderOfArrival(ready)
        .skip(limit)
        .filter(each -> each.priority == usual)
        .collect(toSet());
  }

  private static @Nullable PooledTransaction after(PooledTransaction entry) {
    return entry.queue.readyFrom(entry.nonce + 1);
  }

  /**
   * Retries come out of order, so each counts as no later than those that it holds up.
   *
   * @param runs one sender after another, with nonces rising
   */
  private static Stream<PooledTransaction> inOrderOfArrival(List<PooledTransaction> runs) {
    record Dated(PooledTransaction entry, long arrival) {}
    Deque<Dated> dated = new ArrayDeque<>();
    for (PooledTransaction entry : runs.reversed()) {
      long heldUp =
          dated.peekFirst() instanceof Dated next && next.entry.sender.equals(entry.sender)
              ? next.arrival
              : Long.MAX_VALUE;
      dated.addFirst(new Dated(entry, Math.min(entry.arrival, heldUp)));
    }
    return dated.stream().sorted(Comparator.comparingLong(Dated::arrival)).map(Dated::entry);
  }
}
