package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import kestrel.crypto.Key;
import kestrel.engine.gossip.RecentTransactions.Entry;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.wire.Tree;

/**
 * N17.2 and N17.3: sends transactions whole along the trees, with no offer or request. Large ones
 * are left to be offered, since ten copies of a flood of bytes would fill the node's link.
 */
public final class TransactionStream {
  /** What a first child has yet to be sent. */
  private static final class Backlog {
    final List<Entry> pooled = new ArrayList<>();

    /** From the first parent, and perhaps not yet validated here. */
    final List<Entry> passing = new ArrayList<>();

    long sentMillis = Long.MIN_VALUE / 2;
  }

  private final PeerContext context;
  private final TransactionGossip gossip;
  private final Timer timer;
  private final Timer downTimer;
  private final SequencedSet<Entry> fresh = new LinkedHashSet<>();
  private final Map<Peer, Backlog> backlogs = new HashMap<>();

  public TransactionStream(PeerContext context, TransactionGossip gossip) {
    this.context = context;
    this.gossip = gossip;
    this.timer = context.newTimer();
    this.downTimer = context.newTimer();
  }

  public void pooled(Entry entry, boolean local) {
    entry.isRising |= local;
    sendSoon(entry);
  }

  /** A child has sent it unasked. It may have come by the mesh before. */
  void handedIn(Entry entry) {
    if (!entry.isRising) {
      entry.isRising = true;
      sendSoon(entry);
    }
  }

  /**
   * These have just come from the first parent. A root has validated them, so children that take
   * any priority need not wait for this node to do so again.
   */
  void passDown(List<Entry> news) {
    for (Peer peer : context.treePeers()) {
      if (peer.tree.isFirstChild() && peer.wants.takesAllFrom(0) && !peer.isCongested) {
        news.stream()
            .filter(entry -> entry.transaction.isSmall())
            .forEach(backlogOf(peer).passing::add);
        downTimer.now();
      }
    }
  }

  public void forget(Peer peer) {
    backlogs.remove(peer);
  }

  public void advance() {
    if (timer.fires()) {
      sendFresh();
    }
    if (downTimer.fires() && !backlogs.isEmpty()) {
      backlogs.keySet().removeIf(peer -> !peer.tree.isFirstChild());
      List<Key> authors = context.consensus.authorsOf(context.slot() + 1);
      for (Peer peer : context.treePeers()) {
        if (backlogs.get(peer) instanceof Backlog backlog) {
          sendDownIfDue(peer, backlog, authors);
        }
      }
    }
  }

  private void sendSoon(Entry entry) {
    if (entry.standing != null
        && entry.transaction.isSmall()
        && (context.place.children() > 0 || (entry.isRising && !context.treePeers().isEmpty()))) {
      fresh.add(entry);
      timer.paced(context.params.gossipMillis() / 50);
    }
  }

  private void sendFresh() {
    List<Entry> all = OfferOrder.of(fresh);
    List<Entry> rising = all.stream().filter(entry -> entry.isRising).toList();
    List<Entry> own = rising.stream().filter(entry -> entry.isForAll).toList();
    fresh.clear();
    for (Peer peer : context.treePeers()) {
      if (peer.tree.isFirstChild()) {
        backlogOf(peer).pooled.addAll(all);
        downTimer.now();
      } else if (peer.tree.isUpward()) {
        boolean takesAll = peer.tree.isFirstParent() || peer.tree.isFellowRoot;
        gossip.send(peer, gossip.choose(peer, takesAll ? rising : own, 0));
      }
    }
  }

  /** Only the next authors gain by having a payment sooner, so other leaves get fewer messages. */
  private void sendDownIfDue(Peer child, Backlog backlog, List<Key> authors) {
    boolean isHurried =
        child.tree.role != Tree.Role.LEAF || authors.stream().anyMatch(child::hasProved);
    long dueMillis = backlog.sentMillis + (isHurried ? 0 : context.params.gossipMillis() / 12);
    if (backlog.pooled.isEmpty() && backlog.passing.isEmpty()) {
      return;
    }
    if (context.now() < dueMillis) {
      downTimer.at(dueMillis);
      return;
    }
    SequencedSet<Entry> due = new LinkedHashSet<>(backlog.passing);
    due.removeIf(entry -> entry.holders.get(child.seat));
    due.addAll(gossip.choose(child, backlog.pooled, 0));
    backlog.pooled.clear();
    backlog.passing.clear();
    if (!due.isEmpty()) {
      backlog.sentMillis = context.now();
      gossip.send(child, List.copyOf(due));
    }
  }

  private Backlog backlogOf(Peer peer) {
    return backlogs.computeIfAbsent(peer, _ -> new Backlog());
  }
}
