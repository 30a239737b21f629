package kestrel.node.service;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import kestrel.chain.BlockImporter;
import kestrel.chain.Blockchain;
import kestrel.chain.ChainHead;
import kestrel.crypto.Key;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Event;
import kestrel.execution.Validity;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.PoolMaintainer;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;
import kestrel.txpool.TransactionValidator;

/** Joins the pool to gossip: peers' transactions go in, and what enters or leaves is reported. */
public final class PoolService implements TransactionPool.Listener {
  private static final int MAX_WAITING_BYTES = 8 << 20;

  /** What checking any transaction costs, counted as if it were this much longer. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int BATCH = 64;

  private enum Change {
    SUBMITTED,
    RELAYED,
    GONE
  }

  private record Note(Change change, Transaction transaction) {}

  private final TransactionPool pool;
  private final PoolMaintainer maintainer;
  private final Runnable checkSoon;
  private final Activity activity;
  private final Executor admitting;
  private final Semaphore freeBytes = new Semaphore(MAX_WAITING_BYTES);
  private final Queue<Note> notes = new ConcurrentLinkedQueue<>();
  private final Runnable reportSoon;
  private final Consumer<Event> events;

  public PoolService(
      Blockchain chain,
      PoolLimits limits,
      Threads threads,
      Activity activity,
      Consumer<Event> events) {
    this.activity = activity;
    this.events = events;
    this.admitting = threads.executor(NodeThread.ADMIT);
    this.reportSoon = threads.coalescing(NodeThread.POOL_NEWS, this::report);
    this.pool =
        new TransactionPool(new Program(chain.importer()), limits, chain.store().finalized(), this);
    this.maintainer =
        new PoolMaintainer(chain, pool, limits, threads.executor(NodeThread.POOL_LOAD));
    this.checkSoon = threads.coalescing(NodeThread.POOL_CHECK, maintainer::check);
  }

  /** Moves the pool to this head, which is slow after a reorg. */
  public void follow(ChainHead head) {
    maintainer.follow(head);
    checkSoon.run();
  }

  public TransactionPool pool() {
    return pool;
  }

  /** What there is no room for is dropped. Peers offer it again while it is pooled (N9). */
  public void admit(List<Transaction> transactions) {
    for (int start = 0; start < transactions.size(); start += BATCH) {
      List<Transaction> batch =
          transactions.subList(start, Math.min(start + BATCH, transactions.size()));
      int bytes = batch.stream().mapToInt(each -> OVERHEAD_BYTES + each.encodedLength()).sum();
      if (freeBytes.tryAcquire(bytes)) {
        admitting.execute(() -> {
          batch.forEach(pool::offer);
          freeBytes.release(bytes);
        });
      } else {
        activity.dropped(Drop.TRANSACTIONS_NO_ROOM, batch.size());
      }
    }
  }

  @Override
  public void added(Transaction transaction, boolean local) {
    notes.add(new Note(local ? Change.SUBMITTED : Change.RELAYED, transaction));
    reportSoon.run();
  }

  @Override
  public void gone(Transaction transaction) {
    notes.add(new Note(Change.GONE, transaction));
    reportSoon.run();
  }

  @Override
  public void refused(SubmitResult admission) {
    activity.refused(admission);
  }

  @Override
  public void headLost() {
    maintainer.overtakeFinality();
  }

  /** One event for each run of like changes, so that a full block does not become 2,000 events. */
  private void report() {
    for (Note first; (first = notes.peek()) != null; ) {
      List<Transaction> run = new ArrayList<>();
      for (Note next; (next = notes.peek()) != null && next.change() == first.change(); ) {
        run.add(notes.remove().transaction());
      }
      events.accept(
          first.change() == Change.GONE
              ? new Event.Unpooled(run)
              : new Event.Pooled(run, first.change() == Change.SUBMITTED));
    }
  }

  private record Program(BlockImporter importer) implements TransactionValidator {
    @Override
    public Validity validate(Header at, Transaction transaction) {
      return importer.validate(at, transaction);
    }

    @Override
    public OptionalLong nonce(Header at, Key account) {
      return importer.nonce(at, account);
    }
  }
}
