package kestrel.txpool;

import java.util.TreeMap;
import kestrel.crypto.Key;
import kestrel.protocol.Lineup;
import org.jspecify.annotations.Nullable;

/** One sender's transactions. Those from {@code accountNonce} up to {@code firstGap} are ready. */
final class SenderQueue {
  /** How well a sender's gaps deserve room, least first. Only the last costs the sender a fee. */
  enum Prospect {
    STUCK,
    UNKNOWN,
    ADVANCING
  }

  /** A wallet's nonces arrive out of order by moments, not by blocks. */
  private static final int CHECKS_IF_UNKNOWN = 3;

  /** Long enough for peers to offer again a nonce that went astray (N9). */
  private static final int CHECKS_IF_ADVANCING = 10;

  final Key sender;

  /** Lower for a sender that came earlier. */
  final long arrival;

  final TreeMap<Long, PooledTransaction> entries = new TreeMap<>();
  long accountNonce;
  long firstGap;
  long weight;
  long futureWeight;

  /** How many checks in a row have found the same gap. */
  int checksAtGap;

  /** Whether any of its entries has been ready. */
  boolean hasAdvanced;

  /** As {@link FrontIndex} has it. */
  Lineup.@Nullable Place<Front> front;

  /** Whether {@link SenderQueues} lists it as having a gap. */
  boolean isGapped;

  /** For {@link EvictionOrder}. */
  int unsortedAt;

  /** How many ready entries have each priority. */
  private final TreeMap<Long, Integer> priorities = new TreeMap<>(Long::compareUnsigned);

  SenderQueue(Key sender, long accountNonce, long arrival) {
    this.sender = sender;
    this.accountNonce = accountNonce;
    this.firstGap = accountNonce;
    this.arrival = arrival;
  }

  /**
   * The lowest priority among the ready entries, or the highest possible if there are none. The end
   * of a run is worth no more than that, since it cannot run before the rest.
   */
  long worth() {
    return priorities.isEmpty() ? -1 : priorities.firstKey();
  }

  Prospect prospect() {
    if (checksAtGap >= (hasAdvanced ? CHECKS_IF_ADVANCING : CHECKS_IF_UNKNOWN)) {
      return Prospect.STUCK;
    }
    return hasAdvanced ? Prospect.ADVANCING : Prospect.UNKNOWN;
  }

  PooledTransaction last() {
    return entries.lastEntry().getValue();
  }

  @Nullable PooledTransaction readyAt(long nonce) {
    return nonce < firstGap ? entries.get(nonce) : null;
  }

  /** The ready entry with this nonce, or with the account's if that is higher. */
  @Nullable PooledTransaction readyFrom(long nonce) {
    return readyAt(Math.max(nonce, accountNonce));
  }

  void put(PooledTransaction entry) {
    entries.put(entry.nonce, entry);
    count(entry, 1);
  }

  void remove(PooledTransaction entry) {
    entries.remove(entry.nonce);
    count(entry, -1);
  }

  void setReady(PooledTransaction entry, boolean ready) {
    count(entry, -1);
    entry.ready = ready;
    count(entry, 1);
  }

  private void count(PooledTransaction entry, int change) {
    weight += change * entry.weight;
    if (entry.ready) {
      priorities.merge(entry.priority, change, (a, b) -> a + b == 0 ? null : a + b);
    } else {
      futureWeight += change * entry.weight;
    }
  }
}
