package kestrel.node.pool;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import kestrel.accepted.AcceptedTransactions;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.execution.TransactionName;
import kestrel.protocol.Shares;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.NonceMarks;
import kestrel.txpool.SubmitResult;

/** Holds a client's next nonce until the peers that may keep it have been asked (R5.8). */
final class AskedNonces {
  private static final int MAX_WAITS = 8192;
  private static final int MAX_ROUNDS = 16;

  private final AcceptedTransactions accepted;
  private final Consumer<Event> events;
  private final Shares room = new Shares(MAX_WAITS);

  /** Each gives false if a peer keeps that nonce, and this node has no room for it. */
  private final Map<GetKeptOf, CompletableFuture<Boolean>> open = new ConcurrentHashMap<>();

  private volatile NonceMarks inDoubt = NonceMarks.ALL;

  AskedNonces(AcceptedTransactions accepted, Consumer<Event> events) {
    this.accepted = accepted;
    this.events = events;
  }

  void doubt(NonceMarks marks) {
    inDoubt = marks;
  }

  CompletableFuture<OptionalLong> confirm(GetKeptOf nonce, String address, LongSupplier next) {
    if (!inDoubt.mayHave(nonce)) {
      return completedFuture(OptionalLong.of(nonce.nonce()));
    }
    if (!room.tryTake(address, 1)) {
      return completedFuture(OptionalLong.empty());
    }
    return ask(nonce, next, MAX_ROUNDS).whenComplete((_, _) -> room.release(address, 1));
  }

  /** Call on a thread that may ask the program. */
  void take(Effect.NonceAsked asked) {
    boolean hadRoom = true;
    for (Effect.NonceAsked.Given given : asked.given()) {
      for (Transaction each : given.transactions().stream().limit(KeptOf.LONGEST_RUN).toList()) {
        SubmitResult result = accepted.acceptCopy(each, given.address(), asked.name());
        if (!result.isTaken()) {
          hadRoom &= !(result instanceof SubmitResult.Full && has(each, asked.question()));
          break;
        }
      }
    }
    if (open.remove(asked.question()) instanceof CompletableFuture<Boolean> answer) {
      answer.complete(hadRoom);
    }
  }

  private CompletableFuture<OptionalLong> ask(GetKeptOf nonce, LongSupplier next, int roundsLeft) {
    CompletableFuture<Boolean> mine = new CompletableFuture<>();
    CompletableFuture<Boolean> shared = open.putIfAbsent(nonce, mine);
    if (shared == null) {
      events.accept(new Event.NonceWanted(nonce));
    }
    return (shared == null ? mine : shared)
        .thenCompose(hadRoom -> {
          GetKeptOf now = new GetKeptOf(nonce.account(), next.getAsLong());
          if (now.equals(nonce) ? hadRoom : !inDoubt.mayHave(now)) {
            return completedFuture(OptionalLong.of(now.nonce()));
          }
          return now.equals(nonce) || roundsLeft == 1
              ? completedFuture(OptionalLong.empty())
              : ask(now, next, roundsLeft - 1);
        });
  }

  /** A peer could otherwise hold up any account with a transaction of its own. */
  private static boolean has(Transaction transaction, GetKeptOf nonce) {
    return TransactionName.inUsualLayout(transaction) instanceof TransactionName name
        && new GetKeptOf(name.sender(), name.nonce()).equals(nonce);
  }
}
