package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import kestrel.crypto.Hash;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.LastPlaces;
import kestrel.protocol.wire.Wants;
import kestrel.txpool.Fronts.Choice;
import org.jspecify.annotations.Nullable;

/**
 * The pool's offer for one block (X11): by rank, with nonces rising. It takes in what arrives while
 * the block is built. Once a transaction is left out, its sender's others are passed over. A batch
 * ends where the block's {@link LastPlaces} would begin, since they have another order.
 *
 * <p>One thread at a time may use it, but for {@link #isPassedOver}.
 */
public final class Selection implements Candidates {
  private static final long NEVER = Long.MAX_VALUE;

  /** Drawing takes time and the pool's lock, and the builder can do nothing meanwhile. */
  private static final int MAX_BATCH = 4096;

  /** Reports are free, and thousands can go stale at once. They must not use up the time. */
  private static final int MAX_REPORTS_LEFT_OUT = 2000;

  private final TransactionPool pool;
  private final Header parent;
  private final Set<Hash> shunned;
  private final Fronts fronts;
  private final List<Choice> drawn = new ArrayList<>();
  private final AtomicInteger reportsLeftOut = new AtomicInteger();

  /** The {@link Latecomers} whose turn has come, and who wait until nobody else is left. */
  private final List<Choice> givingWay = new ArrayList<>();

  /** Most blocks leave nothing out, and never need it. */
  private volatile @Nullable Map<Transaction, Choice> drawnByTransaction;

  /** Null until the first batch of a pass. */
  private @Nullable Set<PooledTransaction> latecomers;

  /** Those from this one on in {@link #drawn} are to be offered again. */
  private int firstUntried = Integer.MAX_VALUE;

  private int limit;
  private int placesLeft;
  private boolean isInLastPlaces;

  /** Call under the pool's lock. */
  Selection(TransactionPool pool, Header parent, int limit, Set<Hash> shunned) {
    this.pool = pool;
    this.parent = parent;
    this.limit = limit;
    this.placesLeft = limit;
    this.shunned = shunned;
    this.fronts = new Fronts(pool.queues().fronts);
  }

  /**
   * Begins another pass, for a builder that stopped and has these so far. What it had drawn after
   * the last of them is offered again.
   */
  public void resume(Set<Hash> taken, int newLimit) {
    limit = newLimit;
    placesLeft = limit - taken.size();
    firstUntried = drawn.size();
    while (firstUntried > 0
        && !taken.contains(drawn.get(firstUntried - 1).front.entry().transaction.hash())) {
      firstUntried--;
    }
    latecomers = null;
  }

  @Override
  public List<Transaction> nextBatch() {
    return nextBatch(MAX_BATCH);
  }

  /** It takes the lock once, since each time it may have to queue behind every admission. */
  @Override
  public List<Transaction> nextBatch(int wanted) {
    return pool.forBuilder(() -> {
      fronts.catchUp();
      if (latecomers == null) {
        beginPass();
      }
      int lastPlaces = LastPlaces.among(limit);
      if (placesLeft <= lastPlaces && !isInLastPlaces) {
        isInLastPlaces = true;
        fronts.beginLastPlaces();
      }
      // One place and many refusals must not mean a wait for the lock with each.
      int places = isInLastPlaces ? lastPlaces : Math.min(wanted, placesLeft - lastPlaces);
      return draw(Math.min(Math.max(places, lastPlaces / 4), MAX_BATCH));
    });
  }

  private void beginPass() {
    endGivingWay();
    while (drawn.size() > firstUntried) {
      offerAgain(drawn.removeLast());
    }
    firstUntried = Integer.MAX_VALUE;
    int ready = pool.queues().readyCount();
    if (ready > limit && ready - (limit - placesLeft) <= Latecomers.longestQueue(placesLeft)) {
      latecomers = Latecomers.among(fronts.open(), placesLeft);
    }
  }

  private void endGivingWay() {
    latecomers = Set.of();
    givingWay.forEach(this::offerAgain);
    givingWay.clear();
  }

  private void offerAgain(Choice choice) {
    fronts.goOn(choice.sender, choice.front.entry().nonce);
  }

  private @Nullable Choice next() {
    while (fronts.poll() instanceof Choice choice) {
      if (!requireNonNull(latecomers).contains(choice.front.entry())) {
        return choice;
      }
      fronts.standAside(choice);
      givingWay.add(choice);
    }
    endGivingWay();
    return fronts.poll();
  }

  private List<Transaction> draw(int batchSize) {
    List<Transaction> batch = new ArrayList<>();
    while (batch.size() < batchSize && next() instanceof Choice choice) {
      PooledTransaction entry = choice.front.entry();
      if (!entry.isPooled() || !entry.ready) {
        offerAgain(choice); // Whatever has taken its place.
      } else if (resumeAt(choice) == NEVER || shunned.contains(entry.transaction.hash())) {
        fronts.standAside(choice);
      } else {
        drawn.add(choice);
        if (drawnByTransaction instanceof Map<Transaction, Choice> index) {
          index.put(entry.transaction, choice);
        }
        batch.add(entry.transaction);
        fronts.goOn(choice.sender, entry.nonce + 1);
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
    return Math.min(limit, pool.size());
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
    Choice choice = requireNonNull(indexDrawn().get(transaction));
    PooledTransaction entry = choice.front.entry();
    if (Wants.isReport(entry.priority)) {
      reportsLeftOut.incrementAndGet();
    }
    pool.queues().rechecks.suspect(entry);
    long next = pool.nonceAt(parent, entry.sender);
    choice.sender.resumeAt = entry.nonce < next ? next : NEVER;
  }

  @Override
  public boolean isPassedOver(Transaction transaction) {
    return drawnByTransaction instanceof Map<Transaction, Choice> index
        && index.get(transaction) instanceof Choice choice
        && choice.front.entry().nonce < resumeAt(choice);
  }

  private Map<Transaction, Choice> indexDrawn() {
    if (drawnByTransaction instanceof Map<Transaction, Choice> index) {
      return index;
    }
    Map<Transaction, Choice> index = new ConcurrentHashMap<>();
    drawn.forEach(choice -> index.put(choice.front.entry().transaction, choice));
    drawnByTransaction = index;
    return index;
  }

  private long resumeAt(Choice choice) {
    return Wants.isReport(choice.front.priority()) && reportsLeftOut.get() >= MAX_REPORTS_LEFT_OUT
        ? NEVER
        : choice.sender.resumeAt;
  }
}
