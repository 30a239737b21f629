package kestrel.rpc;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import kestrel.accepted.TransactionStatus;
import kestrel.crypto.Hash;
import kestrel.rpc.json.Encoded;
import kestrel.rpc.json.Subscription;
import org.jspecify.annotations.Nullable;

/** Tells a submission's fate to its client's watch (R2.1). */
final class WatchFeed implements Consumer<TransactionStatus> {
  private record Notice(TransactionStatus fate, Encoded json) {}

  private static final Encoded READY = Encoded.of(JsonShapes.fate(new TransactionStatus.Ready()));

  /** A block's thousands of watchers hear the same thing in a row. */
  private static volatile @Nullable Notice last;

  private final Executor afterWinner;
  private volatile @Nullable Subscription subscription;

  /**
   * @param afterWinner runs a task once a wallet has had time to hear that a rival was finalized
   */
  WatchFeed(Subscription subscription, Executor afterWinner) {
    this.subscription = subscription;
    this.afterWinner = afterWinner;
  }

  @Override
  public void accept(TransactionStatus fate) {
    // Libraries fetch the block before they report `finalized`, but report a failure at once.
    if (fate instanceof TransactionStatus.Usurped) {
      afterWinner.execute(() -> tell(fate));
    } else {
      tell(fate);
    }
  }

  void stop() {
    subscription = null;
  }

  private static Encoded encode(TransactionStatus fate) {
    if (fate instanceof TransactionStatus.Ready) {
      return READY;
    }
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
