package kestrel.rpc;

import java.util.function.Consumer;
import kestrel.codec.Transaction;
import kestrel.crypto.Hex;
import kestrel.execution.pool.Admission;
import kestrel.execution.pool.Fate;
import kestrel.execution.pool.Pool;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.Subscription;
import org.jspecify.annotations.Nullable;

/** Submitting and watching transactions (R1, R2). */
record PoolMethods(ChainView view, Pool pool) {
  void addTo(Methods methods) {
    methods.add("author_submitExtrinsic", arguments -> submit(arguments, null).hash().toString());
    methods.addFeed(
        "author_submitAndWatchExtrinsic",
        "author_unwatchExtrinsic",
        "author_extrinsicUpdate",
        this::submitAndWatch);
    methods.add("system_accountNextIndex", this::nextNonce);
  }

  private Runnable submitAndWatch(Arguments arguments, Subscription subscription) {
    Consumer<Fate> watcher =
        fate -> {
          subscription.send(Forms.fate(fate));
          if (fate.isLast()) {
            subscription.finish();
          }
        };
    Transaction transaction = submit(arguments, watcher);
    return () -> pool.unwatch(transaction.hash(), watcher);
  }

  private Transaction submit(Arguments arguments, @Nullable Consumer<Fate> watcher) {
    Transaction transaction = arguments.parsed(0, hex -> Transaction.decode(Hex.decode(hex)));
    if (view.standing().diverged()) {
      throw Errors.diverged();
    }
    view.caughtUp();
    return switch (pool.submit(transaction, watcher)) {
      case Admission.Added _, Admission.Known _ -> transaction;
      case Admission.Refused(String reason) -> throw Errors.refused(reason);
      case Admission.Outbid(var needed) -> throw Errors.outbid(needed);
      case Admission.Full(String reason) -> throw Errors.poolFull(reason);
    };
  }

  private long nextNonce(Arguments arguments) {
    var account = arguments.parsed(0, Ss58::account);
    view.caughtUp();
    return pool.nextNonce(account);
  }
}
