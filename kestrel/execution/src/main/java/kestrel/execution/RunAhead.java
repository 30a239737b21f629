package kestrel.execution;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import kestrel.codec.Transaction;
import kestrel.sandbox.Entry;
import kestrel.trie.Changes;

/**
 * Hands out transactions in order, while other threads try those still to come, each alone on the
 * parent's state. What the tries compute is dropped. What they leave is checked signatures and warm
 * trie paths, so that the real run seldom waits for a curve or a disk.
 */
final class RunAhead implements Iterator<Transaction>, AutoCloseable {
  /** Below this, waking a thread costs more than it saves. */
  private static final int MIN_TRANSACTIONS = 4;

  /** Enough for dozens of keys. A dispatch that needs more is computing, which no try can save. */
  private static final long MAX_DISPATCH_FUEL = 5_000_000;

  private final Context context;
  private final Supplier<Session> sessions;
  private final List<Transaction> transactions;
  private final List<CompletableFuture<Void>> tries = new ArrayList<>();
  private final AtomicInteger unclaimed = new AtomicInteger();
  private int handedOut;

  RunAhead(Context context, Supplier<Session> sessions, List<Transaction> transactions) {
    this.context = context;
    this.sessions = sessions;
    this.transactions = transactions;
    transactions.forEach(_ -> tries.add(new CompletableFuture<>()));
  }

  void start(Executor workers, int threads) {
    if (transactions.size() >= MIN_TRANSACTIONS) {
      for (int i = Math.min(threads, transactions.size() / 2); i > 0; i--) {
        workers.execute(this::work);
      }
    }
  }

  @Override
  public boolean hasNext() {
    return handedOut < transactions.size();
  }

  /** Waits only for a try that is under way, so busy workers cannot hold a block up. */
  @Override
  public Transaction next() {
    int index = handedOut++;
    if (!unclaimed.compareAndSet(index, index + 1)) {
      tries.get(index).join();
    }
    return transactions.get(index);
  }

  /** Once this returns nothing reads the state, and the caller is free to close the store. */
  @Override
  public void close() {
    int claimed = Math.min(unclaimed.getAndSet(transactions.size()), transactions.size());
    tries.subList(handedOut, claimed).forEach(CompletableFuture::join);
  }

  private void work() {
    int index;
    while ((index = unclaimed.getAndIncrement()) < transactions.size()) {
      try {
        tryAlone(transactions.get(index));
      } catch (RuntimeException _) {
        // A try may go where the block does not. If the fault is real, the real run meets it.
      } finally {
        tries.get(index).complete(null);
      }
    }
  }

  /** Dispatches even after a refusal: a sender's later nonces are refused here, and valid there. */
  private void tryAlone(Transaction transaction) {
    Session session = sessions.get();
    byte[] input = context.input(transaction);
    Admission admission =
        Admission.of(session.call(Entry.ADMIT, null, input, context.params().admitFuel()));
    long fuel =
        admission == null ? context.params().blockFuel() / tries.size() : admission.fuelLimit();
    session.call(Entry.DISPATCH, null, input, Math.clamp(fuel, 0, MAX_DISPATCH_FUEL));
    for (Changes.Change change : session.storage.changesSince(0).list()) {
      context.state().warm(change.key());
    }
  }
}
