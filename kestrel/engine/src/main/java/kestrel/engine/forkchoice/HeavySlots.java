package kestrel.engine.forkchoice;

import java.util.NavigableSet;
import java.util.TreeSet;
import kestrel.protocol.block.ChainParams;

/**
 * Whether this node's imports have lately taken so much of each slot that it should let a quicker
 * author have the next (B8.1). Nobody gives way in an open slot, so faulty authors cannot keep all
 * the slots by making heavy blocks.
 */
final class HeavySlots {
  private static final int REMEMBERED = 8;
  private static final int LEAST_HEAVY = 6;
  private static final int OPEN_EVERY = 4;

  private final ChainParams params;
  private final NavigableSet<Long> heavy = new TreeSet<>();

  HeavySlots(ChainParams params) {
    this.params = params;
  }

  void noteImported(long slot, long tookMillis) {
    if (tookMillis > params.slotMillis() / 8) {
      add(slot);
    }
  }

  /** Its own block needs no import, and so shows nothing new. */
  void noteOwn(long slot) {
    if (heavy.contains(slot - 1)) {
      add(slot);
    }
  }

  boolean callForGivingWay(long slot, long headSlot) {
    NavigableSet<Long> lately = heavy.subSet(headSlot - REMEMBERED, false, headSlot, true);
    return !isOpen(slot)
        && slot - headSlot <= params.slotsIn(1)
        && params.slotsIn(1) > 1
        && lately.size() >= LEAST_HEAVY
        && lately.stream().anyMatch(HeavySlots::isOpen);
  }

  private void add(long slot) {
    heavy.add(slot);
    if (heavy.size() > 2 * REMEMBERED) {
      heavy.pollFirst();
    }
  }

  private static boolean isOpen(long slot) {
    return slot % OPEN_EVERY == 0;
  }
}
