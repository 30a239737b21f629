package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import org.jspecify.annotations.Nullable;

/** Each sender's transactions in nonce order, within the pool's bounds (X11). Not thread-safe. */
final class SenderQueues {
  final FrontIndex fronts = new FrontIndex();
  final Rechecks rechecks = new Rechecks();

  private final PoolLimits limits;
  private final WaitLimit waitLimit;
  private final BiConsumer<PooledTransaction, RankedTransaction> ranked;
  private final Consumer<Transaction> gone;
  private final Map<Key, SenderQueue> queues = new HashMap<>();
  private final Map<Hash, PooledTransaction> byHash = new LinkedHashMap<>();
  private final EvictionOrder order = new EvictionOrder();

  /** The queues that have a gap, with first those whose turn to be checked is next. */
  private final SequencedSet<SenderQueue> gapped = new LinkedHashSet<>();

  private int readyCount;

  /** Unsigned. No entry expires before this block, so most heads need no search. */
  private long firstExpiry = Validity.Valid.NO_EXPIRY;

  /**
   * @param ranked hears of each that enters, becomes ready or stops being so
   * @param gone hears of each that is dropped or replaced, or whose nonce another has used
   */
  SenderQueues(
      PoolLimits limits,
      WaitLimit waitLimit,
      BiConsumer<PooledTransaction, RankedTransaction> ranked,
      Consumer<Transaction> gone) {
    this.limits = limits;
    this.waitLimit = waitLimit;
    this.ranked = ranked;
    this.gone = gone;
  }

  @Nullable PooledTransaction get(Hash hash) {
    return byHash.get(hash);
  }

  /** Oldest first. */
  Collection<PooledTransaction> entries() {
    return byHash.values();
  }

  int size() {
    return byHash.size();
  }

  boolean isFirstOfItsSender(PooledTransaction entry) {
    return queueOf(entry.sender).entries.firstKey() == entry.nonce;
  }

  boolean has(Key sender, long nonce) {
    return queues.get(sender) instanceof SenderQueue queue && queue.entries.containsKey(nonce);
  }

  /** Whether it holds one of this sender's with this nonce, or one of the next few. */
  boolean hasFrom(Key sender, long nonce, int few) {
    return queues.get(sender) instanceof SenderQueue queue
        && queue.entries.ceilingKey(nonce) instanceof Long next
        && Long.compareUnsigned(next - nonce, few) <= 0;
  }

  int readyCount() {
    return readyCount;
  }

  /** Whether there is no room for one more of the least weight. */
  boolean isFull() {
    return order.weight() + limits.leastWeight() > limits.bytes();
  }

  /** Some senders' first transactions that are not ready, and other senders' at the next call. */
  List<PooledTransaction> nextBehindGaps(int most) {
    List<PooledTransaction> firsts = new ArrayList<>();
    for (int looks = gapped.size(); looks > 0 && firsts.size() < most; looks--) {
      SenderQueue queue = gapped.getFirst();
      gapped.addLast(queue);
      if (queue.front == null) {
        firsts.add(queue.entries.firstEntry().getValue());
      }
    }
    return firsts;
  }

  /** The caller must remove them. */
  List<PooledTransaction> expiredAt(long number) {
    List<PooledTransaction> expired = new ArrayList<>();
    if (Long.compareUnsigned(number, firstExpiry) >= 0) {
      firstExpiry = Validity.Valid.NO_EXPIRY;
      for (PooledTransaction entry : entries()) {
        if (Long.compareUnsigned(number, entry.lastBlock) >= 0) {
          expired.add(entry);
        } else {
          noteExpiry(entry);
        }
      }
    }
    return expired;
  }

  private void noteExpiry(PooledTransaction entry) {
    if (Long.compareUnsigned(entry.lastBlock, firstExpiry) < 0) {
      firstExpiry = entry.lastBlock;
    }
  }

  /** The nonce that would follow on from the account's and from those pooled. */
  long nextNonce(Key sender, long accountNonce) {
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

  long accountNonceOf(PooledTransaction entry) {
    return queueOf(entry.sender).accountNonce;
  }

  SubmitResult add(PooledTransaction entry, long accountNonce) {
    setAccountNonce(entry.sender, accountNonce);
    SenderQueue known = queues.get(entry.sender);
    SenderQueue queue = known != null ? known : new SenderQueue(accountNonce, entry.arrival);
    PooledTransaction rival = queue.entries.get(entry.nonce);
    if (rival != null && Tips.refusal(entry.tip, rival.tip) instanceof SubmitResult outbid) {
      return outbid;
    }
    order.remove(queue);
    String noRoom = makeRoom(queue, entry, rival);
    if (noRoom == null) {
      if (rival != null) {
        unlink(queue, rival);
        gone.accept(rival.transaction);
      }
      link(queue, entry);
    }
    putBack(entry.sender, queue);
    return noRoom == null ? new SubmitResult.Added() : new SubmitResult.Full(noRoom);
  }

  /** Takes an entry out, which leaves a gap before its sender's later ones. */
  void remove(PooledTransaction entry) {
    change(entry.sender, queue -> cut(queue, entry));
  }

  /** Lets go of an entry, and of its sender's later ones, which cannot run without it. */
  void dropFrom(PooledTransaction entry) {
    change(
        entry.sender,
        queue -> {
          while (queue.entries.containsKey(entry.nonce)) {
            dropLast(queue);
          }
        });
  }

  /** Takes out an entry that a block has used, and moves its account's nonce past it. */
  void include(PooledTransaction entry) {
    change(
        entry.sender,
        queue -> {
          unlink(queue, entry);
          moveTo(queue, entry.nonce + 1);
        });
  }

  /** Entries below the new nonce can never run on this chain. */
  void setAccountNonce(Key sender, long accountNonce) {
    SenderQueue known = queues.get(sender);
    if (known != null && known.accountNonce != accountNonce) {
      change(sender, queue -> moveTo(queue, accountNonce));
    }
  }

  /** Call once for each check, so that a gap that stays can be told from one that is closing. */
  void ageGaps() {
    for (SenderQueue queue : gapped) {
      if (queue.prospect() != SenderQueue.Prospect.STUCK) {
        order.remove(queue);
        queue.checksAtGap++;
        order.add(queue);
      }
    }
  }

  /** The sender's first transaction, if it is ready. */
  @Nullable Front frontOf(Key sender) {
    return queues.get(sender) instanceof SenderQueue queue ? queue.front : null;
  }

  /** The ready transaction that follows this one, which may itself have left. */
  @Nullable PooledTransaction readyAfter(PooledTransaction entry) {
    SenderQueue queue = queues.get(entry.sender);
    return queue == null ? null : queue.readyAt(Math.max(entry.nonce + 1, queue.accountNonce));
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
        long mean = (order.weight() + own.weight) / Math.max(1, queues.size());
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
      dropLast(own);
    }
    return hasLater;
  }

  private void evictFrom(SenderQueue queue) {
    change(queue.last().sender, this::dropLast);
  }

  private void change(Key sender, Consumer<SenderQueue> change) {
    SenderQueue queue = queueOf(sender);
    order.remove(queue);
    change.accept(queue);
    putBack(sender, queue);
  }

  private void putBack(Key sender, SenderQueue queue) {
    order.add(queue);
    fronts.update(queue);
    if (queue.futureWeight > 0) {
      gapped.add(queue);
    } else {
      gapped.remove(queue);
    }
    if (queue.entries.isEmpty()) {
      queues.remove(sender);
    } else {
      queues.put(sender, queue);
    }
  }

  private void dropLast(SenderQueue queue) {
    PooledTransaction last = queue.last();
    cut(queue, last);
    gone.accept(last.transaction);
  }

  private void cut(SenderQueue queue, PooledTransaction entry) {
    unlink(queue, entry);
    if (entry.ready) {
      demote(queue, entry.nonce);
    }
  }

  private void link(SenderQueue queue, PooledTransaction entry) {
    queue.put(entry);
    noteExpiry(entry);
    rechecks.add(entry);
    byHash.put(entry.transaction.hash(), entry);
    if (entry.nonce < queue.firstGap) {
      setReady(queue, entry, true);
    } else if (entry.nonce > queue.firstGap) {
      ranked.accept(entry, RankedTransaction.notReady(entry.transaction));
    } else {
      promote(queue);
    }
  }

  private void unlink(SenderQueue queue, PooledTransaction entry) {
    queue.remove(entry);
    countReady(entry, entry.ready ? -1 : 0);
    rechecks.remove(entry);
    byHash.remove(entry.transaction.hash());
  }

  private void moveTo(SenderQueue queue, long accountNonce) {
    for (PooledTransaction stale : List.copyOf(queue.entries.headMap(accountNonce).values())) {
      unlink(queue, stale);
      gone.accept(stale.transaction);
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
    countReady(entry, Boolean.compare(ready, entry.ready));
    queue.setReady(entry, ready);
    ranked.accept(
        entry,
        ready
            ? new RankedTransaction(
                entry.transaction, queue.worth(), entry.nonce - queue.accountNonce)
            : RankedTransaction.notReady(entry.transaction));
  }

  private void countReady(PooledTransaction entry, int by) {
    readyCount += by;
    waitLimit.readyChanged(entry.priority, by);
  }

  private SenderQueue queueOf(Key sender) {
    return requireNonNull(queues.get(sender));
  }
}
