package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.HaveTransactions;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.WantTransactions;

/** N9, outward: offers the pool's transactions, and sends those of the node's own clients whole. */
public final class TransactionGossip {
  private static final int MESSAGE_BYTES = 256 << 10;

  private final PeerContext context;
  private final RecentTransactions recent;
  private final Timer offerTimer;
  private final Timer pushTimer;
  private final Timer repeatTimer;
  private final List<RecentTransactions.Entry> unoffered = new ArrayList<>();
  private final List<RecentTransactions.Entry> unpushed = new ArrayList<>();

  public TransactionGossip(PeerContext context, RecentTransactions recent) {
    this.context = context;
    this.recent = recent;
    this.offerTimer = context.newTimer();
    this.pushTimer = context.newTimer();
    this.repeatTimer = context.newTimer();
  }

  public void pooled(RecentTransactions.Entry entry, boolean local) {
    long paceMillis = Math.clamp(context.params.gossipMillis() / 10, 20, 100);
    if (local) {
      unpushed.add(entry);
      pushTimer.paced(paceMillis / 2);
    } else {
      unoffered.add(entry);
      offerTimer.paced(paceMillis);
    }
  }

  public void offerPool(Peer peer) {
    offer(peer, recent.allPooled(), _ -> true);
  }

  public void receive(Peer peer, WantTransactions want) {
    send(peer, want.shortIds().stream().map(recent::find).filter(Objects::nonNull).toList());
  }

  public void advance() {
    if (pushTimer.fires()) {
      for (Peer peer : context.peers()) {
        send(peer, unpushed.stream().filter(entry -> !entry.holders.get(peer.seat)).toList());
      }
      unpushed.clear();
    }
    if (offerTimer.fires()) {
      for (Peer peer : context.peers()) {
        offer(peer, unoffered, entry -> !entry.holders.get(peer.seat));
      }
      unoffered.clear();
    }
    if (repeatTimer.fires()) {
      recent.forgetUnpooledBefore(context.staleMillis());

      for (Peer peer : context.peers()) {
        offer(peer, recent.allPooled(), entry -> entry.sinceMillis <= context.staleMillis());
      }
      repeatTimer.after(context.slots(PeerContext.RETRY_SLOTS));
    }
  }

  private void offer(
      Peer peer,
      Collection<RecentTransactions.Entry> entries,
      Predicate<RecentTransactions.Entry> suits) {
    List<Long> shortIds = new ArrayList<>();
    for (RecentTransactions.Entry entry : entries) {
      if (suits.test(entry)) {
        shortIds.add(entry.transaction.shortId());
      }
    }
    for (List<Long> batch : Batches.of(shortIds, Transactions.MAX_COUNT)) {
      if (mayBeSent(peer, (long) batch.size() * Long.BYTES)) {
        context.send(peer, new HaveTransactions(batch));
      }
    }
  }

  private void send(Peer peer, List<RecentTransactions.Entry> entries) {
    int from = 0;
    while (from < entries.size()) {
      int to = from;
      long bytes = 0;
      while (to < entries.size() && to - from < Transactions.MAX_COUNT && bytes < MESSAGE_BYTES) {
        bytes += entries.get(to++).transaction.encodedLength();
      }
      if (!mayBeSent(peer, bytes)) {
        return;
      }
      List<Transaction> batch = new ArrayList<>();
      for (RecentTransactions.Entry entry : entries.subList(from, to)) {
        entry.holders.set(peer.seat);
        batch.add(entry.transaction);
      }
      context.send(peer, new Transactions(batch));
      from = to;
    }
  }

  private static boolean mayBeSent(Peer peer, long bytes) {
    return peer.account.afford(Budget.GOSSIP, 1 + bytes / 1024);
  }
}
