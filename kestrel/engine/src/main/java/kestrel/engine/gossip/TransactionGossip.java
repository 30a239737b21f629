package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import kestrel.engine.gossip.OfferOrder.Front;
import kestrel.engine.gossip.RecentTransactions.Entry;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Routes;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.TokenBucket;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.Wants;

/**
 * N9, outward: offers the pool's transactions, and sends those of the node's own clients whole.
 *
 * <p>Nothing is queued for a peer. It has an allowance, and what it could not be given stays in the
 * pool, where a later sweep finds whatever is by then the best. Until then only what outranks all
 * of that is sent at once, so that a flood cannot spend the allowance that a payment needs.
 */
public final class TransactionGossip {
  /** Small, since a block's missing transactions share the lane and must wait for one. */
  private static final int MESSAGE_BYTES = 32 << 10;

  private static final int BLOCKS_A_SLOT = 2;
  private static final int MAX_DOUBLINGS = 16;

  /** The most that go to a peer in T. */
  private static final int HURRIED_PUSHES = 20;

  private static final int HURRIED_OFFERS = 10;

  private final PeerContext context;
  private final RecentTransactions recent;
  private final Routes routes;
  private final Timer offerTimer;
  private final Timer pushTimer;
  private final Timer sweepTimer;
  private final Timer repeatTimer;
  private final SequencedSet<Entry> unoffered = new LinkedHashSet<>();
  private final SequencedSet<Entry> unpushed = new LinkedHashSet<>();
  private final Map<Peer, TokenBucket> allowances = new HashMap<>();

  /** The peers that may want more of the pool than they have been offered. */
  private final SequencedSet<Peer> owed = new LinkedHashSet<>();

  /** For each peer whose allowance has run out, the best of what it was not given. */
  private final Map<Peer, Front> withheld = new HashMap<>();

  /** When blocks, or this node, were last seen to have no room to spare. */
  private long noRoomMillis = Long.MIN_VALUE;

  public TransactionGossip(PeerContext context, RecentTransactions recent, Routes routes) {
    this.routes = routes;
    this.context = context;
    this.recent = recent;
    this.offerTimer = context.newTimer();
    this.pushTimer = context.newTimer();
    this.sweepTimer = context.newTimer();
    this.repeatTimer = context.newTimer();
  }

  public void pooled(Entry entry, boolean local) {
    entry.isForAll |= local;
    (local ? unpushed : unoffered).addLast(entry);
    pace(local ? pushTimer : offerTimer, local ? HURRIED_PUSHES : HURRIED_OFFERS);
  }

  /** N5: a node that turns this one away never says what it wants, but it still listens. */
  public void welcome(Peer peer) {
    if (context.isIgnored() && peer.wasDialled()) {
      int most = Math.ceilDiv(context.params.maxTransactions(), 16);
      List<Entry> ordered =
          OfferOrder.of(recent.allPooled().stream().filter(this::isLeftOut).toList());
      send(peer, ordered.stream().limit(most).toList());
    }
  }

  public void wantsChanged(Peer peer, Wants before) {
    Wants now = peer.wants;
    if (now.leastPriority() instanceof Long least
        && (!before.takesAllFrom(least) || (now.offers() && !before.offers()))) {
      owe(peer);
    }
  }

  public void receive(Peer peer, WantTransactions want) {
    send(peer, want.shortIds().stream().map(recent::find).filter(Objects::nonNull).toList());
  }

  public void forget(Peer peer) {
    allowances.remove(peer);
    owed.remove(peer);
    withheld.remove(peer);
  }

  public void advance() {
    if (pushTimer.fires()) {
      List<Entry> ordered = OfferOrder.of(unpushed);
      context.peers().forEach(peer -> send(peer, choose(peer, ordered, 0)));
      unpushed.clear();
    }
    if (offerTimer.fires()) {
      List<Entry> ordered = OfferOrder.of(unoffered);
      context.peers().forEach(peer -> offer(peer, choose(peer, ordered, 0)));
      unoffered.clear();
    }
    if (repeatTimer.fires()) {
      repeatTimer.after(context.units(1));
      recent.forgetUnpooledBefore(context.staleMillis());
      if (recent.allPooled().stream().anyMatch(this::mayHaveNoWayOut)) {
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
    long leastMillis = Math.max(periodMillis / hurried, 10);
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

  private void owe(Peer peer) {
    owed.add(peer);
    sweepTimer.paced(
        Math.max(
            context.betweenBlocks(context.params.gossipMillis()),
            context.load.stretch(recent.restMillis())));
  }

  private void sweep() {
    List<Peer> peers = owed.stream().filter(Peer::isActive).toList();
    peers.forEach(owed::remove);
    peers.forEach(withheld::remove);
    // One more than each can be given, so that the best of what is withheld is known too.
    List<OfferOrder.Shortlist> lacked =
        peers.stream()
            .map(peer -> (int) Math.max(0, allowanceOf(peer).balance(context.now())))
            .map(allowed -> new OfferOrder.Shortlist(allowed + 1))
            .toList();
    for (Entry entry : recent.allPooled()) {
      for (int i = 0; i < peers.size(); i++) {
        if (suits(peers.get(i), entry)) {
          lacked.get(i).show(entry);
        }
      }
    }
    // Some allowance is left for what comes next, which may outbid all of these.
    int reserve = context.params.maxTransactions() / 16;
    for (int i = 0; i < peers.size(); i++) {
      offer(peers.get(i), choose(peers.get(i), lacked.get(i).ordered(), reserve));
    }
    List.copyOf(owed).forEach(this::owe);
  }

  /** What blocks had room for and did not take has probably not reached their authors. */
  private void repeatWhatIsLeftOver() {
    if (!context.load.blocksHaveRoom() || context.load.isShedding()) {
      noRoomMillis = context.now();
      return;
    }
    boolean isAnyDue = false;
    for (Entry entry : recent.allPooled()) {
      if (isLeftOut(entry)) {
        context.noteIgnored();
      }
      long waits = (2L << Math.min(entry.repeats, MAX_DOUBLINGS)) - 1;
      if (context.now() - entry.sinceMillis >= waits * context.units(PeerContext.RETRY_UNITS)) {
        entry.repeats++;
        entry.isForAll = true;
        entry.offered.clear();
        entry.holders.clear();
        isAnyDue = true;
      }
    }
    if (isAnyDue) {
      context.peers().forEach(this::owe);
    }
  }

  /**
   * A kept payment can come to be able to run long after its client or owner has gone (N13.1). What
   * gossip or a lost block brought is only queueing, as it is everywhere, until blocks have room.
   */
  private boolean mayHaveNoWayOut(Entry entry) {
    return entry.rank != null
        && entry.rank.isReady()
        && entry.sinceMillis <= context.staleMillis()
        && (entry.repeats > 0 || !(entry.isAbroad || entry.hasLeft));
  }

  private boolean isLeftOut(Entry entry) {
    return entry.rank != null
        && entry.rank.isReady()
        && context.now() - Math.max(entry.sinceMillis, noRoomMillis)
            >= context.units(PeerContext.RETRY_UNITS);
  }

  /** The first of these that the peer wants and lacks, as far as its allowance goes. */
  private List<Entry> choose(Peer peer, List<Entry> ordered, int reserve) {
    TokenBucket allowance = allowanceOf(peer);
    List<Entry> chosen = new ArrayList<>();
    for (Entry entry : ordered) {
      if (!suits(peer, entry)
          || (withheld.get(peer) instanceof Front front && front.hides(entry))) {
        continue;
      }
      if (peer.isCongested || allowance.balance(context.now()) <= reserve) {
        withheld.merge(peer, Front.of(entry), Front::with);
        owe(peer);
      } else {
        allowance.spend(1, context.now());
        chosen.add(entry);
      }
    }
    return chosen;
  }

  private TokenBucket allowanceOf(Peer peer) {
    return allowances.computeIfAbsent(peer, _ -> newAllowance());
  }

  private TokenBucket newAllowance() {
    int perBlock = Math.max(1, context.params.maxTransactions());
    long perSecond = Math.ceilDiv(1000L * BLOCKS_A_SLOT * perBlock, context.params.slotMillis());
    return new TokenBucket(perSecond, perBlock, context.now());
  }

  private static boolean suits(Peer peer, Entry entry) {
    return (entry.isForAll || peer.wants.offers())
        && !entry.offered.get(peer.seat)
        && !entry.holders.get(peer.seat)
        && entry.rank != null
        && peer.wants.takes(entry.priority());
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
  private void send(Peer peer, List<Entry> entries) {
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
        owe(peer);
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
