package kestrel.rpc;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import kestrel.chain.ChainHead;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.TransactionPool;

/**
 * Holds the answers to submissions that a restarted node has taken before it was caught up (R5.6).
 * It is caught up only once the next block is final, and that block would otherwise go out empty.
 */
final class EarlySubmissions {
  /** With an older F the answer would be long in coming, and the client is better off elsewhere. */
  private static final int RECENT_UNITS = 4;

  private final ChainView view;
  private final TransactionPool pool;
  private final Executor admitting;
  private final long recentSlots;
  private final Set<Runnable> releases = ConcurrentHashMap.newKeySet();

  /**
   * @param admitting may ask the program
   */
  EarlySubmissions(ChainView view, TransactionPool pool, Executor admitting) {
    this.view = view;
    this.pool = pool;
    this.admitting = admitting;
    this.recentSlots = view.store().genesis().params().slotsIn(RECENT_UNITS);
  }

  /** Whether the node is not caught up, but in this slot is probably about to be. */
  boolean areTakenIn(long slot) {
    ChainHead now = view.standing();
    return !now.caughtUp() && !now.diverged() && now.finalized().slot() > slot - recentSlots;
  }

  /**
   * Gives whether the client may be told that the transaction is accepted.
   *
   * @param confirm gives true only after the future that it is handed, and false if that is late
   */
  CompletableFuture<Boolean> hold(
      Transaction transaction, Function<CompletableFuture<?>, CompletableFuture<Boolean>> confirm) {
    CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
    Runnable release = () -> caughtUp.complete(true);
    releases.add(release);
    releaseIfCaughtUp();
    return confirm
        .apply(caughtUp)
        .thenApplyAsync(
            isConfirmed -> {
              releases.remove(release);
              return isConfirmed && stillHolds(transaction);
            },
            admitting);
  }

  void releaseIfCaughtUp() {
    if (view.standing().caughtUp()) {
      releases.forEach(Runnable::run);
    }
  }

  /** It was taken on an old head, and the blocks since may have used its nonce or its funds. */
  private boolean stillHolds(Transaction transaction) {
    pool.reach(view.standing().finalized());
    return pool.hasRunOrCouldRun(transaction)
        || view.store().findRecentTransaction(transaction.hash()).place() != null;
  }
}
