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
import kestrel.engine.peers.Timer;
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

  private record Waiting(Transaction transaction, long sinceMillis) {}

  private final PeerContext context;
  private final RecentTransactions recent;
  private final Timer timer;

  /** By what was wanted when they came, which is all that is known of their priority. */
  private final NavigableMap<Long, Deque<Waiting>> waiting = new TreeMap<>(Long::compareUnsigned);

  private long waitingBytes;
  private int outstanding;
  private long leastPriority;

  public AdmissionQueue(PeerContext context, RecentTransactions recent) {
    this.context = context;
    this.recent = recent;
    this.timer = context.newTimer();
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
    if (timer.fires()) {
      timer.after(context.params.gossipMillis() / 2);
      leastPriority = chooseLeastPriority();
    }
  }

  private boolean mayAdmit() {
    return !context.pressure.isImporting()
        || (waiting.lastKey() == Wants.REPORT_PRIORITY && outstanding == 0);
  }

  private long chooseLeastPriority() {
    if (context.pressure.isBehind()) {
      return Wants.REPORT_PRIORITY;
    }
    int perBlock = Math.max(1, context.params.maxTransactions());
    long overdueMillis = context.now() - context.slots(1) / 3;
    if (waiting.values().stream().anyMatch(queue -> queue.getFirst().sinceMillis < overdueMillis)) {
      long[] ready = readyPriorities();
      return 1 + (ready.length == 0 ? 0 : ready[Math.max(0, ready.length - perBlock)]);
    }
    // Tips that blocks do not collect count for nothing, or promising them would stop all others.
    int stock = BLOCKS_IN_STOCK * perBlock;
    long[] ready = context.pressure.blocksHaveRoom() ? new long[0] : readyPriorities();
    return ready.length < stock ? 0 : ready[ready.length - stock];
  }

  /** Lowest first, and each below a report's. */
  private long[] readyPriorities() {
    return recent.allPooled().stream()
        .filter(entry -> entry.rank != null && entry.rank.isReady())
        .mapToLong(RecentTransactions.Entry::priority)
        .filter(priority -> priority >= 0 && priority < Wants.REPORT_PRIORITY)
        .sorted()
        .toArray();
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
