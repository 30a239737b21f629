package kestrel.txpool;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/**
 * What one block has still to choose from: each sender's next ready transaction, in two orders by
 * turns (X11). Call under the pool's lock, and begin each turn at that with {@link #catchUp}.
 *
 * <p>Each choice fetches one more sender from the pool's index. None that is still there can go
 * before that one, so the choice is the same as if all had been fetched.
 */
final class Fronts {
  /** How far the block has got with one sender. */
  static final class Sender {
    /** The lowest nonce that is still worth trying. Any thread may read it. */
    volatile long resumeAt;

    private final int held;
    private SenderQueue queue;
    private long nextNonce;

    /** Null if it has nothing more for now. The lines may still hold its earlier ones. */
    private @Nullable Choice waiting;

    private Sender(Front first) {
      this.held = first.held();
      this.queue = first.entry().queue;
    }
  }

  static final class Choice {
    final Sender sender;
    final Front front;

    private Choice(Sender sender, Front front) {
      this.sender = sender;
      this.front = front;
    }

    private boolean isWaiting() {
      return sender.waiting == this;
    }
  }

  private final class Line {
    final PriorityQueue<Choice> waiting;
    final NavigableSet<Front> indexed;

    /** How far it has read in the index. */
    @Nullable Front fetched;

    /** Good only until the lock is let go. */
    @Nullable Iterator<Front> unread;

    Line(Front.Order order) {
      this.waiting = new PriorityQueue<>((a, b) -> order.compare(a.front, b.front));
      this.indexed = index.inOrder(order);
    }

    void fetchOne() {
      Iterator<Front> rest = unread;
      if (rest == null) {
        rest = (fetched == null ? indexed : indexed.tailSet(fetched, false)).iterator();
        unread = rest;
      }
      while (rest.hasNext()) {
        fetched = rest.next();
        if (!senders.containsKey(fetched.entry().sender)) {
          meet(fetched);
          return;
        }
      }
    }
  }

  private final FrontIndex index;
  private final Map<Key, Sender> senders = new HashMap<>();
  private Line byAge;
  private Line byFewest;
  private boolean isTurnOfAge;

  /** How many changes of the index it has seen. */
  private long seen;

  Fronts(FrontIndex index) {
    this.index = index;
    this.byAge = new Line(Front.Order.OLDEST);
    this.byFewest = new Line(Front.Order.FEWEST);
    this.seen = index.fronts.added();
  }

  /** Takes in the senders that have had news since the last call. */
  void catchUp() {
    byAge.unread = null;
    byFewest.unread = null;
    for (Front front : index.fronts.addedSince(seen)) {
      if (senders.get(front.entry().sender) instanceof Sender sender) {
        sender.queue = front.entry().queue;
        if (sender.waiting == null) {
          goOn(sender, sender.nextNonce);
        }
      } else {
        meet(front);
      }
    }
    seen = index.fronts.added();
  }

  void beginLastPlaces() {
    List<Choice> left = byAge.waiting.stream().filter(Choice::isWaiting).toList();
    byAge = new Line(Front.Order.OLDEST_FOR_LAST_PLACES);
    byFewest = new Line(Front.Order.FEWEST_FOR_LAST_PLACES);
    isTurnOfAge = false;
    left.forEach(this::enter);
  }

  /** The caller must then have the sender {@link #goOn}, or {@link #standAside}. */
  @Nullable Choice poll() {
    isTurnOfAge = !isTurnOfAge;
    Line line = isTurnOfAge ? byAge : byFewest;
    line.fetchOne();
    while (line.waiting.poll() instanceof Choice next) {
      if (next.isWaiting()) {
        return next;
      }
    }
    return null;
  }

  /** The sender's next choice is its first ready transaction from this nonce on. */
  void goOn(Sender sender, long nonce) {
    sender.nextNonce = nonce;
    sender.waiting = null;
    if (sender.queue.readyFrom(nonce) instanceof PooledTransaction next) {
      enter(new Choice(sender, new Front(next, sender.held)));
    }
  }

  /** It is not chosen again until its sender is told to {@link #goOn}. */
  void standAside(Choice choice) {
    choice.sender.waiting = new Choice(choice.sender, choice.front);
  }

  /** The next transaction of each sender that has one. */
  Stream<Front> open() {
    return Stream.concat(
        senders.values().stream()
            .map(sender -> sender.waiting == null ? null : sender.waiting.front)
            .filter(Objects::nonNull),
        index.fronts.stream().filter(front -> !senders.containsKey(front.entry().sender)));
  }

  private void meet(Front first) {
    Sender sender = new Sender(first);
    senders.put(first.entry().sender, sender);
    enter(new Choice(sender, first));
  }

  private void enter(Choice choice) {
    choice.sender.waiting = choice;
    byAge.waiting.add(choice);
    byFewest.waiting.add(choice);
  }
}
