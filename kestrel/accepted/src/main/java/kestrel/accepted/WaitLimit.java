package kestrel.accepted;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import kestrel.execution.TransactionEra;
import kestrel.execution.Validity;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.BoundedMap;
import kestrel.txpool.KnownTransaction;
import kestrel.txpool.PooledTransaction;
import kestrel.txpool.SubmitResult;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a client's transaction may join the queue (R5.1). The pool's lock guards it.
 *
 * <p>There is one measure, a queue's wait: how long its oldest transaction will have waited if it
 * goes last. It may well do so, since a newcomer can outrank it by a tip, by its kind, or only
 * because the price has moved. So while anything is being passed over, the room for others shrinks,
 * until a block has space for it. What peers sent counts too, so all nodes close together.
 *
 * <p>What outranks nearly all that waits still has a share of each block. That is counted in the
 * pool, and so is the network's, however many nodes take payments.
 */
public final class WaitLimit {
  private static final int SOON_UNITS = 3;

  /** Even with no queue, a transaction can miss the block or two that are on their way. */
  private static final int SOON_SLOTS = 2;

  /** What is refused is told to come back within this. */
  private static final int RETRY_UNITS = 2;

  /** From soon to late, and again from there to the end of the shortest era that is taken. */
  private static final int MARGIN_SLOTS = 8;

  /** No queue has room for so many nonces, and products of it do not overflow. */
  private static final long FAR = 1 << 24;

  private static final int MOST_LIGHT_ADDRESSES = 512;
  private static final int MAX_ADDRESSES = 8_192;

  /**
   * A client's transaction, from when it passes until its record closes.
   *
   * @param since the head's number when it came
   */
  record Arrival(String address, long places, long since) {}

  enum Room {
    ENOUGH,
    /** Only the program knows its priority. */
    IF_IT_LEADS,
    NONE
  }

  private static final AgedPlaces NOTHING = new AgedPlaces();

  final NetworkBacklog backlog;

  private final ChainParams params;
  private final LongSupplier wallMillis;
  private final boolean refuses;
  private final long soonMillis;
  private final long lateMillis;
  private final GapClaims claims;
  private final Map<String, AgedPlaces> waiting = new HashMap<>();
  private final Map<String, Pace> paces = new BoundedMap<>(MAX_ADDRESSES);

  /** How many more of an address's did not lead than did, at this head. Each cost a validation. */
  private final Map<String, Integer> askedInVain = new BoundedMap<>(MAX_ADDRESSES);

  /** The places of those that have passed, and are still being validated. */
  private long passing;

  private long finalizedSlot;

  /** When the backlog was last found long. */
  private @Nullable Long longAtMillis;

  /**
   * @param refuses false if it is only to count
   */
  public WaitLimit(ChainParams params, LongSupplier wallMillis, boolean refuses) {
    this.params = params;
    this.wallMillis = wallMillis;
    this.refuses = refuses;
    this.backlog = new NetworkBacklog(params);
    this.soonMillis = SOON_UNITS * params.unitMillis() + SOON_SLOTS * params.slotMillis();
    this.lateMillis = soonMillis + MARGIN_SLOTS * params.slotMillis();
    this.claims = new GapClaims(RETRY_UNITS * params.unitMillis());
  }

  /**
   * Whether it may pass, unless R5.1 lets it in any case.
   *
   * @param behindMillis a node that is slower than the network has its queue in the client's socket
   */
  Room roomFor(Transaction transaction, String address, long head, long behindMillis) {
    if (!refuses) {
      return Room.ENOUGH;
    }
    boolean isLong = isLongWith(0, head);
    if (isLong) {
      longAtMillis = wallMillis.getAsLong();
    }
    if (endsTooSoon(transaction, head)) {
      return Room.NONE;
    }
    AgedPlaces own = waiting.getOrDefault(address, NOTHING);
    boolean isLight = isLight(own);
    if (!isLight && mustEmptySocket(behindMillis)) {
      return Room.NONE;
    }
    if (!wouldExpire(head)
        && (isLight || !isLong || isSoon(address, own.total(), own.ageAt(head)))) {
      return Room.ENOUGH;
    }
    // An address's age may be that of other calls than this one.
    return (isLight || isSoon(address, own.total(), 0))
            && askedInVain.getOrDefault(address, 0) < AcceptedRoom.SHORT_RUN
        ? Room.IF_IT_LEADS
        : Room.NONE;
  }

  /** For one that has {@link Room#IF_IT_LEADS}. */
  boolean leads(Validity validity, String address) {
    boolean leads = validity instanceof Validity.Valid valid && backlog.hasShareFor(valid, passing);
    askedInVain.merge(address, leads ? -1 : 1, Integer::sum);
    return leads;
  }

  /**
   * For a nonce that a later one waits for. That one's claim took all before it to be as light as
   * itself.
   */
  boolean canRunInTime(long depth, long places) {
    return !refuses || (double) depth * places / backlog.placesPerMilli() < lateMillis;
  }

  /**
   * For one that would wait behind a gap, after all of its sender's. The missing nonces will pass
   * unasked, so there must be room for them now. They were signed before it, so if its era is
   * ending, theirs may have.
   *
   * @param missing unsigned
   */
  boolean grantsClaim(String address, long missing, long places, long lastBlock, long head) {
    if (!refuses) {
      return true;
    }
    long nowMillis = wallMillis.getAsLong();
    claims.forgetOld(nowMillis);
    long claim = places * (1 + (Long.compareUnsigned(missing, FAR) < 0 ? missing : FAR));
    long all = claim + claims.placesOf(address);
    boolean fits =
        all < AcceptedRoom.SHORT_RUN
            || (Long.compareUnsigned(lastBlock, head + shortestEraBlocks()) >= 0
                && (!isLongWith(all * claims.addressesWith(address), head)
                    || isSoon(address, waiting.getOrDefault(address, NOTHING).total() + all, 0)));
    if (fits) {
      claims.grant(address, claim, nowMillis);
    }
    return fits;
  }

  private boolean isLongWith(long morePlaces, long head) {
    long places = backlog.places() + morePlaces;
    return !backlog.isTrifle(places + passing)
        && waitMillis(backlog.ready, places, head) >= soonMillis;
  }

  private double waitMillis(long ageBlocks, long places, double placesPerMilli) {
    return ageBlocks * params.slotMillis() + places / placesPerMilli;
  }

  /** For one of the network's queues. */
  private double waitMillis(AgedPlaces queue, long places, long head) {
    return waitMillis(backlog.ageOf(queue, head), places + passing, backlog.placesPerMilli());
  }

  /** A run that never pays costs one fee, and so counts only once blocks have proved to be full. */
  private boolean wouldExpire(long head) {
    AgedPlaces expiring = backlog.expiring;
    boolean hasAged = backlog.ageOf(expiring, head) * params.slotMillis() >= soonMillis;
    long places = hasAged ? expiring.total() : backlog.expiringThatPay();
    return !backlog.isTrifle(expiring.total() + passing)
        && waitMillis(expiring, places, head) >= lateMillis;
  }

  /** Its payments outrank the backlog, or it sends fewer than it is served. */
  private boolean isSoon(String address, long places, long ageBlocks) {
    return paces.get(address) instanceof Pace pace
        && waitMillis(ageBlocks, places, pace.sinceFirst(finalizedSlot)) < soonMillis;
  }

  private boolean isLight(AgedPlaces own) {
    return own.total() < (waiting.size() <= MOST_LIGHT_ADDRESSES ? AcceptedRoom.SHORT_RUN : 1);
  }

  /** What is sent again and again uses up its era. */
  boolean endsTooSoon(Transaction transaction, long head) {
    long neededBlocks =
        isCrowded()
            ? shortestEraBlocks()
            : 2 * ((backlog.ready.total() + passing) / Math.max(1, params.maxTransactions()));
    return neededBlocks > 0
        && TransactionEra.of(transaction) instanceof TransactionEra era
        && era.endFrom(head) - head < neededBlocks;
  }

  private long shortestEraBlocks() {
    return Math.ceilDiv(lateMillis, params.slotMillis()) + MARGIN_SLOTS;
  }

  /** A clock that was set back must not prolong it by as much. */
  private boolean isCrowded() {
    return longAtMillis != null && Math.abs(wallMillis.getAsLong() - longAtMillis) < lateMillis;
  }

  /**
   * Refusing is far quicker than taking, so it soon empties a socket. If even that is too slow, a
   * quarter of the time still goes to taking, since only those who are taken stop coming back.
   */
  private boolean mustEmptySocket(long behindMillis) {
    long periodMillis = params.gossipMillis();
    return behindMillis % periodMillis > periodMillis / 4
        && (behindMillis > params.unitMillis() || isCrowded());
  }

  /** Those who were refused together should not return together. */
  SubmitResult.Busy refusal() {
    long unitMillis = params.unitMillis();
    return new SubmitResult.Busy(
        ThreadLocalRandom.current()
            .nextLong(Math.ceilDiv(unitMillis, 2), RETRY_UNITS * unitMillis + 1));
  }

  /** Counts it by its bytes, until it is {@link #judged}. Only the program can weigh it. */
  Arrival passed(Transaction transaction, String address, long head) {
    Arrival arrival = new Arrival(address, backlog.placesOf(transaction.encodedLength(), 0), head);
    passing += arrival.places;
    count(arrival, 1);
    return arrival;
  }

  void judged(Arrival passed) {
    passing -= passed.places;
    count(passed, -1);
  }

  Arrival kept(String address, KeptTransaction kept) {
    // A gap says nothing of how its address is served, and one refusal would cause the next.
    boolean isBehindGap =
        kept.known.pooled() instanceof PooledTransaction entry && !entry.isReady();
    long since = isBehindGap ? AgedPlaces.AGELESS : kept.takenAt;
    Arrival arrival = new Arrival(address, backlog.placesOf(kept.known), since);
    count(arrival, 1);
    return arrival;
  }

  void released(Arrival kept) {
    count(kept, -1);
  }

  private void count(Arrival arrival, int by) {
    AgedPlaces own = waiting.computeIfAbsent(arrival.address, _ -> new AgedPlaces());
    own.change(arrival.since, by * arrival.places);
    if (own.total() == 0) {
      waiting.remove(arrival.address);
    }
  }

  void enacted(Header block, List<KnownTransaction> held) {
    backlog.enacted(block, held);
    askedInVain.clear();
  }

  void finalized(Header block) {
    finalizedSlot = block.slot();
    backlog.finalized(block);
  }

  void finalizedFor(Arrival kept) {
    paces.computeIfAbsent(kept.address, _ -> new Pace(params)).add(finalizedSlot, kept.places);
  }
}
