package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Favourites;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.Wants;
import org.jspecify.annotations.Nullable;

/**
 * N9, inward: takes up offers, each from one peer at a time, and hands arrivals to the pool. An
 * offer proves nothing, so each peer has its own share of those that are remembered (N14).
 */
public final class TransactionFetch {
  /** Of those asked for, and again of those that wait for room. */
  private static final int MAX_OFFERS_PER_PEER = 8192;

  /** An offer begins with its highest priority, so this many are asked for, room or not. */
  private static final int FIRST_OF_AN_OFFER = 4;

  private static final class Source {
    final Peer peer;

    /** Its offers that wait for room, in order. */
    final SequencedSet<Long> deferred = new LinkedHashSet<>();

    int wanted;

    Source(Peer peer) {
      this.peer = peer;
    }

    boolean mayBeAsked() {
      return wanted < MAX_OFFERS_PER_PEER;
    }
  }

  /** {@code others} are the seats of the peers that have offered it and not been asked. */
  private record Wanted(Source asked, long askedMillis, long dueMillis, BitSet others) {}

  final Favourites offerSources;
  private final PeerContext context;
  private final AdmissionQueue admission;
  private final TransactionStream stream;
  private final Supply supply;
  private final RecentTransactions recent;
  private final Timer timer;
  private final Timer stockTimer;
  private final SequencedMap<PeerId, Source> sources = new LinkedHashMap<>();
  private final Map<Long, Wanted> wanted = new HashMap<>();

  /** The short ids to look at again, by when. Most will have come by then. */
  private final NavigableMap<Long, List<Long>> due = new TreeMap<>();

  public TransactionFetch(
      PeerContext context,
      RecentTransactions recent,
      AdmissionQueue admission,
      TransactionStream stream,
      Supply supply) {
    this.stream = stream;
    this.supply = supply;
    this.offerSources = new Favourites(context, 4, 3);
    this.context = context;
    this.recent = recent;
    this.admission = admission;
    this.timer = context.newTimer();
    this.stockTimer = context.newTimer();
  }

  public void receive(Peer peer, HaveTransactions offer) {
    recent.forgetUnpooledBefore(context.staleMillis());
    Source source = sourceOf(peer);
    List<Long> asking = new ArrayList<>();
    for (long shortId : offer.shortIds()) {
      if (!source.mayBeAsked() || isSeenTo(shortId, peer)) {
        continue;
      }
      if (wanted.containsKey(shortId)
          || admission.takeRoom(peer, source.wanted)
          || admission.areOffersSelect()
          || asking.size() < FIRST_OF_AN_OFFER) {
        want(shortId, source, unwant(shortId));
        asking.add(shortId);
      } else if (source.deferred.size() < MAX_OFFERS_PER_PEER) {
        source.deferred.add(shortId);
      }
    }
    ask(peer, asking);
  }

  public void receive(Peer peer, Transactions message) {
    recent.forgetUnpooledBefore(context.staleMillis());
    BitSet holders = holdersWith(peer);
    List<RecentTransactions.Entry> news = new ArrayList<>();
    for (Transaction transaction : message.transactions()) {
      RecentTransactions.Entry entry = recent.find(transaction.shortId());
      boolean wasAsked =
          wanted.get(transaction.shortId()) instanceof Wanted open && open.asked.peer.equals(peer);
      if (entry == null
          && peer.account.afford(Budget.REFUSALS, Prices.ofValidating(transaction))
          && admission.add(peer, transaction)) {
        entry = recent.arrive(transaction, context.now());
        entry.source = peer.id;
        entry.holders.or(unwant(transaction.shortId()));
        entry.isFromMesh = wasAsked && !peer.tree.isFirstParent() && !peer.tree.isChild();
        news.add(entry);
      }
      if (entry != null) {
        entry.holders.set(peer.seat);
        if (!wasAsked) {
          entry.holders.or(holders);
          if (peer.tree.isChild()) {
            stream.handedIn(entry);
          }
        }
      }
    }
    if (peer.tree.isFirstParent()) {
      stream.passDown(news);
    }
  }

  /** N17.3: what a root or a parent sends unasked, all the others are being sent too. */
  private BitSet holdersWith(Peer sender) {
    BitSet seats = new BitSet();
    if (sender.tree.isUpward()) {
      context.treePeers().stream()
          .filter(peer -> peer.tree.isUpward())
          .forEach(peer -> seats.set(peer.seat));
    }
    return seats;
  }

  /** A transaction is paid for on arrival, and the price comes back if the pool takes it. */
  public void pooled(RecentTransactions.Entry entry) {
    entry.holders.or(unwant(entry.transaction.shortId()));
    if (refund(entry) instanceof Peer source) {
      offerSources.wasFirst(source);
      supply.pooled(entry.isFromMesh);
      entry.isAbroad = source.isActive() && source.relays() && !source.route.asks();
    }
  }

  /** A block may hold a transaction before the pool has judged it, and then it was no refusal. */
  public void unpooled(RecentTransactions.Entry entry) {
    unwant(entry.transaction.shortId());
    refund(entry);
  }

  /** Gives the peer that had paid for it, if that is still connected. */
  private @Nullable Peer refund(RecentTransactions.Entry entry) {
    Peer source = context.connections.get(entry.source);
    if (source != null) {
      source.account.refund(Budget.REFUSALS, Prices.ofValidating(entry.transaction));
    }
    entry.source = null;
    return source;
  }

  /**
   * A peer whose offers already wait for room is asked for no more of their kind. While the node
   * sheds load, nor is any that would send its clients' transactions unasked.
   */
  long leastPriority(Peer peer) {
    if (context.load.behind.wantsOnlyReportsOf(peer)) {
      return Wants.REPORT_PRIORITY;
    }
    boolean hasGivenEnough =
        !sourceOf(peer).deferred.isEmpty() || (context.load.isShedding() && !wantsOffersOf(peer));
    return admission.leastPriority(peer, hasGivenEnough);
  }

  /** This node may be the only way to the authors for a peer that asks (N13.1). */
  boolean wantsOffersOf(Peer peer) {
    return (context.usesMeshWith(peer) ? offerSources.includes(peer) : peer.tree.isWitness)
        || peer.route.asks()
        || peer.tree.isUpward()
        || peer.tree.isFirstChild();
  }

  public void forget(Peer peer) {
    sources.remove(peer.id);
  }

  /** Returns whether it has taken stock, which may change the priorities that are wanted. */
  public boolean advance() {
    boolean isRetryDue = timer.firesAfterResting(context.params.gossipMillis() / 5);
    boolean isStockDue = stockTimer.fires();
    if (!isRetryDue && !isStockDue) {
      return false;
    }
    SequencedMap<Source, List<Long>> asking = new LinkedHashMap<>();
    while (!due.isEmpty() && due.firstKey() <= context.now()) {
      for (long shortId : due.pollFirstEntry().getValue()) {
        if (wanted.get(shortId) instanceof Wanted late && late.dueMillis <= context.now()) {
          askAnother(shortId, late, asking);
        }
      }
    }
    if (isStockDue) {
      stockTimer.after(context.betweenBlocks(context.params.gossipMillis() / 2));
      admission.takeStock();
      takeUpDeferred(asking);
    }
    asking.forEach((source, shortIds) -> ask(source.peer, shortIds));
    if (!due.isEmpty()) {
      timer.at(due.firstKey());
    }
    return isStockDue;
  }

  /**
   * Notes that the peer has the transaction, if it is here, or is asked of a peer that is no worse.
   */
  private boolean isSeenTo(long shortId, Peer peer) {
    if (recent.find(shortId) instanceof RecentTransactions.Entry entry) {
      entry.holders.set(peer.seat);
      return true;
    }
    if (wanted.get(shortId) instanceof Wanted earlier && !overtakes(peer, earlier)) {
      earlier.others.set(peer.seat, !earlier.asked.peer.equals(peer));
      return true;
    }
    return false;
  }

  /** A peer that is better ranked is asked too, and so is an equal that would deliver sooner. */
  private boolean overtakes(Peer peer, Wanted earlier) {
    Peer asked = earlier.asked.peer;
    return peer.rank() < asked.rank()
        || (peer.rank() == asked.rank()
            && peer.roundTrip.overtakes(asked.roundTrip, earlier.askedMillis, context.now()));
  }

  /** One from each peer in turn, for as long as there is room. */
  private void takeUpDeferred(Map<Source, List<Long>> asking) {
    List<Source> turns = new ArrayList<>(sources.values());
    Collections.shuffle(turns, context.random);
    while (!turns.isEmpty()) {
      turns.removeIf(source -> !takeUpOne(source, asking));
    }
  }

  private boolean takeUpOne(Source source, Map<Source, List<Long>> asking) {
    while (!source.deferred.isEmpty() && isSeenTo(source.deferred.getFirst(), source.peer)) {
      source.deferred.removeFirst();
    }
    if (source.deferred.isEmpty()
        || !source.mayBeAsked()
        || !admission.takeRoom(source.peer, source.wanted)) {
      return false;
    }
    long shortId = source.deferred.removeFirst();
    want(shortId, source, unwant(shortId));
    asking.computeIfAbsent(source, _ -> new ArrayList<>()).add(shortId);
    return true;
  }

  /** A transaction that nobody else has offered may just have left its pool, which is no miss. */
  private void askAnother(long shortId, Wanted late, Map<Source, List<Long>> asking) {
    BitSet offerers = unwant(shortId);
    List<Source> choices = new ArrayList<>(sources.values());
    choices.removeIf(source -> !offerers.get(source.peer.seat) || !source.mayBeAsked());
    if (choices.isEmpty()) {
      return;
    }
    late.asked.peer.account.missed(late.askedMillis);
    Collections.shuffle(choices, context.random);
    // Anyone can give an address and be dialled, but few have seats.
    Source next =
        Collections.min(
            choices,
            Comparator.<Source>comparingInt(source -> source.peer.rank())
                .thenComparing(source -> !source.peer.isMemberOf(context.currentSet())));
    offerers.clear(next.peer.seat);
    want(shortId, next, offerers);
    asking.computeIfAbsent(next, _ -> new ArrayList<>()).add(shortId);
  }

  private void want(long shortId, Source source, BitSet others) {
    long dueMillis = context.now() + 2 * context.timeoutMillis(source.peer);
    wanted.put(shortId, new Wanted(source, context.now(), dueMillis, others));
    due.computeIfAbsent(dueMillis, _ -> new ArrayList<>()).add(shortId);
    source.wanted++;
    timer.at(dueMillis);
  }

  /** Returns the seats of the other peers that offered it. */
  private BitSet unwant(long shortId) {
    Wanted was = wanted.remove(shortId);
    if (was == null) {
      return new BitSet();
    }
    was.asked.wanted--;
    return was.others;
  }

  private void ask(Peer peer, List<Long> shortIds) {
    for (List<Long> batch : Batches.of(shortIds, Transactions.MAX_COUNT)) {
      context.send(peer, new WantTransactions(batch));
    }
  }

  private Source sourceOf(Peer peer) {
    return sources.computeIfAbsent(peer.id, _ -> new Source(peer));
  }
}
