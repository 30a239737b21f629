package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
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

/** N9, inward: takes up offers, each from one peer at a time, and hands arrivals to the pool. */
public final class TransactionFetch {
  private static final int MAX_WANTED_PER_PEER = 16_384;
  private static final int MAX_WANTED = 4 * MAX_WANTED_PER_PEER;

  /** What each peer can still offer when others have filled the table with made-up ids. */
  private static final int LEAST_WANTED_PER_PEER = 1024;

  /** An offer begins with its highest priority, so this many are asked for, room or not. */
  private static final int FIRST_OF_AN_OFFER = 4;

  private static final class Source {
    final Peer peer;

    int wanted;

    Source(Peer peer) {
      this.peer = peer;
    }
  }

  /** {@code others} are the seats of the peers that have offered it and not been asked. */
  private record Wanted(Source asked, long askedMillis, long dueMillis, int tries, BitSet others) {}

  public final Favourites offerSources;
  private final PeerContext context;
  private final AdmissionQueue admission;
  private final RecentTransactions recent;
  private final Timer timer;
  private final Timer stockTimer;
  private final SequencedMap<PeerId, Source> sources = new LinkedHashMap<>();
  private final Map<Long, Wanted> wanted = new HashMap<>();

  /** Offers that wait for room, in order, each with the seats that made it. */
  private final SequencedMap<Long, BitSet> deferred = new LinkedHashMap<>();

  /** The short ids to look at again, by when. Most will have come by then. */
  private final NavigableMap<Long, List<Long>> due = new TreeMap<>();

  public TransactionFetch(
      PeerContext context, RecentTransactions recent, AdmissionQueue admission) {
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
      RecentTransactions.Entry entry = recent.find(shortId);
      Wanted earlier = wanted.get(shortId);
      if (entry != null) {
        entry.holders.set(peer.seat);
      } else if (earlier != null) {
        earlier.others.set(peer.seat);
      } else if (deferred.get(shortId) instanceof BitSet offerers) {
        offerers.set(peer.seat);
      } else if (mayAsk(source)
          && (admission.takeRoom()
              || admission.areOffersSelect()
              || asking.size() < FIRST_OF_AN_OFFER)) {
        want(shortId, source, 0, new BitSet());
        asking.add(shortId);
      } else if (mayAsk(source) && deferred.size() < MAX_WANTED) {
        deferred.computeIfAbsent(shortId, _ -> new BitSet()).set(peer.seat);
      }
    }
    ask(peer, asking);
  }

  public void receive(Peer peer, Transactions message) {

    recent.forgetUnpooledBefore(context.staleMillis());

    for (Transaction transaction : message.transactions()) {
      RecentTransactions.Entry entry = recent.find(transaction.shortId());
      if (entry == null && peer.account.afford(Budget.REFUSALS, Prices.ofValidating(transaction))) {
        entry = recent.arrive(transaction, context.now());
        entry.source = peer.id;
        if (wanted.get(transaction.shortId()) instanceof Wanted was
            && was.asked.peer.equals(peer)) {
          context.pressure.answered(peer, was.askedMillis);
        }
        entry.holders.or(unwant(transaction.shortId()));
        admission.add(transaction);
      }
      if (entry != null) {
        entry.holders.set(peer.seat);
      }
    }
  }

  /** A transaction is paid for on arrival, and the price comes back if the pool takes it. */
  public void pooled(RecentTransactions.Entry entry) {
    entry.holders.or(unwant(entry.transaction.shortId()));
    Peer source = context.connections.get(entry.source);
    if (source != null) {
      offerSources.wasFirst(source);
      source.account.refund(Budget.REFUSALS, Prices.ofValidating(entry.transaction));
    }
    entry.source = null;
  }

  public void unpooled(Transaction transaction) {
    unwant(transaction.shortId());
  }

  public void forget(Peer peer) {
    sources.remove(peer.id);
  }

  public void advance() {
    boolean isRetryDue = timer.firesAfterResting(context.params.gossipMillis() / 5);
    boolean isStockDue = stockTimer.fires();
    if (!isRetryDue && !isStockDue) {
      return;
    }
    SequencedMap<Source, List<Long>> asking = new LinkedHashMap<>();
    while (!due.isEmpty() && due.firstKey() <= context.now()) {
      for (long shortId : due.pollFirstEntry().getValue()) {
        if (wanted.get(shortId) instanceof Wanted late && late.dueMillis <= context.now()) {
          askOneOf(unwant(shortId), shortId, late.tries + 1, asking);
        }
      }
    }
    if (isStockDue) {
      stockTimer.after(context.params.gossipMillis() / 2);
      takeUpDeferred(asking);
    }
    asking.forEach((source, shortIds) -> ask(source.peer, shortIds));
    if (!due.isEmpty()) {
      timer.at(due.firstKey());
    }
  }

  private void takeUpDeferred(Map<Source, List<Long>> asking) {
    admission.takeStock(wanted.size(), deferred.size());
    while (!deferred.isEmpty() && admission.takeRoom()) {
      Map.Entry<Long, BitSet> next = deferred.pollFirstEntry();
      askOneOf(next.getValue(), next.getKey(), 0, asking);
    }
  }

  private void askOneOf(BitSet offerers, long shortId, int tries, Map<Source, List<Long>> asking) {
    List<Source> choices =
        sources.values().stream().filter(source -> offerers.get(source.peer.seat)).toList();
    if (!choices.isEmpty() && recent.find(shortId) == null) {
      Source next = context.pick(choices);
      offerers.clear(next.peer.seat);
      want(shortId, next, tries, offerers);
      asking.computeIfAbsent(next, _ -> new ArrayList<>()).add(shortId);
    }
  }

  private boolean mayAsk(Source source) {
    return source.wanted
        < (wanted.size() < MAX_WANTED ? MAX_WANTED_PER_PEER : LEAST_WANTED_PER_PEER);
  }

  private void want(long shortId, Source source, int tries, BitSet others) {
    long dueMillis = context.now() + context.patienceMillis(tries + 1);
    wanted.put(shortId, new Wanted(source, context.now(), dueMillis, tries, others));
    due.computeIfAbsent(dueMillis, _ -> new ArrayList<>()).add(shortId);
    source.wanted++;
    timer.at(dueMillis);
  }

  /** Returns the seats of the other peers that offered it. */
  private BitSet unwant(long shortId) {
    Wanted was = wanted.remove(shortId);
    if (was == null) {
      return Objects.requireNonNullElseGet(deferred.remove(shortId), BitSet::new);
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
