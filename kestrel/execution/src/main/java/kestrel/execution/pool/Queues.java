package kestrel.execution.pool;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import kestrel.codec.Transaction;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** Each sender's transactions in nonce order, within the pool's bounds. Not thread-safe. */
final class Queues {
  /** The entries from {@code accountNonce} up to {@code firstGap} are the ready ones. */
  private static final class Queue {
    final TreeMap<Long, Entry> entries = new TreeMap<>();
    long accountNonce;
    long firstGap;

    Queue(long accountNonce) {
      this.accountNonce = accountNonce;
      this.firstGap = accountNonce;
    }
  }

  private final Limits limits;
  private final BiConsumer<Transaction, Fate> tell;
  private final Map<Key, Queue> queues = new HashMap<>();
  private final Map<Hash, Entry> byHash = new LinkedHashMap<>();
  private final TreeSet<Entry> byWorth = new TreeSet<>(Entry.BEST_FIRST);
  private long bytes;
  private int ready;

  Queues(Limits limits, BiConsumer<Transaction, Fate> tell) {
    this.limits = limits;
    this.tell = tell;
  }

  @Nullable Entry get(Hash hash) {
    return byHash.get(hash);
  }

  /** Oldest first. */
  Collection<Entry> entries() {
    return byHash.values();
  }

  int size() {
    return byHash.size();
  }

  boolean isFirstOfItsSender(Entry entry) {
    return queueOf(entry).entries.firstKey() == entry.nonce;
  }

  /** The nonce that would follow on from the account's and from those pooled. */
  long nextNonce(Key sender, long accountNonce) {
    Queue queue = queues.get(sender);
    long next = accountNonce;
    while (queue != null && queue.entries.containsKey(next)) {
      next++;
    }
    return next;
  }

  Admission add(Entry entry, long accountNonce) {
    setAccountNonce(entry.sender, accountNonce);
    Queue known = queues.get(entry.sender);
    Queue queue = known != null ? known : new Queue(accountNonce);
    Entry rival = queue.entries.get(entry.nonce);
    if (rival != null && Long.compareUnsigned(entry.priority, rival.priority) <= 0) {
      return new Admission.Outbid();
    }
    String noRoom = rival == null ? noRoomFor(entry, queue) : null;
    if (noRoom != null) {
      return new Admission.Full(noRoom);
    }
    if (!evictFor(entry)) {
      return new Admission.Full("the pool is full of transactions that pay as much");
    }
    if (rival != null) {
      unlink(queue, rival);
      tell.accept(rival.transaction, new Fate.Usurped(entry.transaction.hash()));
    }
    link(queue, entry);
    return new Admission.Added();
  }

  /** Takes an entry out, which leaves a gap before its sender's later ones. */
  void remove(Entry entry) {
    Queue queue = queueOf(entry);
    unlink(queue, entry);
    if (entry.ready) {
      demote(queue, entry.nonce);
    }
    dropIfEmpty(entry.sender, queue);
  }

  /** Takes out an entry that a block has used, and moves its account's nonce past it. */
  void include(Entry entry) {
    unlink(queueOf(entry), entry);
    moveTo(entry.sender, queueOf(entry), entry.nonce + 1);
  }

  /** Entries below the new nonce can never run on this chain. */
  void setAccountNonce(Key sender, long accountNonce) {
    Queue queue = queues.get(sender);
    if (queue != null && queue.accountNonce != accountNonce) {
      moveTo(sender, queue, accountNonce);
    }
  }

  /** The best ready transactions, in an order that keeps each sender's nonces rising. */
  List<Transaction> best(int count) {
    PriorityQueue<Entry> fronts = new PriorityQueue<>(Entry.BEST_FIRST);
    for (Queue queue : queues.values()) {
      offerIfReady(fronts, queue.entries.get(queue.accountNonce));
    }
    List<Transaction> best = new ArrayList<>();
    while (best.size() < count && !fronts.isEmpty()) {
      Entry entry = fronts.remove();
      best.add(entry.transaction);
      offerIfReady(fronts, queueOf(entry).entries.get(entry.nonce + 1));
    }
    return best;
  }

  private static void offerIfReady(PriorityQueue<Entry> fronts, @Nullable Entry entry) {
    if (entry != null && entry.ready) {
      fronts.add(entry);
    }
  }

  /**
   * A transaction that fills its sender's gap is let past these bounds, or the queue would stick.
   */
  private @Nullable String noRoomFor(Entry entry, Queue queue) {
    boolean future = entry.nonce > queue.firstGap;
    if (future && size() - ready >= limits.futureTransactions()) {
      return "too many transactions wait behind nonce gaps";
    }
    boolean fillsGap = !future && queue.entries.higherKey(entry.nonce) != null;
    if (!fillsGap && queue.entries.size() >= limits.perSender()) {
      return "the sender has " + limits.perSender() + " transactions waiting";
    }
    return null;
  }

  /** Drops the last transaction of whoever pays least, until there is room. */
  private boolean evictFor(Entry entry) {
    long length = entry.transaction.encodedLength();
    while (size() >= limits.transactions() || bytes + length > limits.bytes()) {
      Entry worst = byWorth.isEmpty() ? entry : byWorth.last();
      if (Entry.BEST_FIRST.compare(entry, worst) >= 0 || worst.sender.equals(entry.sender)) {
        return false;
      }
      Entry victim = queueOf(worst).entries.lastEntry().getValue();
      remove(victim);
      tell.accept(victim.transaction, new Fate.Dropped());
    }
    return true;
  }

  private void link(Queue queue, Entry entry) {
    queues.put(entry.sender, queue);
    queue.entries.put(entry.nonce, entry);
    byHash.put(entry.transaction.hash(), entry);
    byWorth.add(entry);
    bytes += entry.transaction.encodedLength();
    if (entry.nonce < queue.firstGap) {
      setReady(entry, true);
    } else if (entry.nonce > queue.firstGap) {
      tell.accept(entry.transaction, new Fate.Future());
    } else {
      promote(queue);
    }
  }

  private void unlink(Queue queue, Entry entry) {
    queue.entries.remove(entry.nonce);
    byHash.remove(entry.transaction.hash());
    byWorth.remove(entry);
    bytes -= entry.transaction.encodedLength();
    ready -= entry.ready ? 1 : 0;
  }

  private void moveTo(Key sender, Queue queue, long accountNonce) {
    for (Entry stale : List.copyOf(queue.entries.headMap(accountNonce).values())) {
      unlink(queue, stale);
      tell.accept(stale.transaction, new Fate.Invalid());
    }
    if (accountNonce < queue.accountNonce) {
      demote(queue, accountNonce);
    }
    queue.accountNonce = accountNonce;
    queue.firstGap = Math.max(queue.firstGap, accountNonce);
    promote(queue);
    dropIfEmpty(sender, queue);
  }

  private void promote(Queue queue) {
    for (Entry next; (next = queue.entries.get(queue.firstGap)) != null; queue.firstGap++) {
      setReady(next, true);
    }
  }

  private void demote(Queue queue, long gap) {
    for (Entry entry : queue.entries.subMap(gap, queue.firstGap).values()) {
      setReady(entry, false);
    }
    queue.firstGap = gap;
  }

  private void setReady(Entry entry, boolean isReady) {
    entry.ready = isReady;
    ready += isReady ? 1 : -1;
    tell.accept(entry.transaction, isReady ? new Fate.Ready() : new Fate.Future());
  }

  private void dropIfEmpty(Key sender, Queue queue) {
    if (queue.entries.isEmpty()) {
      queues.remove(sender);
    }
  }

  private Queue queueOf(Entry entry) {
    Queue queue = queues.get(entry.sender);
    if (queue == null) {
      throw new IllegalStateException(entry.transaction + " is not in the pool");
    }
    return queue;
  }
}
