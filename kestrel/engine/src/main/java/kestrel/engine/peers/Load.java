package kestrel.engine.peers;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.BoundedMap;

/**
 * How short of time this node is (N13), as one level. Every part that could answer lateness with
 * more work asks here first.
 *
 * <p>Only the node's own work is timed: its imports, and the queue for the consensus thread. What
 * peers say, and how slowly they answer, count for nothing (N14). The level rises after a slot in
 * which that work was slow and finality was late. A stall for want of voters leaves it alone, since
 * smaller blocks would help nobody.
 */
public final class Load {
  /** What each level sheds. */
  public enum Level {
    NORMAL(1, 1),
    BUSY(2, 2),
    STRAINED(4, 3),
    OVERLOADED(4, 4),
    SWAMPED(4, 5),
    /** An import is overdue, or events queue for T/2. While that lasts, only reports are wanted. */
    OVERDUE(4, 5);

    /**
     * Blocks that the node builds, and its stock of transactions, are so many times smaller. A
     * round costs the same whatever its block holds, so below a quarter they only carry less.
     */
    final int shrinkage;

    /** Timeouts, and the pauses in which gossip gathers, are so many times longer. */
    final int stretch;

    Level(int shrinkage, int stretch) {
      this.shrinkage = shrinkage;
      this.stretch = stretch;
    }
  }

  private static final int LAGGING_UNITS = 2;
  private static final int BUSY_UNITS = 4;
  private static final long LEAST_SLOW_MILLIS = 100;
  private static final List<Level> LEVELS = List.of(Level.values());

  private record Import(Header header, long sinceMillis) {}

  public final Behind behind;
  private final PeerContext context;
  private final Timer timer;
  private final BlockLimit blockLimit;
  private final Deque<Import> imports = new ArrayDeque<>();
  private final Map<Hash, Boolean> fullBlocks = new BoundedMap<>(256);

  /** As of the end of the last slot. */
  private Level judged = Level.NORMAL;

  /** When an import, or the queue, was last seen to be slow. */
  private long slowMillis = Long.MIN_VALUE;

  /** When it last stored a block that was more than half full. */
  private long largeMillis = Long.MIN_VALUE;

  /** Whether both the node's own work and finality were late when it last judged. */
  private boolean isLate;

  private long lastLateMillis;

  /** The lesser lateness of the last two ticks, since one alone may only show a pause. */
  private long queueMillis;

  /** How long the last hundred or so ticks were kept waiting, on average. */
  private long waitMicros;

  /** How long the last finalized block took to become so. */
  private long finalityMillis;

  Load(PeerContext context) {
    this.context = context;
    this.behind = new Behind(context);
    this.timer = context.newTimer();
    this.blockLimit = new BlockLimit(context.params);
  }

  public Level level() {
    boolean isOverdue =
        queueMillis >= context.params.gossipMillis() / 2
            || (isImporting() && isOverdue(imports.getFirst()));
    return isOverdue ? Level.OVERDUE : judged;
  }

  public boolean isShedding() {
    return level() != Level.NORMAL;
  }

  /** Whether to pool only what the next blocks can take. That begins before blocks shrink. */
  public boolean limitsIntake() {
    return isShedding() || wasWorkSlow() || behind.isShedding();
  }

  /** How many transactions a slot the node allows for. */
  public int transactionsPerSlot() {
    return blockLimit.transactions();
  }

  public long stretch(long millis) {
    return millis * level().stretch;
  }

  public boolean isImporting() {
    while (!imports.isEmpty()
        && context.consensus.statusOf(imports.getFirst().header.hash()) != BlockStatus.WHOLE) {
      noteDelay(context.now() - imports.removeFirst().sinceMillis);
    }
    return !imports.isEmpty();
  }

  public boolean isFinalityLagging() {
    return context.slot() - context.consensus.checkpoint().header().slot()
        > context.params.slotsIn(LAGGING_UNITS);
  }

  /** X11: whether the head is so far from full that whatever its author had must have gone in. */
  public boolean blocksHaveRoom() {
    return !fullBlocks.containsKey(context.consensus.head().hash());
  }

  /** Whether short slots are so full that every node's threads queue, whichever way votes go. */
  public boolean isChainBusy() {
    return context.params.slotsIn(1) > 1 && largeMillis > context.now() - context.units(BUSY_UNITS);
  }

  public void stored(Block block) {
    if (2L * block.body().size() > context.params.maxTransactions()) {
      largeMillis = context.now();
    }
    blockLimit.stored(block);
    behind.stored(block);
    noteUse(block.hash(), block.body().size(), context.params.maxTransactions());
    noteUse(block.hash(), block.body().encodedLength(), context.params.maxBodyBytes());
  }

  public void executed(Hash block, long fuel) {
    behind.executed(block);
    noteUse(block, fuel, context.params.blockFuel());
  }

  private void noteUse(Hash block, long used, long limit) {
    if (10 * used >= 9 * limit) {
      fullBlocks.put(block, true);
    }
  }

  void importing(Header header) {
    imports.add(new Import(header, context.now()));
  }

  /** The block's import is over, though its verdict waits for a second run, or for backers. */
  public void importedWithoutVerdict(Hash block) {
    imports.removeIf(each -> each.header.hash().equals(block));
  }

  public void ticked(long lateMillis) {
    queueMillis = Math.min(lastLateMillis, lateMillis);
    lastLateMillis = lateMillis;
    waitMicros += (1000 * Math.min(lateMillis, context.params.gossipMillis()) - waitMicros) / 128;
    noteDelay(queueMillis);
  }

  /** What a message that passes through this node must expect to wait for its thread. */
  public long waitMicros() {
    return waitMicros;
  }

  /** Whether messages that came some time ago may still be unread. */
  public boolean isLateNow() {
    return lastLateMillis >= context.params.gossipMillis() / 20;
  }

  public void finalized(Header block) {
    finalityMillis = ageMillis(block);
    blockLimit.finalized(block, finalityMillis >= quickMillis());
  }

  /**
   * Judges once in each U, shortly before a slot's end, so that the next author has the verdict.
   */
  public void advance() {
    behind.advance();
    if (isImporting()) {
      noteDelay(context.now() - imports.getFirst().sinceMillis);
    }
    if (!timer.fires()) {
      return;
    }
    long slotMillis = context.params.slotMillis();
    long unitMillis = context.units(1);
    timer.after(unitMillis - (context.millisIntoSlot() + slotMillis / 12) % slotMillis);
    Header head = context.consensus.head();
    boolean isCatchingUp = context.isOld(head) && !context.consensus.isCaughtUp();
    long due =
        head.number() - (ageMillis(head) < unitMillis * 2 / 3 ? context.params.slotsIn(1) : 0);
    boolean wasWorkSlow = wasWorkSlow();
    int level = LEVELS.indexOf(judged);
    boolean wasLate = isLate;
    isLate = wasWorkSlow && !isCatchingUp && context.finalizedNumber() < due;
    if (isLate) {
      // Once may only be a cold start, and at 90% load a halved block takes five more to make up.
      level += wasLate || judged != Level.NORMAL ? 1 : 0;
    } else if (!wasWorkSlow || finalityMillis < quickMillis()) {
      level--;
    }
    judged = LEVELS.get(Math.clamp(level, 0, LEVELS.indexOf(Level.SWAMPED)));
    blockLimit.judge(Math.ceilDiv(context.params.maxTransactions(), judged.shrinkage));
    context.consensus.limitBlocks(transactionsPerSlot());
  }

  /**
   * Half of a short U is little more than the trips of one round, so a busy chain never meets it.
   */
  private long quickMillis() {
    return Math.max(context.units(1) / 2, 2 * context.params.gossipMillis());
  }

  private boolean wasWorkSlow() {
    return slowMillis >= context.now() - context.units(2);
  }

  private void noteDelay(long millis) {
    if (millis >= Math.max(context.params.gossipMillis() / 4, LEAST_SLOW_MILLIS)) {
      slowMillis = context.now();
    }
  }

  /** It has taken half of U, or the node is catching up with blocks of the past. */
  private boolean isOverdue(Import work) {
    return context.now() - work.sinceMillis >= context.units(1) / 2 || context.isOld(work.header);
  }

  private long ageMillis(Header block) {
    return context.consensus.clock().nowMillis()
        - context.params.windowMillis(block.slot(), block.rank());
  }
}
