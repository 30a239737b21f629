package kestrel.engine.copies;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.peers.Budget;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.Kept;
import kestrel.protocol.wire.PeerId;

/**
 * Keeps copies of the transactions that peers have accepted (N15.2).
 *
 * <p>Peers are served in turn, each one batch at a time, so that a sender's transactions are judged
 * in order. What finds no room is dropped, since the peer asks again.
 */
final class CopyKeeper {
  private static final long BATCH_BYTES = 128 << 10;
  private static final int MAX_BATCHES = 4;
  private static final long MAX_BYTES_PER_PEER = 2 << 20;

  /** The rest is for small ones, so that one client's large ones keep no payment out. */
  private static final long MAX_BYTES_FOR_LARGE = MAX_BYTES_PER_PEER / 2;

  /** What checking any transaction costs, counted as if it were this much longer. */
  private static final int OVERHEAD_BYTES = 256;

  private record Copy(CopyName name, Transaction transaction) {}

  private static final class Line {
    final Peer peer;
    final Deque<Copy> waiting = new ArrayDeque<>();

    /** Those that wait, or are being judged or saved. */
    final Set<Hash> unanswered = new HashSet<>();

    long bytes;
    boolean isBeingJudged;

    Line(Peer peer) {
      this.peer = peer;
    }

    void release(Transaction transaction) {
      unanswered.remove(transaction.hash());
      bytes -= bytesOf(transaction);
    }
  }

  private final PeerContext context;
  private final Timer timer;

  /** In the order of their turns. */
  private final SequencedMap<PeerId, Line> lines = new LinkedHashMap<>();

  private int batches;

  CopyKeeper(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
  }

  void receive(Peer peer, CopyName name, List<Transaction> transactions) {
    if (peer.isLeaving() || !context.consensus.isCaughtUp() || context.consensus.isDiverged()) {
      return;
    }
    Line line = lines.computeIfAbsent(peer.id, _ -> new Line(peer));
    for (Transaction transaction : transactions) {
      if (line.unanswered.contains(transaction.hash())) {
        continue;
      }
      if (hasRoom(line, transaction)
          && peer.account.afford(budgetOf(transaction), Prices.ofValidating(transaction))) {
        line.unanswered.add(transaction.hash());
        line.waiting.add(new Copy(name, transaction));
        line.bytes += bytesOf(transaction);
      } else {
        context.consensus.dropped(Drop.TRANSACTIONS_NO_ROOM, transaction);
      }
    }
    timer.now();
  }

  void judged(Event.CopiesJudged judged) {
    batches--;
    if (lines.get(judged.peer()) instanceof Line line) {
      line.isBeingJudged = false;
      judged.refused().forEach(line::release);
    }
    timer.now();
  }

  void saved(Event.CopiesSaved saved) {
    if (lines.get(saved.peer()) instanceof Line line) {
      for (Transaction transaction : saved.transactions()) {
        line.peer.account.refund(budgetOf(transaction), Prices.ofValidating(transaction));
        line.release(transaction);
      }
      context.send(
          line.peer, new Kept(saved.transactions().stream().map(Transaction::hash).toList()));
    }
  }

  void forget(Peer peer) {
    lines.remove(peer.id);
  }

  void advance() {
    if (timer.fires()) {
      for (Line line : List.copyOf(lines.values())) {
        if (batches < MAX_BATCHES && !line.isBeingJudged && !line.waiting.isEmpty()) {
          serve(line);
        }
      }
    }
  }

  private void serve(Line line) {
    List<Transaction> batch = new ArrayList<>();
    CopyName name = line.waiting.getFirst().name();
    long bytes = 0;
    while (bytes < BATCH_BYTES
        && line.waiting.peekFirst() instanceof Copy first
        && first.name().equals(name)) {
      Transaction next = line.waiting.removeFirst().transaction();
      batch.add(next);
      bytes += bytesOf(next);
    }
    batches++;
    line.isBeingJudged = true;
    lines.putLast(line.peer.id, line);
    context.emit(new Effect.KeepCopies(line.peer.id, line.peer.origin.address(), name, batch));
  }

  private static boolean hasRoom(Line line, Transaction transaction) {
    return transaction.isSmall()
        ? line.bytes < MAX_BYTES_PER_PEER
        : line.bytes < MAX_BYTES_FOR_LARGE && transaction.encodedLength() <= Transaction.MAX_BYTES;
  }

  private static Budget budgetOf(Transaction transaction) {
    return transaction.isSmall() ? Budget.SMALL_COPIES : Budget.LARGE_COPIES;
  }

  static long bytesOf(Transaction transaction) {
    return (long) OVERHEAD_BYTES + transaction.encodedLength();
  }
}
