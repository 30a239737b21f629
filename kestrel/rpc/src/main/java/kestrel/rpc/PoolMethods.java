package kestrel.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import kestrel.accepted.AcceptedTransactions;
import kestrel.accepted.NextNonce;
import kestrel.accepted.TransactionStatus;
import kestrel.chain.BlockImporter;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import kestrel.rpc.json.Subscription;
import kestrel.store.api.TransactionSearch;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;

/** Submitting and watching transactions (R1, R2). */
record PoolMethods(
    ChainView view,
    BlockImporter importer,
    AcceptedTransactions accepted,
    Journal journal,
    Copies copies,
    Supplier<CompletableFuture<?>> whenRelaying,
    LongSupplier presentSlot,
    Executor afterWinner,
    FinalityWaits waits,
    HeldCalls held,
    EarlySubmissions early) {
  /**
   * @param slot the one in which it came
   * @param told those that get 1013 (R2.2)
   */
  private record Submission(
      Arguments arguments, Transaction transaction, Watcher watcher, long slot, Set<Hash> told) {}

  private static final int UNITS_BEHIND = 8;

  /** The program's reasons that no block could cure, short of an upgrade (R3.1). */
  private static final Set<String> LASTING_REASONS =
      Set.of("malformed", "fuel", TransactionPool.TOO_LONG);

  private static final String STALE = "stale";

  void addTo(Methods methods) {
    methods.add("author_submitExtrinsic", this::submit);
    methods.addFeed(
        "author_submitAndWatchExtrinsic",
        "author_unwatchExtrinsic",
        "author_extrinsicUpdate",
        this::submitAndWatch);
    methods.addPreview(
        this::expect,
        "author_submitExtrinsic",
        "author_submitAndWatchExtrinsic",
        ReceiptWaits.METHOD);
    methods.add(
        "system_accountNextIndex",
        arguments -> nextNonce(arguments.parsed(0, Ss58::account), arguments.address()));
  }

  private void expect(List<Arguments> calls) {
    if (view.standing().caughtUp() || early.areTakenIn(presentSlot.getAsLong())) {
      accepted.expect(
          calls.stream().map(PoolMethods::transactionIn).toList(), calls.getFirst().address());
    }
  }

  private String submit(Arguments arguments) {
    Transaction transaction = transactionIn(arguments);
    Watcher watcher = new Watcher(null, afterWinner);
    submit(arguments, transaction, watcher)
        .thenRun(() -> accepted.unwatch(transaction.hash(), watcher));
    return transaction.hash().toString();
  }

  private Runnable submitAndWatch(Arguments arguments, Subscription subscription) {
    Transaction transaction = transactionIn(arguments);
    Watcher watcher = new Watcher(subscription, afterWinner);
    submit(arguments, transaction, watcher);
    return () -> {
      watcher.stop();
      accepted.unwatch(transaction.hash(), watcher);
    };
  }

  static Transaction transactionIn(Arguments arguments) {
    return arguments.parsed(0, hex -> Transaction.decode(Hex.decode(hex)));
  }

  /** Returns what completes when the client can be answered (R5.3). */
  private CompletableFuture<?> submit(
      Arguments arguments, Transaction transaction, Watcher watcher) {
    CompletableFuture<Optional<RpcError>> outcome =
        submit(arguments, transaction, watcher, arguments.acceptedOnConnection());
    arguments.holdReply(outcome);
    return outcome;
  }

  /** Throws an error that is known at once, and gives any later one. The reply is not held. */
  CompletableFuture<Optional<RpcError>> submit(
      Arguments arguments, Transaction transaction, Watcher watcher, Set<Hash> told) {
    return attempt(new Submission(arguments, transaction, watcher, presentSlot.getAsLong(), told));
  }

  private CompletableFuture<Optional<RpcError>> attempt(Submission submission) {
    Copies.Standing standing = copies.standing();
    if (standing == Copies.Standing.HAS_CANDIDATE && keepEarly(submission)) {
      if (submission.told.contains(submission.transaction.hash())) {
        // 1013 would call it accepted, on the word of an old block (R5.6).
        accepted.unwatch(submission.transaction.hash(), submission.watcher);
        throw Errors.unconfirmed();
      }
      return answer(
          submission,
          () ->
              early.hold(
                  submission.transaction,
                  caughtUp ->
                      copied(submission, CompletableFuture.allOf(journal.whenSafe(), caughtUp))));
    }
    if (view.standing().diverged()) {
      throw Errors.diverged();
    }
    CompletableFuture<?> restored = whenRestored();
    if (!restored.isDone()) {
      int bytes = submission.transaction.encodedLength();
      return held.after(
              restored, submission.arguments.address(), bytes, () -> attemptAgain(submission))
          .thenCompose(outcome -> outcome);
    }
    return keep(submission, standing)
        .map(reason -> attemptAtFinality(submission, reason))
        .orElseGet(() -> answer(submission, () -> confirmed(submission, standing)));
  }

  private boolean keepEarly(Submission submission) {
    return early.areTakenIn(submission.slot)
        && !copies.isRecalling()
        && copies.whenRestored().isDone()
        && accepted
            .accept(submission.transaction, submission.arguments.address(), submission.watcher)
            .isTaken();
  }

  private CompletableFuture<Boolean> confirmed(Submission submission, Copies.Standing standing) {
    return standing == Copies.Standing.SUFFICIENT
        ? journal.whenSafe().thenApply(_ -> true)
        : copied(submission, journal.whenSafe());
  }

  private CompletableFuture<Boolean> copied(Submission submission, CompletableFuture<?> ready) {
    return copies.confirm(
        submission.transaction, submission.arguments.address(), ready, submission.watcher.settled);
  }

  private CompletableFuture<Optional<RpcError>> attemptAtFinality(
      Submission submission, String reason) {
    return waits
        .await(
            submission.slot,
            LASTING_REASONS.contains(reason),
            submission.arguments.address(),
            submission.transaction.encodedLength())
        .thenCompose(isReached ->
            isReached
                ? attemptAgain(submission)
                : completedFuture(Optional.of(Errors.behind(reason))));
  }

  private CompletableFuture<Optional<RpcError>> attemptAgain(Submission submission) {
    try {
      return attempt(submission);
    } catch (RpcError error) {
      return completedFuture(Optional.of(error));
    }
  }

  private CompletableFuture<Optional<RpcError>> answer(
      Submission submission, Supplier<CompletableFuture<Boolean>> isAccepted) {
    Transaction transaction = submission.transaction;
    Set<Hash> told = submission.told;
    if (!told.add(transaction.hash())) {
      accepted.unwatch(transaction.hash(), submission.watcher);
      throw Errors.acceptedAlready();
    }
    journal.save();
    return isAccepted
        .get()
        .thenApply(is -> {
          if (is) {
            return Optional.empty();
          }
          told.remove(transaction.hash());
          return Optional.of(Errors.unconfirmed());
        });
  }

  /**
   * Throws each error but the one of rule 1 in R3.1, which a later F may lift: of that it gives the
   * reason.
   */
  private Optional<String> keep(Submission submission, Copies.Standing standing) {
    Transaction transaction = submission.transaction;
    String address = submission.arguments.address();
    Watcher watcher = submission.watcher;
    Header finalized = view.caughtUp().finalized();
    accepted.pool().reach(finalized);
    SubmitResult result =
        standing == Copies.Standing.ALONE
            ? accepted.acceptIfKnown(transaction, address, watcher)
            : accepted.accept(transaction, address, watcher);
    switch (result) {
      case SubmitResult.Added _, SubmitResult.Known _ -> {}
      case SubmitResult.Refused(String reason) -> {
        // R2: the pool remembers only the last blocks, and none from before a restart.
        TransactionSearch search = view.store().findTransaction(transaction.hash());
        if (!reportIfFinalized(search, finalized, watcher)) {
          // A block that the search has yet to reach may hold it.
          if (search.last() < finalized.number() || isBehind(submission, reason, finalized)) {
            throw Errors.behind(reason);
          }
          if (finalized.slot() >= submission.slot || reason.equals(STALE)) {
            throw Errors.refused(reason);
          }
          return Optional.of(reason);
        }
      }
      case SubmitResult.Outbid(var needed) -> throw Errors.outbid(needed);
      case SubmitResult.Full(String reason) -> throw Errors.poolFull(reason);
      case SubmitResult.Busy(long retryAfterMillis) -> throw Errors.busy(retryAfterMillis);
    }
    return Optional.empty();
  }

  private boolean reportIfFinalized(TransactionSearch search, Header finalized, Watcher watcher) {
    TransactionSearch.Place place = search.place();
    if (place == null || place.number() > finalized.number()) {
      return false;
    }
    Hash block = view.finalizedHeader(place.number()).hash();
    watcher.accept(new TransactionStatus.InBlock(block));
    watcher.accept(new TransactionStatus.Finalized(block));
    return true;
  }

  /** Wallets take 1010 as final, but any block above F may be missing here, or on another fork. */
  private boolean isBehind(Submission submission, String reason, Header finalized) {
    if (accepted.pool().head().slot()
        <= submission.slot - view.store().genesis().params().slotsIn(UNITS_BEHIND)) {
      return true;
    }
    if (reason.equals(STALE)) {
      // An unfinalized block may hold this very transaction, where no search would find it.
      Validity atFinalized =
          view.at(finalized.hash(), at -> importer.validate(at, submission.transaction));
      return !atFinalized.equals(new Validity.Refused(STALE));
    }
    return false;
  }

  /** Throws for a wait that may be long. */
  private CompletableFuture<?> whenRestored() {
    view.caughtUp();
    if (copies.isRecalling()) {
      throw Errors.recalling();
    }
    return copies.whenRestored();
  }

  CompletableFuture<Long> nextNonce(Key account, String address) {
    CompletableFuture<?> ready = CompletableFuture.allOf(whenRestored(), whenRelaying.get());
    LongSupplier next = () -> nextNonce(account);
    CompletableFuture<Long> known =
        ready.isDone()
            ? completedFuture(next.getAsLong())
            : held.after(ready, address, 0, next::getAsLong);
    return known
        .thenCompose(nonce -> copies.confirmNonce(account, nonce, address, next))
        .thenApply(nonce -> nonce.orElseThrow(Errors::askingPeers));
  }

  private long nextNonce(Key account) {
    // The pool follows the head from behind, and the client may have heard of a later block.
    long atHead = view.at(null, head -> importer.nonce(head, account).orElseThrow(Errors::noNonce));
    accepted.pool().reach(view.standing().finalized());
    NextNonce next = accepted.nextNonce(account, atHead);
    if (!next.isFree()) {
      throw Errors.nonceContested(next.nonce());
    }
    return next.nonce();
  }
}
