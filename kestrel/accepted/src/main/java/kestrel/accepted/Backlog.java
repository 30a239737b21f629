package kestrel.accepted;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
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
final class Backlog {
  /** Any network carries so many places in U, so a slow one cannot starve itself of work. */
  private static final int LEAST_PACE = 2_048;

  /** A call seldom uses half of the fuel that it pays for. */
  private static final int WEIGHT_PER_FUEL = 2;

  /** The best pace of so long counts, since a pause says nothing of what a network can carry. */
  private static final int MEMORY_UNITS = 8;

  /** A block of the head's chain above F. */
  private record Unfinalized(long number, long places, int transactions) {}

  private record PaceAt(long slot, double placesPerMilli) {}

  final AgedPlaces ready = new AgedPlaces();

  /** Those of the ready that have an era. */
  final AgedPlaces expiring = new AgedPlaces();

  private final ChainParams params;
  private final Deque<Unfinalized> unfinalized = new ArrayDeque<>();
  private final Deque<PaceAt> lately = new ArrayDeque<>();
  private final Pace pace;
  private long expiringThatPay;
  private long placesInBlocks;
  private long transactions;
  private double bestPace;

  Backlog(ChainParams params) {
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
    if (entry.lastBlock != Validity.Valid.NO_EXPIRY) {
      expiring.change(entry.readySince(), places);
      expiringThatPay += entry.wasNextWhenReady() ? places : 0;
    }
    transactions += by;
  }

  void enacted(Header block, List<KnownTransaction> held) {
    long places = Math.min(held.stream().mapToLong(this::placesOf).sum(), params.maxTransactions());
    unfinalized.addLast(new Unfinalized(block.number(), places, held.size()));
    count(unfinalized.getLast(), 1);
  }

  void retracted() {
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
