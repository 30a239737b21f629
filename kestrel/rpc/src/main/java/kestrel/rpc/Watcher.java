package kestrel.rpc;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.accepted.TransactionStatus;
import org.jspecify.annotations.Nullable;

/**
 * Hears a submission's fate (R2.1). A group is taken before its calls are run, so the news waits
 * here until the call says who is to hear it.
 */
final class Watcher implements Consumer<TransactionStatus> {
  /**
   * Gives true if finality decides the transaction, which then needs no copy (R5.3), and false if
   * the client leaves first.
   */
  final CompletableFuture<Boolean> settled = new CompletableFuture<>();

  final CompletableFuture<Boolean> hasListener = new CompletableFuture<>();

  private final List<TransactionStatus> untold = new ArrayList<>(1);
  private @Nullable Consumer<TransactionStatus> listener;

  /** The listener must not block. */
  synchronized void tellTo(Consumer<TransactionStatus> first) {
    untold.forEach(first);
    listener = first;
    hasListener.complete(true);
  }

  void abandon() {
    settled.complete(false);
  }

  boolean isAbandoned() {
    return !settled.getNow(true);
  }

  @Override
  public void accept(TransactionStatus fate) {
    if (listenerUnlessKept(fate) instanceof Consumer<TransactionStatus> hearing) {
      hearing.accept(fate);
    }
    // What was dropped may still need to be finalized, and so needs its copy.
    if (fate.isLast() && !(fate instanceof TransactionStatus.Dropped)) {
      settled.complete(true);
    }
  }

  private synchronized @Nullable Consumer<TransactionStatus> listenerUnlessKept(
      TransactionStatus fate) {
    if (listener == null) {
      untold.add(fate);
    }
    return listener;
  }
}
