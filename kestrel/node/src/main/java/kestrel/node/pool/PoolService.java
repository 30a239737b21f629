package kestrel.node.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import kestrel.accepted.AcceptedTransactions;
import kestrel.accepted.Resubmitter;
import kestrel.accepted.SavedTransaction;
import kestrel.accepted.WaitLimit;
import kestrel.chain.BlockImporter;
import kestrel.chain.Blockchain;
import kestrel.chain.ChainHead;
import kestrel.chain.NonceIndex;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.execution.TransactionName;
import kestrel.execution.Validity;
import kestrel.execution.host.Substitutes;
import kestrel.files.Disk;
import kestrel.node.activity.Activity;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.PacedTrigger;
import kestrel.node.loop.RestingTrigger;
import kestrel.node.loop.Threads;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.RecentBlocks;
import kestrel.txpool.NonceGaps;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.PoolMaintainer;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;
import kestrel.txpool.TransactionValidator;
import org.jspecify.annotations.Nullable;

/** Joins the pool to gossip: peers' transactions go in, and what enters or leaves is reported. */
public final class PoolService implements TransactionPool.Listener, AcceptedTransactions.Listener {
  private enum Change {
    SUBMITTED,
    RELAYED,
    GONE
  }

  private record Note(Change change, RankedTransaction transaction) {}

  /** The loser among rivals is told a slot after the winner, and no sooner than this. */
  private static final long LEAST_LOSS_MILLIS = 2000;

  /** A client's payment waits for half of this on its way to an author. */
  private static final long NEWS_GAP_MILLIS = 6;

  /** What comes this shortly before its block is left to the block's own workers. */
  private static final long SPECULATION_GAP_MILLIS = 10;

  private final TransactionPool pool;
  private final AcceptedTransactions accepted;
  private final Header firstHead;
  private final LongSupplier wallSlot;
  private final long slotsInUnit;
  private final PoolMaintainer maintainer;
  private final AcceptedSaver saver;
  private final NonceIndex nonces;
  private final Resubmitter resubmitter;
  private final Runnable checkSoon;
  private final AtomicBoolean isSpeculationDue = new AtomicBoolean();
  private final Runnable trySoon;
  private final Activity activity;
  private final CopyNeeds copyNeeds;
  private final Threads threads;
  private final Executor admitting;
  private final Executor afterWinner;
  private final Executor afterSlot;
  private final Queue<Note> notes = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isReportDue = new AtomicBoolean();
  private final Runnable reportSoon;

  /** The engine bounds it, by what it has not yet heard to be admitted. */
  private final Queue<List<Transaction>> unadmitted = new ConcurrentLinkedQueue<>();

  /**
   * While a batch is being admitted its end will report, which saves waking two threads for each.
   */
  private final AtomicInteger batchesRunning = new AtomicInteger();

  private final Consumer<Event> events;

  /** Whether the pool has reached a recent head since the start, by a clock that may be wrong. */
  private volatile boolean hasSeemedCurrent;

  private volatile boolean isCaughtUp;

  public PoolService(
      Blockchain chain,
      Substitutes substitutes,
      PoolLimits limits,
      Disk acceptedDisk,
      RecentBlocks recent,
      Threads threads,
      Clock clock,
      Activity activity,
      CopyNeeds copyNeeds,
      Consumer<Event> events) {
    this.activity = activity;
    this.copyNeeds = copyNeeds;
    this.events = events;
    this.threads = threads;
    this.admitting = threads.executor(NodeThread.ADMIT);
    long lossMillis = Math.max(LEAST_LOSS_MILLIS, chain.store().genesis().params().unitMillis());
    this.afterWinner = task -> threads.after(NodeThread.SUBSCRIBERS, lossMillis, task);
    long slotMillis = chain.store().genesis().params().slotMillis();
    this.afterSlot = task -> threads.after(NodeThread.ADMIT, slotMillis, task);
    this.reportSoon =
        new PacedTrigger(threads, NodeThread.POOL_NEWS, clock, NEWS_GAP_MILLIS, this::report);
    this.firstHead = chain.store().finalized();
    this.slotsInUnit = chain.store().genesis().params().slotsIn(1);
    this.wallSlot = () -> chain.store().genesis().params().slotAt(clock.wallMillis());
    this.pool =
        new TransactionPool(new Program(chain.importer(), substitutes), limits, firstHead, this);
    WaitLimit waitLimit =
        new WaitLimit(chain.store().genesis().params(), clock::wallMillis, limits.boundsWait());
    this.accepted = new AcceptedTransactions(pool, limits, waitLimit, this);
    activity.watchBacklog(accepted::backlog);
    activity.watchGaps(new NonceGaps(pool)::count);
    this.maintainer =
        new PoolMaintainer(
            chain, pool, limits, threads.executor(NodeThread.POOL_LOAD), recent::keep);
    this.trySoon =
        new PacedTrigger(
            threads, NodeThread.POOL_CHECK, clock, SPECULATION_GAP_MILLIS, maintainer::tryAhead);
    this.saver = new AcceptedSaver(acceptedDisk, accepted, threads, clock);
    this.nonces = new NonceIndex(chain, substitutes);
    this.resubmitter =
        new Resubmitter(
            accepted,
            (senderNonce, at) -> nonces.find(senderNonce.sender(), senderNonce.nonce(), at),
            maintainer.routineCalls());
    // A check may make thousands of calls, which is too many for every head of a short slot.
    this.checkSoon =
        slotsInUnit == 1
            ? threads.coalescing(NodeThread.POOL_CHECK, this::check)
            : new RestingTrigger(threads, NodeThread.POOL_CHECK, clock, this::check);
  }

  /** A launch (S9) leaves a node caught up before it has any head to follow. */
  public void begin(ChainHead first) {
    isCaughtUp = first.caughtUp();
  }

  /** Moves the pool to this head, which is slow after a reorg. */
  public void follow(ChainHead head) {
    maintainer.follow(head);
    if (head.diverged()) {
      accepted.dismissWatchers();
    }
    isCaughtUp = head.caughtUp();
    if (hasLatestBlocks()) {
      hasSeemedCurrent = true;
    }
    checkSoon.run();
  }

  /** Whether the pool has moved, since the start, to a block of this slot or the last. */
  private boolean hasLatestBlocks() {
    Header head = pool.head();
    return !head.equals(firstHead) && head.slot() >= wallSlot.getAsLong() - slotsInUnit;
  }

  public AcceptedSaver saver() {
    return saver;
  }

  /** Runs a task once a wallet has had time to hear of a finalized rival (R2.1). */
  public Executor afterWinner() {
    return afterWinner;
  }

  /** Runs a task a slot later, on a thread that may ask the program. */
  public Executor afterSlot() {
    return afterSlot;
  }

  public NonceIndex nonces() {
    return nonces;
  }

  /** Keeps these as an import does (R5.2). It completes once they would survive a power cut. */
  public CompletableFuture<?> restore(List<SavedTransaction> transactions) {
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    admitting.execute(() -> {
      accepted.restore(transactions);
      saveChanges();
      threads.heed(saver.whenSafe().thenRun(() -> saved.complete(true)));
      checkSoon.run();
    });
    return saved;
  }

  /** N15.5. */
  public void adopt(Effect.AdoptCopies adoption) {
    admitting.execute(() -> {
      accepted.adoptAllBut(adoption.present());
      saveChanges();
    });
  }

  public TransactionPool pool() {
    return pool;
  }

  public AcceptedTransactions accepted() {
    return accepted;
  }

  public void admit(List<Transaction> transactions) {
    unadmitted.add(transactions);
    admitting.execute(this::admitWaiting);
  }

  /** What several peers have sent is checked together, which makes each signature cheaper. */
  private void admitWaiting() {
    List<Transaction> all = new ArrayList<>();
    while (unadmitted.poll() instanceof List<Transaction> next) {
      all.addAll(next);
    }
    if (!all.isEmpty()) {
      takeTogether(() -> pool.offerAll(all));
      events.accept(new Event.Admitted(all.size()));
    }
  }

  /** N15: takes a peer's clients' transactions as this node takes its own clients'. */
  public void keep(Effect.KeepCopies copies) {
    admitting.execute(() -> {
      List<Transaction> all = copies.transactions();
      List<SubmitResult> results =
          isCaughtUp
              ? takeTogether(() -> accepted.acceptCopies(all, copies.address(), copies.name()))
              : null;
      List<Transaction> taken = new ArrayList<>();
      List<Transaction> refused = new ArrayList<>();
      for (int i = 0; i < all.size(); i++) {
        (results != null && results.get(i).isTaken() ? taken : refused).add(all.get(i));
      }
      events.accept(new Event.CopiesJudged(copies.peer(), refused));
      if (!taken.isEmpty()) {
        threads.heed(
            saver
                .whenSafe()
                .thenRun(() -> events.accept(new Event.CopiesSaved(copies.peer(), taken))));
      }
    });
  }

  @Override
  public void ranked(RankedTransaction transaction, boolean local) {
    notes.add(new Note(local ? Change.SUBMITTED : Change.RELAYED, transaction));
    if (local || batchesRunning.get() == 0) {
      isReportDue.set(true);
    }
    if (transaction.isReady()) {
      isSpeculationDue.set(true);
    }
  }

  @Override
  public void gone(Transaction transaction) {
    notes.add(new Note(Change.GONE, RankedTransaction.notReady(transaction)));
    isReportDue.set(true);
  }

  /** So a block, or a group of payments, is one event, and no thread is woken under the lock. */
  @Override
  public void unlocked() {
    if (isReportDue.getAndSet(false)) {
      reportSoon.run();
    }
    if (isSpeculationDue.getAndSet(false)) {
      trySoon.run();
    }
  }

  @Override
  public void owned(Transaction transaction) {
    copyNeeds.owned(transaction);
  }

  @Override
  public void disowned(Transaction transaction) {
    copyNeeds.closed(transaction);
  }

  @Override
  public void refused(SubmitResult result) {
    activity.refused(result);
  }

  @Override
  public void consulted() {
    events.accept(new Event.PoolUsed());
  }

  @Override
  public void headLost() {
    maintainer.overtakeFinality();
  }

  private List<SubmitResult> takeTogether(Supplier<List<SubmitResult>> take) {
    batchesRunning.incrementAndGet();
    List<SubmitResult> results = take.get();
    batchesRunning.decrementAndGet();
    report();
    saveChanges();
    return results;
  }

  private void check() {
    maintainer.check();
    if (isCaughtUp) {
      resubmitter.run();
    } else if (hasSeemedCurrent) {
      resubmitter.offerAll();
    }
    saveChanges();
  }

  private void saveChanges() {
    if (accepted.hasUnsaved()) {
      saver.save();
    }
  }

  /** One event for each run of like changes, so that a full block does not become 2,000 events. */
  private synchronized void report() {
    for (Note first; (first = notes.peek()) != null; ) {
      List<RankedTransaction> run = new ArrayList<>();
      for (Note next; (next = notes.peek()) != null && next.change() == first.change(); ) {
        run.add(notes.remove().transaction());
      }
      events.accept(
          first.change() == Change.GONE
              ? new Event.Unpooled(run.stream().map(RankedTransaction::transaction).toList())
              : new Event.Pooled(run, first.change() == Change.SUBMITTED));
    }
  }

  private record Program(BlockImporter importer, Substitutes substitutes)
      implements TransactionValidator {
    @Override
    public boolean beginsProgram(Header block) {
      return block.upgrades()
          || substitutes.all().stream().anyMatch(each -> each.from() == block.number());
    }

    @Override
    public Validity validate(Header at, Transaction transaction) {
      return validateAll(at, List.of(transaction)).getFirst();
    }

    @Override
    public List<Validity> validateAll(Header at, List<Transaction> transactions) {
      return importer.validate(at, transactions);
    }

    @Override
    public List<@Nullable TransactionName> names(Header at, List<Transaction> transactions) {
      return importer.names(at, transactions);
    }

    @Override
    public List<Long> weights(Header at, List<Transaction> transactions) {
      return importer.weights(at, transactions);
    }

    @Override
    public OptionalLong nonce(Header at, Key account) {
      return importer.nonce(at, account);
    }
  }
}
