package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import kestrel.crypto.Hash;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Keep;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Transactions;
import org.jspecify.annotations.Nullable;

/**
 * Finds a vetted peer to keep each transaction that a client waits for (N15).
 *
 * <p>Each client's address has only so much asked for at a time. So one that floods delays no other
 * (R4), and slow peers are not sent a whole backlog again at every timeout.
 */
public final class CopySeeker {
  private static final long WINDOW_BYTES = 512 << 10;

  /** What checking any transaction costs, counted as if it were this much longer. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int MAX_DOUBLINGS = 8;
  private static final long MESSAGE_BYTES = 1 << 20;

  private record Source(String address, boolean isSmall) {}

  /** One address's small transactions, or its large ones. Each is in one of the two sets. */
  private static final class Line {
    final SequencedSet<Sought> unasked = new LinkedHashSet<>();
    final SequencedSet<Sought> asked =
        new TreeSet<>(
            Comparator.<Sought>comparingLong(each -> each.dueMillis)
                .thenComparingLong(each -> each.arrival));
    long askedBytes;

    void remove(Sought each) {
      unasked.remove(each);
      askedBytes -= asked.remove(each) ? each.bytes() : 0;
    }

    void askAgain(Sought each) {
      remove(each);
      unasked.add(each);
    }
  }

  private static final class Sought {
    final Transaction transaction;
    final Line line;
    final long arrival;

    /** The peers that have had their turn, since the last time that all had. */
    final Set<PeerId> tried = new HashSet<>();

    @Nullable PeerId lastAsked;
    long dueMillis;
    int doublings;

    Sought(Transaction transaction, Line line, long arrival) {
      this.transaction = transaction;
      this.line = line;
      this.arrival = arrival;
    }

    long bytes() {
      return (long) OVERHEAD_BYTES + transaction.encodedLength();
    }
  }

  private final PeerContext context;
  private final Timer timer;
  private final Map<Hash, Sought> sought = new HashMap<>();
  private final Map<Source, Line> lines = new LinkedHashMap<>();
  private @Nullable PeerId lastKeeper;
  private long arrivals;

  public CopySeeker(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
  }

  public void update(Event.CopiesAwaited change) {
    change.ended().forEach(this::stopSeeking);
    for (Event.CopiesAwaited.Submission next : change.begun()) {
      stopSeeking(next.transaction().hash());
      Line line =
          lines.computeIfAbsent(
              new Source(next.address(), next.transaction().isSmall()), _ -> new Line());
      Sought added = new Sought(next.transaction(), line, arrivals++);
      sought.put(next.transaction().hash(), added);
      line.unasked.add(added);
    }
    timer.now();
  }

  public void receive(Peer peer, Kept kept) {
    List<Hash> copied = kept.transactions().stream().filter(sought::containsKey).toList();
    if (peer.isVetted() && !copied.isEmpty()) {
      copied.forEach(this::stopSeeking);
      lastKeeper = peer.id;
      context.emit(new Effect.Copied(copied));
      timer.now();
    }
  }

  public void forget(Peer peer) {
    if (peer.isVetted()) {
      for (Line line : lines.values()) {
        line.asked.stream()
            .filter(each -> peer.id.equals(each.lastAsked))
            .toList()
            .forEach(line::askAgain);
      }
      timer.now();
    }
  }

  public void advance() {
    if (!timer.fires()) {
      return;
    }
    lines.values().removeIf(line -> line.unasked.isEmpty() && line.asked.isEmpty());
    if (lines.isEmpty()) {
      return;
    }
    List<Peer> keepers = keepers();
    Map<Peer, List<Sought>> asks = new LinkedHashMap<>();
    for (Line line : lines.values()) {
      while (!line.asked.isEmpty() && line.asked.getFirst().dueMillis <= context.now()) {
        line.askAgain(line.asked.getFirst());
      }
      while (!keepers.isEmpty() && !line.unasked.isEmpty() && line.askedBytes < WINDOW_BYTES) {
        Sought next = line.unasked.removeFirst();
        asks.computeIfAbsent(takeTurn(next, keepers), _ -> new ArrayList<>()).add(next);
      }
      timer.at(
          line.asked.isEmpty()
              ? context.now() + context.timeoutMillis()
              : line.asked.getFirst().dueMillis);
    }
    asks.forEach(this::ask);
  }

  /** The peers that can be asked now, in the order of their turns. */
  private List<Peer> keepers() {
    List<Peer> keepers = new ArrayList<>(context.peers());
    keepers.removeIf(peer -> !peer.isVetted() || peer.isCongested);
    Collections.shuffle(keepers, context.random);
    // Anyone can give an address and be dialled, but few have seats.
    keepers.sort(
        Comparator.comparing(Peer::isQuiet)
            .thenComparing(peer -> !peer.id.equals(lastKeeper))
            .thenComparing(peer -> !peer.isMemberOf(context.currentSet())));
    return keepers;
  }

  private Peer takeTurn(Sought next, List<Peer> keepers) {
    Peer peer =
        keepers.stream().filter(each -> !next.tried.contains(each.id)).findFirst().orElse(null);
    if (peer == null) {
      next.tried.clear();
      peer = keepers.getFirst();
    }
    next.tried.add(peer.id);
    next.lastAsked = peer.id;
    next.dueMillis = context.now() + (context.timeoutMillis() << next.doublings);
    // A flood of large ones that nobody keeps would otherwise be sent dozens of times over.
    next.doublings = next.transaction.isSmall() ? 0 : Math.min(next.doublings + 1, MAX_DOUBLINGS);
    next.line.asked.add(next);
    next.line.askedBytes += next.bytes();
    return peer;
  }

  private void ask(Peer peer, List<Sought> all) {
    all.sort(Comparator.comparingLong(each -> each.arrival));
    List<Transaction> batch = new ArrayList<>();
    long bytes = 0;
    for (Sought each : all) {
      if (bytes >= MESSAGE_BYTES || batch.size() == Transactions.MAX_COUNT) {
        context.send(peer, new Keep(List.copyOf(batch)));
        batch.clear();
        bytes = 0;
      }
      batch.add(each.transaction);
      bytes += each.bytes();
    }
    context.send(peer, new Keep(batch));
  }

  private void stopSeeking(Hash transaction) {
    if (sought.remove(transaction) instanceof Sought was) {
      was.line.remove(was);
    }
  }
}
