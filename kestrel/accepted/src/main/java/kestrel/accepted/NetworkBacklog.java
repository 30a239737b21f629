package kestrel.accepted;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import kestrel.execution.Validity;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.txpool.KnownTransaction;
import kestrel.txpool.PooledTransaction;

/**
 * What the network has yet to finalize, and how fast it does so (R5.1). All is counted in places,
 * so that a heavy or long transaction stands for as many transfers as it keeps out of a block. The
 * pool's lock guards it.
 */
final class NetworkBacklog {
  /** Any network carries so many places in U, so a slow one cannot starve itself of work. */
  private static final int LEAST_PACE = 2_048;

  /** A call seldom uses half of the fuel that it pays for. */
  private static final int WEIGHT_PER_FUEL = 2;

  /** The best pace of so long counts, since a pause says nothing of what a network can carry. */
  private static final int MEMORY_UNITS = 8;

  /** So small a part of a block keeps nothing out of it. */
  private static final int TRIFLES_PER_BLOCK = 16;

  /** What leads may take one of so many parts of a block, and runs another. */
  private static final int SHARES_PER_BLOCK = 4;

  /** A block of the head's chain above F. */
  private record Unfinalized(long number, long places, int transactions) {}

  private record PaceAt(long slot, double placesPerMilli) {}

  final AgedPlaces ready = new AgedPlaces();

  /** Those of the ready that have an era. */
  final AgedPlaces expiring = new AgedPlaces();

  private final PlacesByPriority ranked = new PlacesByPriority();

  /** Those of the ready that no earlier one could leave unable to pay. */
  private final PlacesByPriority rankedThatPay = new PlacesByPriority();

  /** The numbers of the recent blocks of the head's chain that were short of space. */
  private final NavigableSet<Long> tight = new TreeSet<>();

  private final ChainParams params;
  private final Deque<Unfinalized> unfinalized = new ArrayDeque<>();
  private final Deque<PaceAt> lately = new ArrayDeque<>();
  private final Pace pace;
  private long expiringThatPay;
  private long placesInBlocks;
  private long transactions;
  private double bestPace;

  NetworkBacklog(ChainParams params) {
    this.params = params;
    this.pace = new Pace(params);
  }

  long placesOf(long length, long weight) {
    double share =
        Math.max(
            (double) length / params.maxBodyBytes(),
            (double) weight / WEIGHT_PER_FUEL / Math.max(1, params.blockFuel()));
    return Math.max(1, (long) (Math.min(share, 1) * params.maxTransactions()));
  }

  /** One that is not pooled has not been weighed. */
  long placesOf(KnownTransaction known) {
    return known.pooled() instanceof PooledTransaction entry ? placesOf(entry) : 1;
  }

  private long placesOf(PooledTransaction entry) {
    return placesOf(entry.transaction.encodedLength(), entry.callWeight);
  }

  void readyChanged(PooledTransaction entry, int by) {
    long places = by * placesOf(entry);
    ready.change(entry.readySince(), places);
    ranked.change(entry.priority, places);
    if (entry.wasNextWhenReady()) {
      rankedThatPay.change(entry.priority, places);
    }
    if (entry.lastBlock != Validity.Valid.NO_EXPIRY) {
      expiring.change(entry.readySince(), places);
      expiringThatPay += entry.wasNextWhenReady() ? places : 0;
    }
    transactions += by;
  }

  /** Its transactions still count as ready. */
  void enacted(Header block, List<KnownTransaction> held) {
    long places = Math.min(held.stream().mapToLong(this::placesOf).sum(), params.maxTransactions());
    unfinalized.addLast(new Unfinalized(block.number(), places, held.size()));
    count(unfinalized.getLast(), 1);
    if (10 * places >= 9L * params.maxTransactions() || leavesOldOnes(block.number(), held)) {
      tight.add(block.number());
    }
    tight.headSet(block.number() - AgedPlaces.OLDEST_BLOCKS).clear();
  }

  /** An author that sheds load makes small blocks, and one that has run out of fuel may too. */
  private boolean leavesOldOnes(long number, List<KnownTransaction> held) {
    long blocks = params.slotsIn(1);
    long old = ready.olderThan(blocks, number);
    for (KnownTransaction each : held) {
      if (each.pooled() instanceof PooledTransaction entry
          && entry.isReady()
          && AgedPlaces.isOlderThan(blocks, number, entry.readySince())) {
        old -= placesOf(entry);
      }
    }
    return !isTrifle(old);
  }

  void retracted(Header block) {
    tight.remove(block.number());
    if (unfinalized.pollLast() instanceof Unfinalized last) {
      count(last, -1);
    }
  }

  void finalized(Header block) {
    while (unfinalized.peekFirst() instanceof Unfinalized next && next.number <= block.number()) {
      count(unfinalized.removeFirst(), -1);
      pace.add(block.slot(), next.places);
    }
    lately.addLast(new PaceAt(block.slot(), pace.endingAt(block.slot())));
    while (lately.getFirst().slot <= block.slot() - params.slotsIn(MEMORY_UNITS)) {
      lately.removeFirst();
    }
    bestPace = lately.stream().mapToDouble(PaceAt::placesPerMilli).max().orElseThrow();
  }

  private void count(Unfinalized block, int by) {
    placesInBlocks += by * block.places;
    transactions += (long) by * block.transactions;
  }

  /** In blocks. Only tight ones count, since no refusal helps what a block had space for. */
  long ageOf(AgedPlaces queue, long head) {
    long since = head - queue.ageAt(head);
    return since == head ? 0 : tight.tailSet(since, false).size();
  }

  /**
   * Whether a block would take it at once, and still have most of its places for the rest. A run
   * that may never pay costs one fee, and so keeps out only other runs.
   *
   * @param passing places whose priority is not yet known
   */
  boolean hasShareFor(Validity.Valid valid, long passing) {
    // What never expires ranks low, but can wait.
    if (valid.lastBlock() == Validity.Valid.NO_EXPIRY
        && isTrifle(ready.total() - expiring.total() + passing)) {
      return true;
    }
    return (valid.nonce() == valid.accountNonce() ? rankedThatPay : ranked)
        .hasFewerFrom(
            valid.priority(), Math.ceilDiv(params.maxTransactions(), SHARES_PER_BLOCK) - passing);
  }

  boolean isTrifle(long places) {
    return places * TRIFLES_PER_BLOCK < params.maxTransactions();
  }

  long places() {
    return ready.total() + placesInBlocks;
  }

  /** The places of the expiring, without those that an earlier one may leave unable to pay. */
  long expiringThatPay() {
    return expiringThatPay;
  }

  long transactions() {
    return transactions;
  }

  double placesPerMilli() {
    return Math.min(
        Math.max(bestPace, (double) LEAST_PACE / params.unitMillis()),
        (double) params.maxTransactions() / params.slotMillis());
  }
}
