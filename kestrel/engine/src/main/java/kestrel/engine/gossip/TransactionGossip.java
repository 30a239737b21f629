package kestrel.engine.gossip;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import kestrel.engine.gossip.RecentTransactions.Entry;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Routes;
import kestrel.engine.peers.Timer;
import kestrel.engine.peers.TreeLink;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.TokenBucket;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.Wants;

/**
 * N9, outward: offers the pool's transactions, and sends those of the node's own clients whole.
 *
 * <p>Nothing is queued for a peer. It has an allowance, and what it could not be given stays in the
 * pool, where a later sweep finds whatever is by then the best, from the peer's {@link Bookmark}
 * on. Until then only what outranks all of that is sent at once, so that a flood cannot spend the
 * allowance that a payment needs.
 */
public final class TransactionGossip {
  /** Small, since a block's missing transactions share the lane and must wait for one. */
  private static final int MESSAGE_BYTES = 32 << 10;

  private static final int BLOCKS_A_SLOT = 2;

  /** How many blocks' worth a sweep looks at in each order, and how many are repeated in one U. */
  private static final int BLOCKS_AT_ONCE = 4;

  private static final int LEAST_AT_ONCE = 4096;

  /** The most that go to a peer in T. */
  private static final int HURRIED_PUSHES = 20;

  private static final int HURRIED_OFFERS = 10;

  /** What one peer has yet to be offered. */
  private static final class Recipient {
    final TokenBucket allowance;

    /** Nothing before this needs a sweep. */
    Bookmark owed = Bookmark.atEnd();

    /** The best of what it was not given since its allowance ran out. */
    Bookmark withheld = Bookmark.atEnd();

    /** The best of what it lacks, but did not want for its priority. */
    Bookmark unwanted = Bookmark.atEnd();

    Recipient(TokenBucket allowance) {
      this.allowance = allowance;
    }
  }

  private record LateOffer(List<Entry> ordered, long dueMillis) {}

  private final PeerContext context;
  private final RecentTransactions recent;
  private final Routes routes;
  private final Timer offerTimer;
  private final Timer pushTimer;
  private final Timer lateOfferTimer;
  private final Timer sweepTimer;
  private final Timer repeatTimer;
  private final SequencedSet<Entry> unoffered = new LinkedHashSet<>();
  private final SequencedSet<Entry> unpushed = new LinkedHashSet<>();

  /** What fed peers have yet to be offered, in case the trees do not bring it (N17.2). */
  private final Deque<LateOffer> lateOffers = new ArrayDeque<>();

  private final Map<Peer, Recipient> recipients = new LinkedHashMap<>();

  /** When blocks, or this node, were last seen to have no room to spare. */
  private long noRoomMillis = Long.MIN_VALUE;

  private long offeredMillis = Long.MIN_VALUE;

  public TransactionGossip(PeerContext context, RecentTransactions recent, Routes routes) {
    this.routes = routes;
    this.context = context;
    this.recent = recent;
    this.offerTimer = context.newTimer();
    this.pushTimer = context.newTimer();
    this.lateOfferTimer = context.newTimer();
    this.sweepTimer = context.newTimer();
    this.repeatTimer = context.newTimer();
  }

  public void pooled(Entry entry, boolean local) {
    entry.isForAll |= local;
    (local ? unpushed : unoffered).addLast(entry);
    pace(local ? pushTimer : offerTimer, local ? HURRIED_PUSHES : HURRIED_OFFERS);
  }

  /** N17.2: whether the trees will mostly have brought the peer a transaction before long. */
  private static boolean isOfferedLate(Peer peer) {
    TreeLink link = peer.tree;
    return link.isFirstChild()
        || (link.theirs.isFed() && link.role != Tree.Role.ROOT && !link.isParent());
  }

  private void offerLate() {
    List<Entry> due = new ArrayList<>();
    while (!lateOffers.isEmpty() && lateOffers.getFirst().dueMillis <= context.now()) {
      due.addAll(lateOffers.removeFirst().ordered);
    }
    for (Peer peer : context.peers()) {
      offer(peer, choose(peer, due, 0));
    }
    if (!lateOffers.isEmpty()) {
      lateOfferTimer.at(lateOffers.getFirst().dueMillis);
    }
  }

  /** N5: a node that turns this one away never says what it wants, but it still listens. */
  public void welcome(Peer peer) {
    if (context.isIgnored() && peer.wasDialled()) {
      int most = Math.ceilDiv(context.params.maxTransactions(), 16);
      send(peer, OfferOrder.of(leftOut(most)));
    }
  }

  public void wantsChanged(Peer peer, Wants before) {
    Wants now = peer.wants;
    if (!(now.leastPriority() instanceof Long least)) {
      return;
    }
    Recipient recipient = recipientOf(peer);
    if (before.leastPriority() == null || (now.offers() && !before.offers())) {
      owe(recipient, Bookmark.atStart());
    } else if (!before.takesAllFrom(least)) {
      owe(recipient, recipient.unwanted);
      recipient.unwanted = Bookmark.atEnd();
    }
  }

  public void receive(Peer peer, WantTransactions want) {
    send(peer, want.shortIds().stream().map(recent::find).filter(Objects::nonNull).toList());
  }

  /** What is pooled before then will have to wait for it, to be offered. */
  public long nextOfferMillis() {
    return context.place.role() == Tree.Role.LEAF
        ? offeredMillis + leastMillis(HURRIED_OFFERS)
        : Long.MIN_VALUE;
  }

  public void forget(Peer peer) {
    recipients.remove(peer);
  }

  public void advance() {
    if (lateOfferTimer.firesAfterResting(context.params.gossipMillis() / 5)) {
      offerLate();
    }
    if (pushTimer.fires()) {
      List<Entry> ordered = OfferOrder.of(unpushed);
      context.peers().forEach(peer -> send(peer, choose(peer, ordered, 0)));
      unpushed.clear();
    }
    if (offerTimer.fires() && !unoffered.isEmpty()) {
      offeredMillis = context.now();
      List<Entry> ordered = OfferOrder.of(unoffered);
      boolean isAnyLate = false;
      for (Peer peer : context.peers()) {
        if (isOfferedLate(peer)) {
          isAnyLate = true;
        } else {
          offer(peer, choose(peer, ordered, 0));
        }
      }
      if (isAnyLate) {
        lateOffers.add(new LateOffer(ordered, context.now() + context.params.gossipMillis() / 5));
        lateOfferTimer.at(lateOffers.getFirst().dueMillis);
      }
      unoffered.clear();
    }
    if (repeatTimer.fires()) {
      repeatTimer.after(context.units(1));
      recent.forgetUnpooledBefore(context.staleMillis());
      recent.leftovers.ageUntil(context.staleMillis());
      if (recent.leftovers.mayAnyHaveNoWayOut()) {
        routes.clientCame();
      }
      repeatWhatIsLeftOver();
    }
    if (sweepTimer.fires()) {
      sweep();
    }
  }

  /**
   * A transaction gains nothing by reaching the next author early. So offers are gathered into a
   * few large messages for most of a slot, and no hop waits for more than half of the time that is
   * left. If the last one is still not final by then, the network has no time to spare for
   * hurrying.
   */
  private void pace(Timer timer, int hurried) {
    long periodMillis = context.params.gossipMillis();
    long leftMillis = context.params.slotMillis() - context.millisIntoSlot();
    long leastMillis = leastMillis(hurried);
    boolean isLate =
        context.consensus.head().number() >= context.finalizedNumber() + context.params.slotsIn(1);
    if (context.load.isShedding() || (isLate && leftMillis <= 2 * periodMillis)) {
      timer.paced(context.betweenBlocks(2 * context.timeoutMillis()));
    } else if (context.params.slotMillis() <= periodMillis
        || context.millisIntoSlot() < periodMillis / 10) {
      // The author's clock may be behind.
      timer.paced(leastMillis);
    } else {
      timer.paced(Math.max(leastMillis, Math.min(leftMillis / 2, periodMillis * 4 / 5)));
    }
  }

  private long leastMillis(int hurried) {
    return Math.max(context.params.gossipMillis() / hurried, 10);
  }

  private void owe(Recipient recipient, Bookmark from) {
    recipient.owed.include(from);
    sweepSoon();
  }

  private void sweepSoon() {
    sweepTimer.paced(context.betweenBlocks(context.params.gossipMillis()));
  }

  private void sweep() {
    for (Peer peer : List.copyOf(recipients.keySet())) {
      Recipient recipient = recipientOf(peer);
      if (peer.isActive() && !recipient.owed.isAtEnd()) {
        sweep(peer, recipient);
      }
      if (!recipient.owed.isAtEnd()) {
        sweepSoon();
      }
    }
  }

  private void sweep(Peer peer, Recipient recipient) {
    Set<Standing> lacked = new TreeSet<>(Comparator.comparingLong(Standing::number));
    Bookmark from = recipient.owed;
    recipient.owed =
        new Bookmark(
            collect(peer, recent.stock.byPriority().tailSet(from.byPriority, true), lacked),
            collect(peer, recent.stock.inTurn().tailSet(from.inTurn, true), lacked));
    recipient.withheld = Bookmark.atEnd();
    List<Entry> ordered = OfferOrder.of(lacked.stream().map(Standing::entry).toList());
    // Some allowance is left for what comes next, which may outbid all of these.
    offer(peer, choose(peer, ordered, context.params.maxTransactions() / 16));
  }

  /** Adds the first of these that the peer wants and lacks, and says where it has stopped. */
  private Standing collect(Peer peer, NavigableSet<Standing> rest, Set<Standing> lacked) {
    Recipient recipient = recipientOf(peer);
    // One more than it can be given, so that the best of what is withheld is known too.
    long wanted = Math.max(0, recipient.allowance.balance(context.now())) + 1;
    int looks = mostAtOnce();
    for (Standing each : rest) {
      if (wanted == 0 || looks-- == 0) {
        return each;
      }
      if (suits(peer, recipient, each)) {
        lacked.add(each);
        wanted--;
      }
    }
    return Standing.END;
  }

  /** What blocks had room for and did not take has probably not reached their authors. */
  private void repeatWhatIsLeftOver() {
    if (!context.load.blocksHaveRoom() || context.load.isShedding()) {
      noRoomMillis = context.now();
      return;
    }
    if (!leftOut(1).isEmpty()) {
      context.noteIgnored();
    }
    Bookmark due = Bookmark.atEnd();
    long waitMillis = context.units(PeerContext.RETRY_UNITS);
    for (Entry entry : recent.leftovers.dueForRepeat(context.now(), waitMillis, mostAtOnce())) {
      recent.leftovers.change(entry, same -> same.repeats++);
      entry.isForAll = true;
      entry.offered.clear();
      entry.holders.clear();
      due.include(requireNonNull(entry.standing));
    }
    if (!due.isAtEnd()) {
      context.peers().forEach(peer -> owe(recipientOf(peer), due));
    }
  }

  /** The oldest of the ready ones that blocks have long had room for. */
  private List<Entry> leftOut(int most) {
    long sinceMillis = context.now() - context.units(PeerContext.RETRY_UNITS);
    return noRoomMillis <= sinceMillis ? recent.leftovers.readySince(sinceMillis, most) : List.of();
  }

  private int mostAtOnce() {
    return Math.max(LEAST_AT_ONCE, BLOCKS_AT_ONCE * context.params.maxTransactions());
  }

  /** The first of these that the peer wants and lacks, as far as its allowance goes. */
  List<Entry> choose(Peer peer, List<Entry> ordered, int reserve) {
    Recipient recipient = recipientOf(peer);
    List<Entry> chosen = new ArrayList<>();
    for (Entry entry : ordered) {
      if (!(entry.standing instanceof Standing standing) || !suits(peer, recipient, standing)) {
        continue;
      }
      if (recipient.withheld.hides(standing)
          || peer.isCongested
          || recipient.allowance.balance(context.now()) <= reserve) {
        recipient.withheld.include(standing);
      } else {
        recipient.allowance.spend(1, context.now());
        chosen.add(entry);
      }
    }
    if (!recipient.withheld.isAtEnd()) {
      owe(recipient, recipient.withheld);
    }
    return chosen;
  }

  private Recipient recipientOf(Peer peer) {
    return recipients.computeIfAbsent(peer, _ -> new Recipient(newAllowance()));
  }

  private TokenBucket newAllowance() {
    int perBlock = Math.max(1, context.params.maxTransactions());
    long perSecond = Math.ceilDiv(1000L * BLOCKS_A_SLOT * perBlock, context.params.slotMillis());
    return new TokenBucket(perSecond, perBlock, context.now());
  }

  /** Whether the peer lacks it and wants it. It notes one that only ranks too low. */
  private static boolean suits(Peer peer, Recipient recipient, Standing standing) {
    Entry entry = standing.entry();
    if (!(entry.isForAll || peer.wants.offers())
        || entry.offered.get(peer.seat)
        || entry.holders.get(peer.seat)) {
      return false;
    }
    boolean isWanted = peer.wants.takes(standing.priority());
    if (!isWanted) {
      recipient.unwanted.include(standing);
    }
    return isWanted;
  }

  private void offer(Peer peer, List<Entry> entries) {
    for (List<Entry> batch : Batches.of(entries, Transactions.MAX_COUNT)) {
      batch.forEach(entry -> entry.offered.set(peer.seat));
      context.send(
          peer,
          new HaveTransactions(batch.stream().map(entry -> entry.transaction.shortId()).toList()));
    }
  }

  /** Small ones go first and apart, so that large ones cannot take the bytes that they need. */
  void send(Peer peer, List<Entry> entries) {
    sendInOrder(peer, entries.stream().filter(entry -> entry.transaction.isSmall()).toList());
    sendInOrder(peer, entries.stream().filter(entry -> !entry.transaction.isSmall()).toList());
  }

  private void sendInOrder(Peer peer, List<Entry> entries) {
    int from = 0;
    while (from < entries.size()) {
      int to = from;
      long bytes = 0;
      while (to < entries.size() && to - from < Transactions.MAX_COUNT && bytes < MESSAGE_BYTES) {
        bytes += entries.get(to++).transaction.encodedLength();
      }
      if (!peer.account.afford(Budget.GOSSIP, 1 + bytes / 1024)) {
        Bookmark unsent = Bookmark.atEnd();
        entries.subList(from, entries.size()).stream()
            .map(entry -> entry.standing)
            .filter(Objects::nonNull)
            .forEach(unsent::include);
        owe(recipientOf(peer), unsent);
        return;
      }
      List<Transaction> batch = new ArrayList<>();
      for (Entry entry : entries.subList(from, to)) {
        entry.holders.set(peer.seat);
        batch.add(entry.transaction);
      }
      context.send(peer, new Transactions(batch));
      from = to;
    }
  }
}
