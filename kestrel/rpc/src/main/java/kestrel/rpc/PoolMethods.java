package kestrel.rpc;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.Subscription;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;
import kestrel.txpool.TransactionStatus;
import org.jspecify.annotations.Nullable;

/**
 * Submitting and watching transactions (R1, R2).
 *
 * <p>Accepting one says nothing about the chain, so a node need not be caught up for that, if it
 * has the latest blocks. A refusal does say something, and so waits (R3).
 */
record PoolMethods(
    ChainView view, TransactionPool pool, Custody custody, BooleanSupplier hasLatestBlocks) {
  void addTo(Methods methods) {
    methods.add("author_submitExtrinsic", arguments -> submit(arguments, null).hash().toString());
    methods.addFeed(
        "author_submitAndWatchExtrinsic",
        "author_unwatchExtrinsic",
        "author_extrinsicUpdate",
        this::submitAndWatch);
    methods.holdReplies("author_submitExtrinsic", custody::whenSafe);
    methods.holdReplies("author_submitAndWatchExtrinsic", custody::whenSafe);
    methods.add("system_accountNextIndex", this::nextNonce);
  }

  private Runnable submitAndWatch(Arguments arguments, Subscription subscription) {
    Consumer<TransactionStatus> watcher =
        fate -> {
          subscription.send(JsonShapes.fate(fate));
          if (fate.isLast()) {
            subscription.finish();
          }
        };
    Transaction transaction = submit(arguments, watcher);
    return () -> pool.unwatch(transaction.hash(), watcher);
  }

  private Transaction submit(Arguments arguments, @Nullable Consumer<TransactionStatus> watcher) {
    Transaction transaction = arguments.parsed(0, hex -> Transaction.decode(Hex.decode(hex)));
    if (view.standing().diverged()) {
      throw Errors.diverged();
    }
    boolean isCaughtUp = view.standing().caughtUp();
    if (!isCaughtUp && !hasLatestBlocks.getAsBoolean()) {
      throw Errors.catchingUp();
    }
    return switch (pool.submit(transaction, watcher)) {
      case SubmitResult.Added _, SubmitResult.Known _ -> {
        custody.take(transaction);
        yield transaction;
      }
      case SubmitResult _ when !isCaughtUp -> throw Errors.catchingUp();
      case SubmitResult.Refused(String reason) -> throw Errors.refused(reason);
      case SubmitResult.Outbid(var needed) -> throw Errors.outbid(needed);
      case SubmitResult.Full(String reason) -> throw Errors.poolFull(reason);
    };
  }

  private long nextNonce(Arguments arguments) {
    var account = arguments.parsed(0, Ss58::account);
    view.caughtUp();
    return pool.nextNonce(account);
  }
}
