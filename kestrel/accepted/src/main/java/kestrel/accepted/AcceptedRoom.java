package kestrel.accepted;

import java.util.Map;
import kestrel.protocol.Shares;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.BoundedMap;
import kestrel.txpool.PoolLimits;
import org.jspecify.annotations.Nullable;

/**
 * The room for accepted transactions, of which each address has a share (R4).
 *
 * <p>A transaction behind others of its sender may never pay, and addresses are cheap. So there are
 * reserves for transactions that are next to run, and for small ones that are near to it, or whose
 * address has paid for others (R5.1).
 */
final class AcceptedRoom {
  /** The depth of a transaction that may use no reserve. */
  static final long NO_RESERVE = Long.MAX_VALUE;

  /** Longer than any era. One that has waited for this long gives up its place. */
  static final int LIFETIME_BLOCKS = 8_192;

  static final int SHORT_RUN = 16;

  /** Several pools' worth, since what a stall leaves in unfinalized blocks counts too. */
  private static final int ORDINARY_POOLS = 4;

  private static final int RESERVES_IN_A_POOL = 4;
  private static final int CREDIT_PER_FEE = 2;
  private static final int MAX_CREDIT = 4_096;
  private static final int MAX_PAYERS = 4_096;

  /** The addresses of an earlier process's clients are not known. */
  private static final String EARLIER_CLIENTS = "";

  /** The room that one transaction takes, or would take. */
  final class Place {
    private final Shares shares;
    private final String address;
    private final long weight;
    private boolean isBehindGap;
    private boolean isVacated;

    private Place(Shares shares, String address, long weight, boolean isBehindGap) {
      this.shares = shares;
      this.address = address;
      this.weight = weight;
      this.isBehindGap = isBehindGap;
    }

    void take() {
      keptWeight += weight;
      shares.take(address, weight);
      if (isBehindGap) {
        behindGaps.take(address, weight);
      }
      if (shares == forPayers) {
        credits.computeIfPresent(address, (_, credit) -> credit > 1 ? credit - 1 : null);
      }
    }

    /** Its transaction has been finalized. */
    void earnCredit() {
      int before = credits.remove(address) instanceof Integer credit ? credit : 0;
      credits.put(address, Math.min(MAX_CREDIT, before + CREDIT_PER_FEE));
    }

    /** A gap that opens later is not counted, or one address could overfill that room. */
    void leaveGap() {
      if (isBehindGap) {
        isBehindGap = false;
        behindGaps.release(address, weight);
      }
    }

    /** Its transaction is still kept, but may wait for ever, and must not keep others out. */
    void vacate() {
      leaveGap();
      if (!isVacated) {
        isVacated = true;
        shares.release(address, weight);
      }
    }

    boolean isVacated() {
      return isVacated;
    }

    void release() {
      vacate();
      keptWeight -= weight;
    }
  }

  private final PoolLimits limits;
  private final Shares ordinary;
  private final Shares forShortRuns;
  private final Shares forPayers;
  private final Shares forNextToRun;
  private final Shares forLargeNextToRun;

  /** By address, the one that gained last at the end. */
  private final Map<String, Integer> credits = new BoundedMap<>(MAX_PAYERS);

  /**
   * What arrives behind a gap has cost nothing, and so must fit in this as well as the ordinary.
   */
  private final Shares behindGaps;

  /** Of all that is kept, also what has vacated its place. */
  private long keptWeight;

  AcceptedRoom(PoolLimits limits) {
    long reserveBytes = limits.bytes() / RESERVES_IN_A_POOL;
    this.limits = limits;
    this.ordinary = new Shares(ORDINARY_POOLS * limits.bytes());
    this.behindGaps = new Shares(2 * limits.futureWeight());
    this.forShortRuns = new Shares(reserveBytes);
    this.forPayers = new Shares(reserveBytes);
    this.forNextToRun = new Shares(reserveBytes);
    this.forLargeNextToRun = new Shares(reserveBytes);
  }

  /**
   * Null if there is none.
   *
   * @param depth how many of its sender's nonces must be used before its own
   */
  @Nullable Place find(Transaction transaction, String address, long depth, boolean isBehindGap) {
    long weight = limits.weightOf(transaction);
    if (ordinary.hasRoom(address, weight)
        && (!isBehindGap || behindGaps.hasRoom(address, weight))) {
      return new Place(ordinary, address, weight, isBehindGap);
    }
    if (depth == NO_RESERVE) {
      return null;
    } else if (!transaction.isSmall()) {
      return depth == 0 && forLargeNextToRun.hasRoom(address, weight)
          ? new Place(forLargeNextToRun, address, weight, false)
          : null;
    } else if (depth < SHORT_RUN && forShortRuns.hasRoom(address, weight)) {
      return new Place(forShortRuns, address, weight, false);
    } else if (findOnCredit(transaction, address) instanceof Place place) {
      return place;
    } else if (depth == 0 && forNextToRun.hasRoom(address, weight)) {
      return new Place(forNextToRun, address, weight, false);
    }
    return null;
  }

  @Nullable Place findOnCredit(Transaction transaction, String address) {
    long weight = limits.weightOf(transaction);
    return transaction.isSmall()
            && credits.containsKey(address)
            && forPayers.hasRoom(address, weight)
        ? new Place(forPayers, address, weight, false)
        : null;
  }

  /** Those that may wait for ever would otherwise grow without end, as they vacate. */
  boolean needsCredit(long lastBlock, long depth, Header head) {
    return keepsTooMuch()
        && depth != 0
        && Long.compareUnsigned(lastBlock, head.number() + LIFETIME_BLOCKS) > 0;
  }

  /** Whether all that is kept would fill every room. */
  boolean keepsTooMuch() {
    return keptWeight >= (ORDINARY_POOLS + 1) * limits.bytes();
  }

  /** For what an earlier process accepted, which cannot be refused. */
  Place forRestored(Transaction transaction) {
    return new Place(ordinary, EARLIER_CLIENTS, limits.weightOf(transaction), false);
  }
}
