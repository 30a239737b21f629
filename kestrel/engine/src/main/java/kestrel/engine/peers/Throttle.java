package kestrel.engine.peers;

import kestrel.protocol.block.Header;

/**
 * How many transactions a slot the network seems able to carry (N13). It bounds both this node's
 * blocks and what it fetches for its pool.
 *
 * <p>It moves as TCP's window does. It falls when finality is late for want of cores or bandwidth,
 * whoever's they are, and grows while finality is on time. A stall for want of voters leaves it
 * alone: in a partition the peers that can be heard keep up, and smaller blocks would help nobody.
 */
public final class Throttle {
  private static final int LEAST_SHARE = 16;

  private final PeerContext context;
  private final Timer timer;
  private final int most;
  private final int least;
  private int perSlot;

  /** How long the last finalized block took to become so. */
  private long finalityMillis;

  Throttle(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
    this.most = context.params.maxTransactions();
    this.least = Math.ceilDiv(most, LEAST_SHARE);
    this.perSlot = most;
  }

  public int perSlot() {
    return perSlot;
  }

  public boolean isOpen() {
    return perSlot == most;
  }

  /** A wait between messages, made up to so many times longer as the throttle closes. */
  public long stretch(long millis, int mostTimes) {
    return isOpen() ? millis : Math.min(millis * most / perSlot, millis * mostTimes);
  }

  public void finalized(Header block) {
    finalityMillis = ageMillis(block);
  }

  /** Judges each slot shortly before its end, so that the next author has the verdict. */
  public void advance() {
    if (!timer.fires()) {
      return;
    }
    long slotMillis = context.slots(1);
    timer.after(slotMillis - (context.millisIntoSlot() + slotMillis / 12) % slotMillis);
    Header head = context.consensus.head();
    if (context.isOld(head) && !context.consensus.isCaughtUp()) {
      return;
    }
    long due = head.number() - (ageMillis(head) < slotMillis * 2 / 3 ? 1 : 0);
    boolean isLate = context.finalizedNumber() < due;
    if (isLate && context.pressure.isShortOfSomething(due)) {
      int carried = Math.min(perSlot, Math.max(context.pressure.sizeOfHead(), perSlot / 2));
      perSlot = Math.max(least, carried * 3 / 4);
    } else {
      boolean isEasy = !isLate && finalityMillis < slotMillis / 2;
      perSlot = Math.min(most, perSlot + (isEasy ? perSlot : Math.ceilDiv(least, 2)));
    }
    context.consensus.limitBlocks(perSlot);
  }

  private long ageMillis(Header block) {
    return context.consensus.clock().nowMillis()
        - context.params.windowMillis(block.slot(), block.rank());
  }
}
