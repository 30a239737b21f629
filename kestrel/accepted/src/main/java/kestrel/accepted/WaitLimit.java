package kestrel.accepted;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.BoundedMap;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.Tips;
import org.jspecify.annotations.Nullable;

/**
 * Bounds by time the queue that clients may join (R5.1). The pool's lock guards it.
 *
 * <p>A queue divided by its pace is a wait. A client's payment is in two queues, the network's and
 * its address's, and is refused only if both would keep it too long.
 *
 * <p>A long wait is tolerated, since a lost slot or a batch leaves one that soon drains. But an
 * address that has run into that bound offers more than the network carries, and is then held to a
 * wait that just keeps blocks full.
 *
 * <p>A short queue can carry less than a long one. So a payment that was refused and comes back may
 * join the long one, or a load between the two would be refused for ever after one pause.
 */
public final class WaitLimit {
  /** Any network carries so many in a moment, so a slow one cannot starve itself of work. */
  static final int LEAST_BACKLOG = 2_048;

  /**
   * What is taken with no pace to go by. It lets 4,000 a second begin at once, and more would make
   * the first payments of an overload late.
   */
  static final int BURST = 6_144;

  /** The surplus that all addresses together may have waiting, besides what each has earned. */
  private static final int FOR_LIGHT_USERS = 8_192;

  static final int MOST_EARNED_SURPLUS = 64;

  private static final int PACE_UNITS = 4;
  private static final int MEMORY_UNITS = 8;

  /** Delays grow with the load, so this must reach back to before an overload. */
  private static final int DELAY_MEMORY_UNITS = 128;

  private static final int TOLERATED_UNITS = 3;
  private static final int HELD_UNITS = 2;
  private static final int LONGEST_DELAY_UNITS = 2;

  /**
   * For what is refused again. A crowd that came back sooner would find no more room, and refusing
   * it would take the cores that make room.
   */
  private static final int LONGEST_RETRY_UNITS = 4;

  private static final int TIPS = 63;
  private static final int MAX_ADDRESSES = 8_192;

  /**
   * Who sent a kept transaction first.
   *
   * @param isSurplus whether too long a backlog then ranked ahead of it
   */
  record Arrival(String address, boolean isSurplus) {}

  /** An address's kept transactions, and how many of them are surplus. */
  private static final class Waiting {
    int all;
    int surplus;
  }

  /** A block of the head's chain above F. */
  private record Unfinalized(long number, int transactions) {}

  /** A finalized block, with the count that gave the pace then. */
  private record Finalized(long slot, long carried, long delayMillis) {}

  private static final Waiting NOTHING = new Waiting();

  private final ChainParams params;
  private final LongSupplier wallMillis;
  private final boolean refuses;
  private final Deque<Unfinalized> unfinalized = new ArrayDeque<>();
  private final Deque<Finalized> lately = new ArrayDeque<>();
  private final Pace pace;
  private final ReadyRanks ready = new ReadyRanks();
  private final Map<String, Waiting> waiting = new HashMap<>();
  private final Map<String, Pace> paces = new BoundedMap<>(MAX_ADDRESSES);
  private final Map<String, Long> refusedMillis = new BoundedMap<>(MAX_ADDRESSES);

  /** When even the long queue last had no room for each address. */
  private final Map<String, Long> overflowedMillis = new BoundedMap<>(MAX_ADDRESSES);

  /** The last that entered the pool, shifted so that they sort as unsigned numbers. */
  private final long[] tips = new long[TIPS];

  private int nextTip;

  /** Their median, unless they have changed since it was needed. */
  private @Nullable Long usualTip;

  private long inBlocks;
  private long finalizedSlot;
  private long mostCarried;
  private long leastDelayMillis;

  /** When all the room that finality has made will have been given out. */
  private long reopenedMillis;

  /**
   * @param refuses false if it is only to count
   */
  public WaitLimit(ChainParams params, LongSupplier wallMillis, boolean refuses) {
    this.params = params;
    this.wallMillis = wallMillis;
    this.refuses = refuses;
    this.pace = newPace();
    Arrays.fill(tips, Long.MIN_VALUE);
  }

  void enacted(Header block, int transactions) {
    unfinalized.addLast(new Unfinalized(block.number(), transactions));
    inBlocks += transactions;
  }

  void retracted() {
    inBlocks -= unfinalized.pollLast() instanceof Unfinalized last ? last.transactions : 0;
  }

  void finalized(Header block) {
    finalizedSlot = block.slot();
    long before = inBlocks;
    while (unfinalized.peekFirst() instanceof Unfinalized next && next.number <= block.number()) {
      inBlocks -= unfinalized.removeFirst().transactions;
      pace.add(finalizedSlot, next.transactions);
    }
    long nowMillis = wallMillis.getAsLong();
    long delayMillis = nowMillis - params.slotStartMillis(finalizedSlot);
    lately.addLast(new Finalized(finalizedSlot, pace.endingAt(finalizedSlot), delayMillis));
    while (lately.getFirst().slot <= finalizedSlot - params.slotsIn(DELAY_MEMORY_UNITS)) {
      lately.removeFirst();
    }
    mostCarried =
        lately.reversed().stream()
            .takeWhile(each -> each.slot > finalizedSlot - params.slotsIn(MEMORY_UNITS))
            .mapToLong(Finalized::carried)
            .max()
            .orElseThrow();
    leastDelayMillis = lately.stream().mapToLong(Finalized::delayMillis).min().orElseThrow();
    long freedMillis = (before - inBlocks) * units(PACE_UNITS) / Math.max(1, mostCarried);
    long withheldMillis = withheldMillis() + freedMillis;
    reopenedMillis = nowMillis + Math.min(withheldMillis, shortSpanMillis()) * 4 / 5;
  }

  /**
   * A block's room is given out a quarter faster than the pace. All at once, it would be filled by
   * one burst, and after a lost slot two bursts would stay together, as a large block and an empty
   * one.
   */
  private long withheldMillis() {
    long leftMillis = reopenedMillis - wallMillis.getAsLong();
    return leftMillis > shortSpanMillis() ? 0 : Math.max(0, leftMillis) * 5 / 4;
  }

  void pooled(long tip) {
    tips[nextTip] = tip ^ Long.MIN_VALUE;
    nextTip = (nextTip + 1) % TIPS;
    usualTip = null;
  }

  /** So many more of this priority are ready in the pool. */
  void readyChanged(long priority, int by) {
    ready.change(priority, by);
  }

  Arrival kept(String address, long priority) {
    long most = mostBacklog(isHeld(address));
    // It is among the ready itself.
    Arrival arrival = new Arrival(address, !ready.areFewerFrom(priority, most - inBlocks + 1));
    count(arrival, 1);
    return arrival;
  }

  void released(Arrival arrival) {
    count(arrival, -1);
  }

  private void count(Arrival arrival, int by) {
    Waiting own = waiting.computeIfAbsent(arrival.address, _ -> new Waiting());
    own.all += by;
    own.surplus += arrival.isSurplus ? by : 0;
    if (own.all == 0) {
      waiting.remove(arrival.address);
    }
  }

  void finalizedFor(Arrival arrival) {
    paces.computeIfAbsent(arrival.address, _ -> newPace()).add(finalizedSlot, 1);
  }

  long backlog() {
    return ready.total() + inBlocks;
  }

  /**
   * How many more this address may submit, whatever they are. It may be below 0.
   *
   * @param behindMillis a node that is slower than the network has its queue in the client's socket
   */
  long room(String address, long behindMillis) {
    return room(address, behindMillis, isHeld(address));
  }

  /** The same for those that were refused before. */
  long roomForReturning(String address, long behindMillis) {
    return room(address, behindMillis, false);
  }

  private long room(String address, long behindMillis, boolean isHeld) {
    if (!refuses) {
      return Long.MAX_VALUE;
    }
    Waiting own = waiting.getOrDefault(address, NOTHING);
    long carried = paces.get(address) instanceof Pace its ? its.endingAt(finalizedSlot) : 0;
    long few = Math.clamp(FOR_LIGHT_USERS / Math.max(1, waiting.size()), 1, AcceptedRoom.SHORT_RUN);
    if (mustEmptySocket(address, behindMillis)) {
      return few - own.all;
    }
    // A wallet's odd call that ranks with a flood must not shut out its payments that outrank it.
    long mostSurplus =
        few + Math.min(isHeld ? 0 : (own.all - own.surplus) / 4, MOST_EARNED_SURPLUS);
    long byOwn =
        Math.max(mostSurplus - own.surplus, carriedIn(spanMillis(isHeld), carried) - own.all);
    return Math.max(mostBacklog(isHeld) - backlog(), byOwn);
  }

  /**
   * Refusing is far quicker than taking, so it soon empties a socket. If even that is too slow, a
   * quarter of the time still goes to taking, since only those who are taken stop coming back.
   */
  private boolean mustEmptySocket(String address, long behindMillis) {
    long periodMillis = params.gossipMillis();
    return behindMillis % periodMillis > periodMillis / 4
        && (behindMillis > units(1) || isHeld(address));
  }

  boolean outbids(long tip) {
    if (usualTip == null) {
      usualTip = Arrays.stream(tips).sorted().toArray()[TIPS / 2] ^ Long.MIN_VALUE;
    }
    return Tips.canReplace(tip, usualTip);
  }

  /**
   * If all that come back get in, the address offers no more than the network carries. Held on, it
   * would have each payment refused once, for ever.
   */
  void foundRoomAgain(String address) {
    if (!(overflowedMillis.get(address) instanceof Long millis && isWithin(HELD_UNITS, millis))) {
      refusedMillis.remove(address);
    }
  }

  SubmitResult.Busy refuse(String address, boolean hasReturned) {
    if (hasReturned || !isHeld(address)) {
      overflowedMillis.put(address, wallMillis.getAsLong());
    }
    refusedMillis.put(address, wallMillis.getAsLong());
    long mostMillis = units(hasReturned ? LONGEST_RETRY_UNITS : 1);
    // Those who were refused together should not return together.
    return new SubmitResult.Busy(
        ThreadLocalRandom.current().nextLong(mostMillis / 2, mostMillis + 1));
  }

  private long mostBacklog(boolean isHeld) {
    return Math.max(isHeld ? LEAST_BACKLOG : BURST, carriedIn(spanMillis(isHeld), mostCarried));
  }

  private long spanMillis(boolean isHeld) {
    if (!isHeld) {
      return Math.max(shortSpanMillis(), units(TOLERATED_UNITS));
    }
    return shortSpanMillis() - withheldMillis();
  }

  private boolean isHeld(String address) {
    return refusedMillis.get(address) instanceof Long millis && isWithin(HELD_UNITS, millis);
  }

  /** A clock that was set back must not prolong anything by as much. */
  private boolean isWithin(int units, long sinceMillis) {
    return Math.abs(wallMillis.getAsLong() - sinceMillis) < units(units);
  }

  /** How long one takes that just misses a block, on a network with no queue. */
  private long shortSpanMillis() {
    long gossipMillis = params.gossipMillis();
    long delayMillis =
        Math.max(gossipMillis, Math.min(leastDelayMillis, units(LONGEST_DELAY_UNITS)));
    return params.slotMillis() + gossipMillis / 2 + delayMillis;
  }

  private long carriedIn(long millis, long carried) {
    return carried * millis / units(PACE_UNITS);
  }

  private Pace newPace() {
    return new Pace(params.slotsIn(PACE_UNITS));
  }

  private long units(int count) {
    return count * params.unitMillis();
  }
}
