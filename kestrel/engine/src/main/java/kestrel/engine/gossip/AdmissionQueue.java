package kestrel.engine.gossip;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Wants;

/**
 * Peers' transactions on their way to the pool, and the least priority that the node wants (N13).
 *
 * <p>The pool is given a few at a time, and none during an import, so checking them takes only the
 * time that blocks leave. When they queue up, or the pool holds enough for the next blocks, the
 * node asks for higher priorities. The backlog then waits where it was submitted, and costs the
 * rest of the network nothing.
 */
public final class AdmissionQueue {
  private static final int BATCH = 64;
  private static final int WINDOW = 8 * BATCH;
  private static final long MAX_WAITING_BYTES = 8 << 20;

  /** What checking any transaction costs, counted as if it were this much longer. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int BLOCKS_IN_STOCK = 2;

  /**
   * Senders take turns (X11), so a newcomer would overtake all that has more than this ahead of it.
   */
  private static final int SHALLOW = 4;

  private record Waiting(Transaction transaction, long sinceMillis) {}

  private final PeerContext context;
  private final RecentTransactions recent;

  /** By what was wanted when they came, which is all that is known of their priority. */
  private final NavigableMap<Long, Deque<Waiting>> waiting = new TreeMap<>(Long::compareUnsigned);

  private long waitingBytes;
  private int outstanding;
  private long leastPriority;

  /** How many more may be asked for until the next look. */
  private long room = Long.MAX_VALUE;

  private long choosySinceMillis = Long.MAX_VALUE;

  public AdmissionQueue(PeerContext context, RecentTransactions recent) {
    this.context = context;
    this.recent = recent;
  }

  /** Says whether there is room for one more, and takes it if so. */
  boolean takeRoom() {
    room = Math.max(room, 0) - 1;
    return room >= 0;
  }

  /** Whether peers have had time to hear that only what outranks the stock is wanted. */
  boolean areOffersSelect() {
    return context.now() - context.patienceMillis() >= choosySinceMillis;
  }

  long leastPriority() {
    return leastPriority;
  }

  /** What there is no room for is dropped. Peers offer it again if it stays pooled (N9). */
  void add(Transaction transaction) {
    waiting
        .computeIfAbsent(leastPriority, _ -> new ArrayDeque<>())
        .add(new Waiting(transaction, context.now()));
    waitingBytes += OVERHEAD_BYTES + transaction.encodedLength();
    while (waitingBytes > MAX_WAITING_BYTES) {
      context.consensus.dropped(
          Drop.TRANSACTIONS_NO_ROOM, take(waiting.firstEntry(), Deque::removeLast));
    }
  }

  public void admitted(int count) {
    outstanding -= count;
  }

  public void advance() {
    while (!waiting.isEmpty() && outstanding < WINDOW && mayAdmit()) {
      List<Transaction> batch = new ArrayList<>();
      while (!waiting.isEmpty() && batch.size() < BATCH) {
        batch.add(take(waiting.lastEntry(), Deque::removeFirst));
      }
      outstanding += batch.size();
      context.emit(new Effect.Admit(batch));
    }
  }

  private boolean mayAdmit() {
    return !context.pressure.isImporting()
        || (waiting.lastKey() == Wants.REPORT_PRIORITY && outstanding == 0);
  }

  /**
   * Sets the room and the least priority, given how many are asked for and how many only offered.
   */
  void takeStock(int asked, int deferred) {
    boolean isThrottled = !context.throttle.isOpen();
    // Tips that blocks do not collect count for nothing, or promising them would stop all others.
    List<RankedTransaction> ready =
        isThrottled || !context.pressure.blocksHaveRoom() ? ready() : List.of();
    int perBlock = Math.max(1, context.throttle.perSlot());
    int stock = BLOCKS_IN_STOCK * perBlock;
    if (isBacklogged()) {
      room = 0;
    } else if (isThrottled
        || ready.stream().filter(each -> each.ahead() < SHALLOW).count() >= perBlock) {
      int coming = asked + outstanding + waiting.values().stream().mapToInt(Deque::size).sum();
      room = (long) stock - ready.size() - coming;
    } else {
      room = Long.MAX_VALUE;
    }
    boolean isChoosy = room <= deferred;
    choosySinceMillis = isChoosy ? Math.min(choosySinceMillis, context.now()) : Long.MAX_VALUE;
    leastPriority =
        context.pressure.isBehind()
            ? Wants.REPORT_PRIORITY
            : priorityOf(ready, stock) + (isChoosy ? 1 : 0);
  }

  private boolean isBacklogged() {
    long overdueMillis = context.now() - context.slots(1) / 3;
    return context.pressure.isBehind()
        || context.pressure.areAnswersSlow()
        || waiting.values().stream()
            .anyMatch(queue -> queue.getFirst().sinceMillis < overdueMillis);
  }

  /** But for reports, which are always wanted. */
  private List<RankedTransaction> ready() {
    List<RankedTransaction> ready = new ArrayList<>();
    for (RecentTransactions.Entry entry : recent.allPooled()) {
      if (entry.rank instanceof RankedTransaction rank
          && rank.isReady()
          && Long.compareUnsigned(rank.priority(), Wants.REPORT_PRIORITY) < 0) {
        ready.add(rank);
      }
    }
    return ready;
  }

  /** Of the one in this place from the top, or 0 if there are fewer. */
  private static long priorityOf(List<RankedTransaction> ready, int place) {
    return ready.size() < place
        ? 0
        : ready.stream()
            .mapToLong(RankedTransaction::priority)
            .sorted()
            .toArray()[ready.size() - place];
  }

  private Transaction take(
      Map.Entry<Long, Deque<Waiting>> queue, Function<Deque<Waiting>, Waiting> end) {
    Transaction transaction = end.apply(queue.getValue()).transaction;
    waitingBytes -= OVERHEAD_BYTES + transaction.encodedLength();
    if (queue.getValue().isEmpty()) {
      waiting.remove(queue.getKey());
    }
    return transaction;
  }
}
