package kestrel.txpool;

import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/**
 * What one block has still to choose from: each sender's next ready transaction, in two orders by
 * turns (X11). Call under the pool's lock.
 *
 * <p>Each choice fetches one more sender from the pool's index. None that is still there can go
 * before that one, so the choice is the same as if all had been fetched.
 */
final class Fronts {
  private static final class Waiting {
    final Front front;

    /** One line has given it, and the other may still hold it. */
    boolean isChosen;

    Waiting(Front front) {
      this.front = front;
    }
  }

  private static final class Line {
    final Front.Order order;
    final PriorityQueue<Waiting> waiting;

    /** How far it has read in the index. */
    @Nullable Front fetched;

    Line(Front.Order order) {
      this.order = order;
      this.waiting = new PriorityQueue<>((a, b) -> order.compare(a.front, b.front));
    }
  }

  private final FrontIndex index;
  private final Set<Key> fetchedSenders = new HashSet<>();
  private Line byAge = new Line(Front.Order.OLDEST);
  private Line byFewest = new Line(Front.Order.FEWEST);
  private boolean isTurnOfAge;

  Fronts(FrontIndex index) {
    this.index = index;
  }

  /**
   * Says whether this sender has yet to be fetched. If so, adding its front is now the caller's.
   */
  boolean takeOver(Key sender) {
    return fetchedSenders.add(sender);
  }

  boolean isInIndexOnly(Key sender) {
    return !fetchedSenders.contains(sender);
  }

  void beginLastPlaces() {
    List<Front> left =
        byAge.waiting.stream().filter(each -> !each.isChosen).map(each -> each.front).toList();
    byAge = new Line(Front.Order.OLDEST_FOR_LAST_PLACES);
    byFewest = new Line(Front.Order.FEWEST_FOR_LAST_PLACES);
    isTurnOfAge = false;
    left.forEach(this::add);
  }

  void add(Front front) {
    Waiting waiting = new Waiting(front);
    byAge.waiting.add(waiting);
    byFewest.waiting.add(waiting);
  }

  @Nullable Front poll() {
    isTurnOfAge = !isTurnOfAge;
    Line line = isTurnOfAge ? byAge : byFewest;
    fetchOne(line);
    while (line.waiting.poll() instanceof Waiting next) {
      if (!next.isChosen) {
        next.isChosen = true;
        return next.front;
      }
    }
    return null;
  }

  private void fetchOne(Line line) {
    while (index.after(line.fetched, line.order) instanceof Front next) {
      line.fetched = next;
      if (takeOver(next.entry().sender)) {
        add(next);
        return;
      }
    }
  }
}
