package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import kestrel.engine.api.Effect;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.Budget;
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

  private static final class Source {
    final Peer peer;

    int wanted;

    Source(Peer peer) {
      this.peer = peer;
    }
  }

  /** {@code others} are the seats of the peers that have offered it and not been asked. */
  private record Wanted(Source asked, long dueMillis, BitSet others) {}

  private final PeerContext context;
  private final RecentTransactions recent;
  private final Timer timer;
  private final SequencedMap<PeerId, Source> sources = new LinkedHashMap<>();
  private final SequencedMap<Long, Wanted> wanted = new LinkedHashMap<>();

  public TransactionFetch(PeerContext context, RecentTransactions recent) {
    this.context = context;
    this.recent = recent;
    this.timer = context.newTimer();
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
      } else if (mayAsk(source)) {
        want(shortId, source, new BitSet());
        asking.add(shortId);
      }
    }
    ask(peer, asking);
  }

  public void receive(Peer peer, Transactions message) {

    recent.forgetUnpooledBefore(context.staleMillis());
    List<Transaction> admitting = new ArrayList<>();
    for (Transaction transaction : message.transactions()) {
      RecentTransactions.Entry entry = recent.find(transaction.shortId());
      if (entry == null && peer.account.afford(Budget.REFUSALS, Prices.ofValidating(transaction))) {
        entry = recent.arrive(transaction, context.now());
        entry.source = peer.id;
        entry.holders.or(unwant(transaction.shortId()));
        admitting.add(transaction);
      }
      if (entry != null) {
        entry.holders.set(peer.seat);
      }
    }
    if (!admitting.isEmpty()) {
      context.emit(new Effect.Admit(admitting));
    }
  }

  /** A transaction is paid for on arrival, and the price comes back if the pool takes it. */
  public void pooled(RecentTransactions.Entry entry) {
    entry.holders.or(unwant(entry.transaction.shortId()));
    Peer source = context.connections.get(entry.source);
    if (source != null) {
      source.account.refund(Budget.REFUSALS, Prices.ofValidating(entry.transaction));
    }
    entry.source = null;
  }

  public void forget(Peer peer) {
    sources.remove(peer.id);
  }

  public void advance() {
    if (!timer.fires()) {
      return;
    }
    SequencedMap<Source, List<Long>> asking = new LinkedHashMap<>();
    while (!wanted.isEmpty() && wanted.firstEntry().getValue().dueMillis <= context.now()) {
      long shortId = wanted.firstEntry().getKey();
      BitSet others = unwant(shortId);
      List<Source> choices =
          sources.values().stream().filter(source -> others.get(source.peer.seat)).toList();
      if (!choices.isEmpty()) {
        Source next = context.pick(choices);
        others.clear(next.peer.seat);
        want(shortId, next, others);
        asking.computeIfAbsent(next, _ -> new ArrayList<>()).add(shortId);
      }
    }
    asking.forEach((source, shortIds) -> ask(source.peer, shortIds));
    if (!wanted.isEmpty()) {
      timer.at(wanted.firstEntry().getValue().dueMillis);
    }
  }

  private boolean mayAsk(Source source) {
    return source.wanted
        < (wanted.size() < MAX_WANTED ? MAX_WANTED_PER_PEER : LEAST_WANTED_PER_PEER);
  }

  private void want(long shortId, Source source, BitSet others) {
    long dueMillis = context.now() + 2 * context.patienceMillis();
    wanted.put(shortId, new Wanted(source, dueMillis, others));
    source.wanted++;
    timer.at(dueMillis);
  }

  /** Returns the seats of the other peers that offered it. */
  private BitSet unwant(long shortId) {
    Wanted was = wanted.remove(shortId);
    if (was == null) {
      return new BitSet(0);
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
