package kestrel.engine.gossip;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.peers.Load;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.LastPlaces;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Wants;
import org.jspecify.annotations.Nullable;

/**
 * Peers' transactions on their way to the pool, and the least priority that the node wants (N13).
 *
 * <p>The pool is given a few at a time, and none during an import, so checking them takes only the
 * time that blocks leave. Each peer has a queue of its own, and they are served in turn (N14). When
 * a peer's queue is slow to drain, or the pool holds enough for the next blocks, the node asks for
 * higher priorities. The backlog then waits where it was submitted, and costs the rest of the
 * network nothing.
 */
public final class AdmissionQueue {
  private static final int BATCH = 64;
  private static final int WINDOW = 8 * BATCH;
  private static final long MAX_BYTES_PER_PEER = 2 << 20;

  /** The rest of a peer's queue is kept for small transactions (N9). */
  private static final long MAX_BYTES_FOR_LARGE = MAX_BYTES_PER_PEER * 3 / 4;

  /** What checking any transaction costs, counted as if it were this much longer. */
  private static final int OVERHEAD_BYTES = 256;

  /** Time enough to check a batch. */
  private static final long CHECK_MILLIS = 10;

  private static final int SHARES_OF_ROOM = 4;

  /** One that came while only reports were wanted is taken for a report. */
  private record Waiting(Transaction transaction, long sinceMillis, boolean isReport) {}

  private static final class Line {
    final Deque<Waiting> waiting = new ArrayDeque<>();
    long bytes;
  }

  private final PeerContext context;
  private final RecentTransactions recent;

  /** In the order of their turns. None is empty. */
  private final SequencedMap<PeerId, Line> lines = new LinkedHashMap<>();

  private final Timer timer;
  private int waiting;
  private int outstanding;
  private long admittedMillis = Long.MIN_VALUE / 2;

  /** The priority of the last transaction that the next blocks can take. */
  private long stockPriority;

  /** Whether enough that rank below the stock are pooled for those blocks' last places. */
  private boolean areLastPlacesStocked;

  /** How many more may be asked for until the next look. */
  private long room = Long.MAX_VALUE;

  /** What is only awaited uses up no room but its sender's share. */
  private long roomPerPeer = Long.MAX_VALUE;

  private long fullSinceMillis = Long.MAX_VALUE;
  private boolean wantsOnlyReports;

  public AdmissionQueue(PeerContext context, RecentTransactions recent) {
    this.context = context;
    this.recent = recent;
    this.timer = context.newTimer();
  }

  /** Takes room for one more from a peer that has so many still to send, and says if there was. */
  boolean takeRoom(Peer peer, int awaited) {
    boolean hasRoom = room > 0 && awaited < roomPerPeer && !isBacklogged(peer);
    room -= hasRoom ? 1 : 0;
    return hasRoom;
  }

  /** Whether peers have had time to hear that only what outranks the stock is wanted. */
  boolean areOffersSelect() {
    return context.now() - context.timeoutMillis() >= fullSinceMillis;
  }

  /** From a peer that has given enough for now, only what outranks the stock is wanted. */
  long leastPriority(Peer peer, boolean hasGivenEnough) {
    boolean isChoosy = hasGivenEnough || fullSinceMillis != Long.MAX_VALUE || isBacklogged(peer);
    if (wantsOnlyReports) {
      return Wants.REPORT_PRIORITY;
    }
    if (!isChoosy) {
      return stockPriority;
    }
    return areLastPlacesStocked ? stockPriority | LastPlaces.RANK_BITS : stockPriority + 1;
  }

  /** Says whether the peer's queue had room. What stays pooled is offered again (N9). */
  boolean add(Peer peer, Transaction transaction) {
    Line line = lines.computeIfAbsent(peer.id, _ -> new Line());
    if (line.bytes >= (transaction.isSmall() ? MAX_BYTES_PER_PEER : MAX_BYTES_FOR_LARGE)) {
      context.consensus.dropped(Drop.TRANSACTIONS_NO_ROOM, transaction);
      return false;
    }
    line.bytes += OVERHEAD_BYTES + transaction.encodedLength();
    waiting++;
    Waiting arrival = new Waiting(transaction, context.now(), wantsOnlyReports);
    if (arrival.isReport) {
      line.waiting.addFirst(arrival);
    } else {
      line.waiting.addLast(arrival);
    }
    return true;
  }

  public void admitted(int count) {
    outstanding -= count;
  }

  /**
   * Checking a few costs several times as much for each as checking many. So those that could not
   * be passed on yet are gathered, unless the node's own next block may take them.
   *
   * @param nextOfferMillis the earliest that they could be
   */
  public void advance(long nextOfferMillis) {
    timer.fires();
    if (waiting == 0) {
      return;
    }
    if (waiting < 2 * BATCH
        && context.now() + CHECK_MILLIS < nextOfferMillis
        && context.consensus.likelyBuild() == null) {
      timer.at(nextOfferMillis - CHECK_MILLIS);
      return;
    }
    long dueMillis = admittedMillis + context.params.gossipMillis() / 100;
    if (carriesForOthers() && waiting < BATCH && context.now() < dueMillis) {
      timer.at(dueMillis);
      return;
    }
    List<Transaction> batch = new ArrayList<>();
    while (nextInTurn() instanceof PeerId peer) {
      Line line = requireNonNull(lines.remove(peer));
      while (batch.size() < BATCH && isReady(line)) {
        batch.add(line.waiting.removeFirst().transaction);
        line.bytes -= OVERHEAD_BYTES + batch.getLast().encodedLength();
        waiting--;
      }
      if (!line.waiting.isEmpty()) {
        lines.putLast(peer, line);
      }
      // A root has one or two from each of twenty peers.
      if (!carriesForOthers() || batch.size() == BATCH) {
        admit(batch);
      }
    }
    admit(batch);
  }

  private void admit(List<Transaction> batch) {
    if (!batch.isEmpty()) {
      admittedMillis = context.now();
      outstanding += batch.size();
      context.emit(new Effect.Admit(List.copyOf(batch)));
      batch.clear();
    }
  }

  /** N17.3: payments wait for this node on their way, and it has time to spare. */
  private boolean carriesForOthers() {
    return context.place.role() != Tree.Role.LEAF;
  }

  private boolean givesWayToImport() {
    return context.load.isImporting() && !carriesForOthers();
  }

  /** Sets the room and the least priority by what has arrived. Offers prove nothing (N14). */
  void takeStock() {
    boolean isLimited = context.load.limitsIntake();
    // Tips that blocks do not collect count for nothing, or promising them would stop all others.
    boolean counts = isLimited || !context.load.blocksHaveRoom();
    int perBlock = Math.max(1, context.load.transactionsPerSlot());
    // For the next block, and for those that are made while more are fetched.
    int stock = Math.toIntExact((1 + context.params.slotsIn(1)) * perBlock);
    wantsOnlyReports = context.load.level() == Load.Level.OVERDUE;
    if (wantsOnlyReports) {
      room = 0;
    } else if (isLimited || (counts && recent.stock.shallow() >= perBlock)) {
      room = (long) stock - recent.stock.ready() - outstanding;
    } else {
      room = Long.MAX_VALUE;
    }
    roomPerPeer = Math.ceilDiv(room, SHARES_OF_ROOM);
    fullSinceMillis = room <= 0 ? Math.min(fullSinceMillis, context.now()) : Long.MAX_VALUE;
    stockPriority = counts ? recent.stock.priorityAt(stock) : 0;
    areLastPlacesStocked = counts && recent.stock.fillsLastPlaces(stock);
  }

  private boolean isBacklogged(Peer peer) {
    return lines.get(peer.id) instanceof Line line
        && line.waiting.getFirst().sinceMillis < context.now() - context.units(1) / 3;
  }

  private @Nullable PeerId nextInTurn() {
    if (lines.isEmpty() || outstanding >= (givesWayToImport() ? 1 : WINDOW)) {
      return null;
    }
    return lines.entrySet().stream()
        .filter(each -> isReady(each.getValue()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  private boolean isReady(Line line) {
    return !line.waiting.isEmpty() && (line.waiting.getFirst().isReport || !givesWayToImport());
  }
}
