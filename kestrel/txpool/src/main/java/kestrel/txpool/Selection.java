package kestrel.txpool;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.LastPlaces;
import kestrel.protocol.wire.Wants;
import org.jspecify.annotations.Nullable;

/**
 * The pool's offer for one block (X11): by rank, with nonces rising. Once a transaction is left
 * out, its sender's others are passed over. A batch ends where the block's {@link LastPlaces} would
 * begin, since they have another order.
 */
final class Selection implements Candidates {
  private static final long NEVER = Long.MAX_VALUE;

  /** Drawing takes time and the pool's lock, and the builder can do nothing meanwhile. */
  private static final int MAX_BATCH = 4096;

  /** Reports are free, and thousands can go stale at once. They must not use up the time. */
  private static final int MAX_REPORTS_LEFT_OUT = 2000;

  private final int pooled;
  private final int limit;
  private final Set<Hash> shunned;
  private final Object poolLock;
  private final SenderQueues queues;
  private final Fronts fronts;
  private final ToLongFunction<Key> nonceAtParent;
  private final Map<Hash, PooledTransaction> drawn = new ConcurrentHashMap<>();

  /** For some senders, the lowest nonce that is still worth trying. */
  private final Map<Key, Long> resumeAt = new ConcurrentHashMap<>();

  private final AtomicInteger reportsLeftOut = new AtomicInteger();

  /** The {@link Latecomers} whose turn has come, and who wait until nobody else is left. */
  private final List<Front> givingWay = new ArrayList<>();

  private Set<PooledTransaction> latecomers;
  private int placesLeft;
  private boolean isInLastPlaces;

  /** Call under the pool's lock. */
  Selection(
      SenderQueues queues,
      Set<Hash> taken,
      int limit,
      Set<Hash> shunned,
      Object poolLock,
      ToLongFunction<Key> nonceAtParent) {
    this.queues = queues;
    this.pooled = queues.size();
    this.limit = limit;
    this.placesLeft = limit - taken.size();
    this.fronts = new Fronts(queues.fronts);
    this.shunned = shunned;
    this.poolLock = poolLock;
    this.nonceAtParent = nonceAtParent;
    List<Front> resumed = after(taken);
    resumed.forEach(fronts::add);
    Stream<Front> open =
        Stream.concat(
            resumed.stream(),
            queues.fronts.all().filter(front -> fronts.isInIndexOnly(front.entry().sender)));
    this.latecomers =
        queues.readyCount() > limit
                && queues.readyCount() - taken.size() <= Latecomers.longestQueue(placesLeft)
            ? Latecomers.among(open, queues::readyAfter, placesLeft)
            : Set.of();
  }

  /** For each sender that the block holds some of, its first ready one that it does not hold. */
  private List<Front> after(Set<Hash> taken) {
    List<Front> open = new ArrayList<>();
    for (Hash hash : taken) {
      if (queues.get(hash) instanceof PooledTransaction held
          && queues.frontOf(held.sender) instanceof Front first
          && fronts.takeOver(held.sender)) {
        PooledTransaction entry = first.entry();
        while (entry != null && taken.contains(entry.transaction.hash())) {
          entry = queues.readyAfter(entry);
        }
        if (entry != null) {
          open.add(new Front(entry, first.held()));
        }
      }
    }
    return open;
  }

  /** It takes the lock once, since each time it may have to queue behind every admission. */
  @Override
  public List<Transaction> nextBatch() {
    int lastPlaces = LastPlaces.among(limit);
    if (placesLeft <= lastPlaces && !isInLastPlaces) {
      isInLastPlaces = true;
      fronts.beginLastPlaces();
    }
    // One place and many refusals must not mean a wait for the lock with each.
    int wanted = isInLastPlaces ? lastPlaces : Math.max(placesLeft - lastPlaces, lastPlaces / 4);
    synchronized (poolLock) {
      return draw(Math.min(wanted, MAX_BATCH));
    }
  }

  private @Nullable Front next() {
    while (fronts.poll() instanceof Front front) {
      if (!latecomers.contains(front.entry())) {
        return front;
      }
      givingWay.add(front);
    }
    latecomers = Set.of();
    givingWay.forEach(fronts::add);
    givingWay.clear();
    return fronts.poll();
  }

  private List<Transaction> draw(int batchSize) {
    List<Transaction> batch = new ArrayList<>();
    while (batch.size() < batchSize && next() instanceof Front front) {
      PooledTransaction entry = front.entry();
      if (resumeAt(entry) != NEVER && !shunned.contains(entry.transaction.hash())) {
        drawn.put(entry.transaction.hash(), entry);
        batch.add(entry.transaction);
        if (queues.readyAfter(entry) instanceof PooledTransaction next) {
          fronts.add(new Front(next, front.held()));
        }
      }
    }
    return batch;
  }

  @Override
  public int limit() {
    return limit;
  }

  @Override
  public int expected() {
    return Math.min(limit, pooled);
  }

  @Override
  public boolean keepsMost() {
    return true;
  }

  @Override
  public void taken() {
    placesLeft--;
  }

  /** The pool may lag the block's parent, and a nonce that is merely used bars no later one. */
  @Override
  public void leftOut(Transaction transaction) {
    PooledTransaction entry = entryOf(transaction);
    if (Wants.isReport(entry.priority)) {
      reportsLeftOut.incrementAndGet();
    }
    queues.rechecks.suspect(entry);
    long next = nonceAtParent.applyAsLong(entry.sender);
    resumeAt.put(entry.sender, entry.nonce < next ? next : NEVER);
  }

  @Override
  public boolean isPassedOver(Transaction transaction) {
    PooledTransaction entry = entryOf(transaction);
    return entry.nonce < resumeAt(entry);
  }

  private long resumeAt(PooledTransaction entry) {
    return Wants.isReport(entry.priority) && reportsLeftOut.get() >= MAX_REPORTS_LEFT_OUT
        ? NEVER
        : resumeAt.getOrDefault(entry.sender, 0L);
  }

  private PooledTransaction entryOf(Transaction transaction) {
    return Objects.requireNonNull(drawn.get(transaction.hash()));
  }
}
