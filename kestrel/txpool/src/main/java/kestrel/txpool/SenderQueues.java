package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.Lineup;
import kestrel.protocol.block.RankedTransaction;
import org.jspecify.annotations.Nullable;

/**
 * Each sender's transactions in nonce order, within the pool's bounds (X11). The pool's lock guards
 * it.
 */
public final class SenderQueues {
  interface Observer {
    /** It has entered, or has become ready or stopped being so. */
    void ranked(PooledTransaction entry, RankedTransaction rank);

    void readyChanged(PooledTransaction entry, int by);

    /** It is dropped or replaced, or another has used its nonce. */
    void gone(PooledTransaction entry);
  }

  private static final Comparator<PooledTransaction> OLDEST_FIRST =
      Comparator.comparingLong(entry -> entry.arrival);
  private static final Comparator<PooledTransaction> FIRST_TO_EXPIRE =
      Comparator.<PooledTransaction>comparingLong(entry -> entry.lastBlock ^ Long.MIN_VALUE)
          .thenComparing(OLDEST_FIRST);

  final FrontIndex fronts = new FrontIndex();
  final Rechecks rechecks = new Rechecks();

  private final PoolLimits limits;
  private final KnownTransactions known;
  private final Observer observer;
  private final Map<Key, SenderQueue> queues = new HashMap<>();
  private final EvictionOrder order = new EvictionOrder();
  private final Lineup<PooledTransaction> byAge = new Lineup<>();
  private final Lineup<PooledTransaction>.Order byExpiry =
      byAge.orderBy(FIRST_TO_EXPIRE, FrontIndex.MOST_UNSORTED);
  private final NavigableSet<PooledTransaction> notReady = new TreeSet<>(OLDEST_FIRST);

  /** The queues that have a gap, with first those whose turn to be checked is next. */
  private final SequencedSet<SenderQueue> gapped = new LinkedHashSet<>();

  /** Those of them that have not yet waited long enough to count as stuck. */
  private final Set<SenderQueue> ageing = new LinkedHashSet<>();

  /** Unsigned. No entry expires before this block, so most heads need no sorting. */
  private long firstExpiry = Validity.Valid.NO_EXPIRY;

  SenderQueues(PoolLimits limits, KnownTransactions known, Observer observer) {
    this.limits = limits;
    this.known = known;
    this.observer = observer;
  }

  int size() {
    return byAge.size();
  }

  public boolean has(Key sender, long nonce) {
    return queues.get(sender) instanceof SenderQueue queue && queue.entries.containsKey(nonce);
  }

  /** Whether it holds one of this sender's with this nonce, or a later one. */
  public boolean hasFrom(Key sender, long nonce) {
    return queues.get(sender) instanceof SenderQueue queue
        && Long.compareUnsigned(nonce, queue.last().nonce) <= 0;
  }

  /** The one after all that it holds of this sender's, gaps or not. */
  public long nonceAfterLast(Key sender, long accountNonce) {
    return hasFrom(sender, accountNonce)
        ? requireNonNull(queues.get(sender)).last().nonce + 1
        : accountNonce;
  }

  int readyCount() {
    return byAge.size() - notReady.size();
  }

  /** A view of one sender's by nonce, or with null of everyone's, oldest first. */
  Collection<PooledTransaction> behindGaps(@Nullable Key sender) {
    if (sender == null) {
      return notReady;
    }
    return queues.get(sender) instanceof SenderQueue queue
        ? queue.entries.tailMap(queue.firstGap).values()
        : List.of();
  }

  /** Whether there is no room for one more of the least weight. */
  public boolean isFull() {
    return order.weight() + limits.leastWeight() > limits.bytes();
  }

  /** Some senders' first transactions that are not ready, and other senders' at the next call. */
  List<PooledTransaction> nextBehindGaps(int most) {
    List<PooledTransaction> firsts = new ArrayList<>();
    int mostLooks = Math.min(gapped.size(), Rechecks.LOOKS_PER_CHECK * most);
    for (int looks = mostLooks; looks > 0 && firsts.size() < most; looks--) {
      SenderQueue queue = gapped.getFirst();
      gapped.addLast(queue);
      if (queue.front == null) {
        firsts.add(queue.entries.firstEntry().getValue());
      }
    }
    return firsts;
  }

  void removeExpiredAt(long number) {
    while (Long.compareUnsigned(number, firstExpiry) >= 0) {
      NavigableSet<PooledTransaction> sorted = byExpiry.sorted();
      firstExpiry = sorted.isEmpty() ? Validity.Valid.NO_EXPIRY : sorted.first().lastBlock;
      if (Long.compareUnsigned(number, firstExpiry) >= 0) {
        remove(sorted.first());
      }
    }
  }

  /** Lets go of what came before these steps, and of its senders' later ones. */
  void dropAddedBefore(long ifReady, long ifNotReady) {
    while (byAge.oldest() instanceof PooledTransaction entry && entry.addedAt < ifReady) {
      dropFrom(entry);
    }
    while (!notReady.isEmpty() && notReady.first().addedAt < ifNotReady) {
      dropFrom(notReady.first());
    }
  }

  /** The nonce that would follow on from the account's and from those pooled. */
  public long nextNonce(Key sender, long accountNonce) {
    SenderQueue queue = queues.get(sender);
    long next =
        queue != null && queue.accountNonce <= accountNonce
            ? Math.max(accountNonce, queue.firstGap)
            : accountNonce;
    while (queue != null && queue.entries.containsKey(next)) {
      next++;
    }
    return next;
  }

  SubmitResult add(PooledTransaction entry, long accountNonce) {
    setAccountNonce(entry.sender, accountNonce);
    SenderQueue queue =
        queues.computeIfAbsent(
            entry.sender, sender -> new SenderQueue(sender, accountNonce, entry.arrival));
    PooledTransaction rival = queue.entries.get(entry.nonce);
    if (rival != null && Tips.refusal(entry.tip, rival.tip) instanceof SubmitResult outbid) {
      return outbid;
    }
    order.remove(queue);
    String noRoom = makeRoom(queue, entry, rival);
    if (noRoom == null) {
      if (rival != null) {
        unlink(rival);
        observer.gone(rival);
      }
      link(queue, entry);
    }
    putBack(queue);
    return noRoom == null ? new SubmitResult.Added() : new SubmitResult.Full(noRoom);
  }

  /** Takes an entry out, which leaves a gap before its sender's later ones. */
  public void remove(PooledTransaction entry) {
    change(entry.queue, _ -> drop(entry));
  }

  /** Lets go of an entry, and of its sender's later ones, which cannot run without it. */
  void dropFrom(PooledTransaction entry) {
    change(
        entry.queue,
        queue -> {
          while (entry.isPooled()) {
            drop(queue.last());
          }
        });
  }

  /** Takes out an entry that a block has used, and moves its account's nonce past it. */
  void include(PooledTransaction entry) {
    change(
        entry.queue,
        queue -> {
          unlink(entry);
          moveTo(queue, entry.nonce + 1);
        });
  }

  /** Entries below the new nonce can never run on this chain. */
  void setAccountNonce(Key sender, long accountNonce) {
    if (queues.get(sender) instanceof SenderQueue queue && queue.accountNonce != accountNonce) {
      change(queue, _ -> moveTo(queue, accountNonce));
    }
  }

  /** Call once for each check, so that a gap that stays can be told from one that is closing. */
  void ageGaps() {
    for (SenderQueue queue : List.copyOf(ageing)) {
      order.remove(queue);
      queue.checksAtGap++;
      order.add(queue);
      noteGap(queue);
    }
  }

  /**
   * Drops what ranks below the entry until it fits, or else says why it cannot. Its own queue is
   * out of the order meanwhile, and so is compared with the others as it would be with the entry.
   */
  private @Nullable String makeRoom(
      SenderQueue own, PooledTransaction entry, @Nullable PooledTransaction rival) {
    if (rival == null && own.entries.size() >= limits.perSender() && !giveWay(own, entry)) {
      return "the sender has " + limits.perSender() + " transactions waiting; no priority would do";
    }
    long extra = entry.weight - (rival == null ? 0 : rival.weight);
    return entry.nonce > own.firstGap
        ? makeRoomForFuture(own, entry, extra)
        : makeRoomForReady(own, entry, extra);
  }

  private @Nullable String makeRoomForFuture(SenderQueue own, PooledTransaction entry, long extra) {
    // A reorg may have left more than the bound behind gaps, which are about to be filled.
    long bound = Math.max(limits.futureWeight(), order.futureWeight() + own.futureWeight);
    while (isOverfull(own, extra) || order.futureWeight() + own.futureWeight + extra > bound) {
      SenderQueue other = order.firstWithAGap();
      if (other != null && EvictionOrder.yieldsGap(other, own, extra)) {
        evictFrom(other);
      } else if (!giveWay(own, entry)) {
        return "there is no room behind nonce gaps; no priority would do, so send nonce %d first"
            .formatted(own.firstGap);
      }
    }
    return null;
  }

  private @Nullable String makeRoomForReady(SenderQueue own, PooledTransaction entry, long extra) {
    long worth =
        Long.compareUnsigned(entry.priority, own.worth()) < 0 ? entry.priority : own.worth();
    while (isOverfull(own, extra)) {
      if (order.firstWithAGap() instanceof SenderQueue other) {
        evictFrom(other);
      } else if (!giveWay(own, entry)) {
        int holders = queues.size() - (own.entries.isEmpty() ? 1 : 0);
        long mean = (order.weight() + own.weight) / Math.max(1, holders);
        SenderQueue other = order.cheapestRun(mean);
        if (other == null) {
          return "the sender holds more than its share of a full pool; no priority would do";
        }
        long holds = own.weight + extra;
        int dearer = Long.compareUnsigned(worth, other.worth());
        boolean outranks = dearer > 0 || (dearer == 0 && holds < other.weight);
        if (!outranks && !EvictionOrder.isSmall(holds, mean)) {
          return ("it needs a priority of at least %s, as do its sender's earlier transactions;"
                  + " sign them again in a new era, or with a higher tip")
              .formatted(PooledTransaction.unsigned(other.worth()).add(BigInteger.ONE));
        }
        evictFrom(other);
      }
    }
    return null;
  }

  private boolean isOverfull(SenderQueue own, long extra) {
    return order.weight() + own.weight + extra > limits.bytes();
  }

  /** Drops the queue's last entry if that could run only after the newcomer. */
  private boolean giveWay(SenderQueue own, PooledTransaction newcomer) {
    boolean hasLater = own.entries.higherKey(newcomer.nonce) != null;
    if (hasLater) {
      drop(own.last());
    }
    return hasLater;
  }

  private void evictFrom(SenderQueue queue) {
    remove(queue.last());
  }

  private void change(SenderQueue queue, Consumer<SenderQueue> change) {
    order.remove(queue);
    change.accept(queue);
    putBack(queue);
  }

  private void putBack(SenderQueue queue) {
    order.add(queue);
    fronts.update(queue);
    if (queue.futureWeight > 0 || queue.isGapped) {
      noteGap(queue);
    }
    if (queue.entries.isEmpty()) {
      queues.remove(queue.sender);
    }
  }

  private void noteGap(SenderQueue queue) {
    queue.isGapped = queue.futureWeight > 0;
    setMember(gapped, queue, queue.isGapped);
    setMember(ageing, queue, queue.isGapped && queue.prospect() != SenderQueue.Prospect.STUCK);
  }

  private static <T> void setMember(Set<T> set, T member, boolean isIn) {
    if (isIn) {
      set.add(member);
    } else {
      set.remove(member);
    }
  }

  private void drop(PooledTransaction entry) {
    unlink(entry);
    if (entry.ready) {
      demote(entry.queue, entry.nonce);
    }
    observer.gone(entry);
  }

  private void link(SenderQueue queue, PooledTransaction entry) {
    entry.queue = queue;
    entry.known = known.open(entry.transaction.hash());
    entry.known.pooled = entry;
    entry.byAge = byAge.add(entry);
    queue.put(entry);
    rechecks.add(entry);
    if (Long.compareUnsigned(entry.lastBlock, firstExpiry) < 0) {
      firstExpiry = entry.lastBlock;
    }
    if (entry.nonce == queue.firstGap) {
      promote(queue);
    } else {
      setReady(queue, entry, entry.nonce < queue.firstGap);
    }
  }

  private void unlink(PooledTransaction entry) {
    entry.queue.remove(entry);
    if (entry.ready) {
      observer.readyChanged(entry, -1);
    } else {
      notReady.remove(entry);
    }
    rechecks.remove(entry);
    byAge.remove(entry.byAge);
    entry.known.pooled = null;
    known.closeIfUnused(entry.known);
  }

  private void moveTo(SenderQueue queue, long accountNonce) {
    while (!queue.entries.isEmpty() && queue.entries.firstKey() < accountNonce) {
      PooledTransaction stale = queue.entries.firstEntry().getValue();
      unlink(stale);
      observer.gone(stale);
    }
    if (accountNonce < queue.accountNonce) {
      demote(queue, accountNonce);
    }
    queue.accountNonce = accountNonce;
    queue.firstGap = Math.max(queue.firstGap, accountNonce);
    promote(queue);
    // What has just run may have emptied the account.
    if (queue.readyAt(accountNonce) instanceof PooledTransaction first) {
      rechecks.suspect(first);
    }
  }

  private void promote(SenderQueue queue) {
    for (PooledTransaction next;
        (next = queue.entries.get(queue.firstGap)) != null;
        queue.firstGap++) {
      queue.checksAtGap = 0;
      queue.hasAdvanced = true;
      setReady(queue, next, true);
    }
  }

  private void demote(SenderQueue queue, long gap) {
    for (PooledTransaction entry : queue.entries.subMap(gap, queue.firstGap).values()) {
      setReady(queue, entry, false);
    }
    queue.firstGap = gap;
  }

  private void setReady(SenderQueue queue, PooledTransaction entry, boolean ready) {
    if (ready != entry.ready) {
      observer.readyChanged(entry, ready ? 1 : -1);
    }
    setMember(notReady, entry, !ready);
    queue.setReady(entry, ready);
    observer.ranked(
        entry,
        ready
            ? new RankedTransaction(
                entry.transaction, queue.worth(), entry.nonce - queue.accountNonce)
            : RankedTransaction.notReady(entry.transaction));
  }
}
