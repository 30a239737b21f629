package kestrel.node.run;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import kestrel.codec.Header;
import kestrel.codec.Transaction;
import kestrel.consensus.Event;
import kestrel.crypto.Key;
import kestrel.execution.Importer;
import kestrel.execution.Validity;
import kestrel.execution.pool.Admission;
import kestrel.execution.pool.Judge;
import kestrel.execution.pool.Pool;
import kestrel.node.config.Config;
import kestrel.node.monitor.Activity;

/** Joins the pool to gossip: peers' transactions go in, and what enters or leaves is reported. */
final class PoolGossip implements Pool.Listener {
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

  private final Pool pool;
  private final Activity activity;
  private final Executor admitting;
  private final Semaphore room = new Semaphore(MAX_WAITING_BYTES);
  private final Queue<Note> notes = new ConcurrentLinkedQueue<>();
  private final Runnable reportSoon;
  private final Consumer<Event> events;

  PoolGossip(
      Chain chain, Config config, Workers workers, Activity activity, Consumer<Event> events) {
    this.activity = activity;
    this.events = events;
    this.admitting = workers.pool("admit", Math.clamp(config.threads() / 2, 1, 8));
    this.reportSoon = workers.coalescing("pool-news", this::report);
    this.pool =
        new Pool(new Program(chain.importer()), config.pool(), chain.store().finalized(), this);
  }

  Pool pool() {
    return pool;
  }

  /** What there is no room for is dropped. Peers offer it again while it is pooled (N9). */
  void admit(List<Transaction> transactions) {
    for (int start = 0; start < transactions.size(); start += BATCH) {
      List<Transaction> batch =
          transactions.subList(start, Math.min(start + BATCH, transactions.size()));
      int bytes = batch.stream().mapToInt(each -> OVERHEAD_BYTES + each.encodedLength()).sum();
      if (room.tryAcquire(bytes)) {
        admitting.execute(() -> {
          batch.forEach(pool::offer);
          room.release(bytes);
        });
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
  public void refused(Admission admission) {
    activity.refused(admission);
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

  private record Program(Importer importer) implements Judge {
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
