package kestrel.engine.gossip;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import kestrel.engine.gossip.RecentTransactions.Entry;

/**
 * The order in which transactions are offered when not all can be (N9).
 *
 * <p>Every other place goes to the highest priority, so a payment that outbids a flood spreads at
 * once, and among equals to the oldest, so a busy sender's do not wait for ever. The rest go to
 * senders in turn, because a long run of high tips may never be paid (X11).
 */
final class OfferOrder {
  private static final Comparator<Entry> IN_TURN = Comparator.comparingLong(Entry::ahead);
  private static final Comparator<Entry> BY_PRIORITY =
      (first, second) -> Long.compareUnsigned(second.priority(), first.priority());

  private OfferOrder() {}

  /** The entries come in the order in which they became ready, which is kept among equals. */
  static List<Entry> of(Collection<Entry> entries) {
    List<Entry> inTurn = entries.stream().sorted(IN_TURN).toList();
    List<Entry> byPriority = entries.stream().sorted(BY_PRIORITY).toList();
    SequencedSet<Entry> merged = LinkedHashSet.newLinkedHashSet(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      merged.add(byPriority.get(i));
      merged.add(inTurn.get(i));
    }
    return List.copyOf(merged);
  }
}
