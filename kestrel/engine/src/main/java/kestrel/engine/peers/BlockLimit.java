package kestrel.engine.peers;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.BoundedMap;

/**
 * How many transactions this node puts in a block (N13). In an overload that stays near what the
 * quorum has been finalizing in a slot. A far larger block costs slow voters the next slot, and a
 * far smaller one leaves a backlog that makes the next one large.
 */
final class BlockLimit {
  private static final int PACE_UNITS = 4;
  private static final int BLOCKS_REMEMBERED = 1_024;

  /** Slow finality may have other causes, so alone it leaves at least this part of a block. */
  private static final int LEAST_PART = 4;

  /** A crash or a lost slot makes finality slow for less, and large blocks then catch up. */
  private static final int SLOW_UNITS = 3;

  private record Finalized(long slot, long total) {}

  private final ChainParams params;

  /** The transactions in each block and its ancestors, as far back as they were seen. */
  private final Map<Hash, Long> totals = new BoundedMap<>(BLOCKS_REMEMBERED);

  private final Deque<Finalized> lately = new ArrayDeque<>();
  private long lastLargeSlot = Long.MIN_VALUE;
  private boolean areBlocksTooLarge;
  private int slowUnits;
  private long forQuorum;
  private long forThisNode;

  BlockLimit(ChainParams params) {
    this.params = params;
    this.forQuorum = params.maxTransactions();
    this.forThisNode = params.maxTransactions();
  }

  int transactions() {
    return Math.toIntExact(Math.min(forQuorum, forThisNode));
  }

  void stored(Block block) {
    totals.put(
        block.hash(), totals.getOrDefault(block.header().parentHash(), 0L) + block.body().size());
    if (block.body().size() > params.maxTransactions() / LEAST_PART) {
      lastLargeSlot = block.header().slot();
    }
  }

  void finalized(Header block, boolean wasSlow) {
    long firstSlot = block.slot() - params.slotsIn(PACE_UNITS);
    areBlocksTooLarge = wasSlow && lastLargeSlot >= firstSlot;
    if (!(totals.get(block.hash()) instanceof Long total)) {
      return;
    }
    lately.addLast(new Finalized(block.slot(), total));
    while (lately.size() > 2 && lately.getFirst().slot < firstSlot) {
      lately.removeFirst();
    }
  }

  /**
   * Call once in each U.
   *
   * @param affordable what this node's own load allows
   */
  void judge(int affordable) {
    long most = params.maxTransactions();
    long carried = carriedInASlot();
    forThisNode = Math.max(affordable, Math.min(most, carried) * 7 / 8);
    slowUnits = areBlocksTooLarge ? slowUnits + 1 : 0;
    boolean isLimited = slowUnits >= (forQuorum < most ? 1 : SLOW_UNITS);
    long wanted =
        isLimited ? Math.clamp(carried * 5 / 4, Math.ceilDiv(most, LEAST_PART), most) : most;
    forQuorum = Math.min(wanted, Math.ceilDiv(forQuorum * 9, 8));
  }

  private long carriedInASlot() {
    if (lately.size() < 2) {
      return 0;
    }
    Finalized first = lately.getFirst();
    Finalized last = lately.getLast();
    return Math.max(0, last.total - first.total) / Math.max(1, last.slot - first.slot);
  }
}
