package kestrel.engine.peers;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.engine.forkchoice.ImportPace;
import kestrel.protocol.block.Block;
import kestrel.protocol.wire.BoundedMap;

/**
 * N13: a member whose imports are slower than half of the others' stops pooling, so as to spend its
 * time on its next vote. That may well make it quick again, so it stays behind for a while, and for
 * longer each time.
 */
public final class Behind {
  private static final int LEAST_STAY_UNITS = 8;
  private static final int MOST_STAY_UNITS = 128;

  private final PeerContext context;
  private final Map<Hash, Integer> sizes = new BoundedMap<>(256);
  private final Deque<Integer> lastSizes = new ArrayDeque<>();
  private long lastTransactions;
  private boolean isShedding;
  private long shedMillis = Long.MIN_VALUE / 2;
  private long staysUntilMillis = Long.MIN_VALUE;
  private int stayUnits;

  Behind(PeerContext context) {
    this.context = context;
  }

  void stored(Block block) {
    sizes.put(block.hash(), block.body().size());
  }

  void executed(Hash block) {
    lastSizes.addLast(sizes.getOrDefault(block, 0));
    lastTransactions += lastSizes.getLast();
    if (lastSizes.size() > ImportPace.LAST_BLOCKS) {
      lastTransactions -= lastSizes.removeFirst();
    }
  }

  void advance() {
    boolean isPoolingCostly =
        context.params.slotsIn(1) > 1 && lastTransactions > context.params.maxTransactions();
    if (!isPoolingCostly) {
      staysUntilMillis = Long.MIN_VALUE;
    }
    boolean sheds =
        isPoolingCostly
            && !context.settings.proofs().isEmpty()
            && (context.consensus.hasBeenSlow() || context.now() < staysUntilMillis);
    if (sheds && !isShedding) {
      boolean isAgain = context.now() - shedMillis < context.units(LEAST_STAY_UNITS);
      stayUnits = isAgain ? Math.min(MOST_STAY_UNITS, 2 * stayUnits) : LEAST_STAY_UNITS;
      staysUntilMillis = context.now() + context.units(stayUnits);
    }
    isShedding = sheds;
    shedMillis = sheds ? context.now() : shedMillis;
    context.consensus.stayBehind(sheds);
  }

  public boolean isShedding() {
    return isShedding;
  }

  /** A peer that asks may have no other way to an author, nor a child any other supply. */
  public boolean wantsOnlyReportsOf(Peer peer) {
    return isShedding && !peer.route.asks() && context.place.children() == 0;
  }
}
