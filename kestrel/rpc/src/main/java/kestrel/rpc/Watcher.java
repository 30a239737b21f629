package kestrel.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import kestrel.accepted.TransactionStatus;
import kestrel.crypto.Hash;
import kestrel.rpc.json.Encoded;
import kestrel.rpc.json.Subscription;
import org.jspecify.annotations.Nullable;

/** Hears a submission's fate, for its client's watch if there is one (R2.1). */
final class Watcher implements Consumer<TransactionStatus> {
  private record Notice(TransactionStatus fate, Encoded json) {}

  /** A block's thousands of watchers hear the same thing in a row. */
  private static volatile @Nullable Notice last;

  /** Completes if finality decides the transaction, which then needs no copy (R5.3). */
  final CompletableFuture<Boolean> settled = new CompletableFuture<>();

  private final Executor afterWinner;
  private final Consumer<TransactionStatus> listener;
  private volatile @Nullable Subscription subscription;

  /**
   * @param afterWinner runs a task once a wallet has had time to hear that a rival was finalized
   */
  Watcher(@Nullable Subscription subscription, Executor afterWinner) {
    this.subscription = subscription;
    this.afterWinner = afterWinner;
    this.listener = _ -> {};
  }

  /** The listener runs under the pool's lock. */
  Watcher(Consumer<TransactionStatus> listener) {
    this.afterWinner = Runnable::run;
    this.listener = listener;
  }

  @Override
  public void accept(TransactionStatus fate) {
    listener.accept(fate);
    // Libraries fetch the block before they report `finalized`, but report a failure at once.
    if (fate instanceof TransactionStatus.Usurped && subscription != null) {
      afterWinner.execute(() -> tell(fate));
    } else {
      tell(fate);
    }
    // What was dropped may still need to be finalized, and so needs its copy.
    if (fate.isLast() && !(fate instanceof TransactionStatus.Dropped)) {
      settled.complete(true);
    }
  }

  void stop() {
    subscription = null;
  }

  private static Encoded encode(TransactionStatus fate) {
    Notice notice = last;
    if (notice == null || !notice.fate.equals(fate)) {
      notice = new Notice(fate, Encoded.of(JsonShapes.fate(fate)));
      last = notice;
    }
    return notice.json;
  }

  private void tell(TransactionStatus fate) {
    if (!(subscription instanceof Subscription open)) {
      return;
    }
    // A block that has lost while the answer waited (R5.3) may be deleted, so it goes unnamed.
    if (fate instanceof TransactionStatus.Retracted(Hash block)
        && open.takeBack(JsonShapes.fate(new TransactionStatus.InBlock(block)))) {
      return;
    }
    open.send(encode(fate));
    if (fate.isLast()) {
      open.finish();
    }
  }
}
