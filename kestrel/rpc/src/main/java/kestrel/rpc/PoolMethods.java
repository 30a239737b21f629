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
import kestrel.accepted.ClientTransaction;
import kestrel.accepted.NextNonce;
import kestrel.accepted.TransactionStatus;
import kestrel.chain.BlockImporter;
import kestrel.chain.ChainHead;
import kestrel.crypto.Hash;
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
    Safekeeping safekeeping,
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
  private record Attempt(
      String address, Transaction transaction, Watcher watcher, long slot, Set<Hash> told) {}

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
    methods.addGroup(
        this::takeTogether,
        "author_submitExtrinsic",
        "author_submitAndWatchExtrinsic",
        ReceiptWaits.METHOD);
    methods.add(
        "system_accountNextIndex",
        arguments -> nextNonce(arguments.parsed(0, Ss58::account), arguments.address()));
  }

  /** A node that is in any unusual state leaves each call to find that out for itself. */
  private void takeTogether(List<Arguments> calls) {
    ChainHead now = view.standing();
    Copies.Standing standing = copies.standing();
    if (!now.caughtUp()
        || now.diverged()
        || standing == Copies.Standing.ALONE
        || copies.isRecalling()
        || !copies.whenRestored().isDone()) {
      return;
    }
    List<Offer> offers = calls.stream().map(Offer::in).toList();
    accepted.pool().reach(now.finalized());
    List<SubmitResult> results =
        accepted.acceptAll(
            offers.stream()
                .map(each -> new ClientTransaction(each.transaction(), each.watcher()))
                .toList(),
            calls.getFirst().address(),
            calls.getFirst().behindMillis());
    for (int i = 0; i < calls.size(); i++) {
      Offer offer = offers.get(i);
      Offer.Judged judged = new Offer.Judged(results.get(i), now.finalized(), standing);
      calls.get(i).prepare(new Offer(offer.transaction(), offer.watcher(), judged));
    }
    // Each call ends its own watch, but only once it has had its turn.
    calls
        .getLast()
        .ifClientLeavesBefore(
            offers.getLast().watcher().hasListener,
            () ->
                offers.forEach(
                    each -> accepted.unwatch(each.transaction().hash(), each.watcher())));
  }

  private String submit(Arguments arguments) {
    Offer offer = Offer.in(arguments);
    Hash hash = offer.transaction().hash();
    offer.watcher().tellTo(_ -> {});
    CompletableFuture<?> outcome = submit(arguments, offer);
    // A record's first watcher can stay until that closes, which saves a turn at the pool's lock.
    if (offer.judged() == null || !(offer.judged().result() instanceof SubmitResult.Added)) {
      outcome.thenRun(() -> accepted.unwatch(hash, offer.watcher()));
    }
    return hash.toString();
  }

  private Runnable submitAndWatch(Arguments arguments, Subscription subscription) {
    Offer offer = Offer.in(arguments);
    WatchFeed feed = new WatchFeed(subscription, afterWinner);
    Watcher watcher = offer.watcher();
    watcher.tellTo(feed);
    submit(arguments, offer);
    // A subscription is charged by its number, so it must not keep the transaction's bytes.
    Hash hash = offer.transaction().hash();
    return () -> {
      feed.stop();
      accepted.unwatch(hash, watcher);
    };
  }

  /** Returns what completes when the client can be answered (R5.3). */
  private CompletableFuture<?> submit(Arguments arguments, Offer offer) {
    CompletableFuture<Optional<RpcError>> outcome =
        submit(arguments, offer, arguments.acceptedOnConnection());
    arguments.holdReply(outcome);
    return outcome;
  }

  /** Throws an error that is known at once, and gives any later one. The reply is not held. */
  CompletableFuture<Optional<RpcError>> submit(Arguments arguments, Offer offer, Set<Hash> told) {
    Attempt attempt =
        new Attempt(
            arguments.address(),
            offer.transaction(),
            offer.watcher(),
            presentSlot.getAsLong(),
            told);
    CompletableFuture<Optional<RpcError>> outcome =
        offer.judged() == null ? attempt(attempt) : conclude(attempt, offer.judged());
    arguments.ifClientLeavesBefore(outcome, offer.watcher()::abandon);
    return outcome;
  }

  private CompletableFuture<Optional<RpcError>> attempt(Attempt attempt) {
    Copies.Standing standing = copies.standing();
    if (standing == Copies.Standing.HAS_CANDIDATE && keepEarly(attempt)) {
      if (attempt.told.contains(attempt.transaction.hash())) {
        // 1013 would call it accepted, on the word of an old block (R5.6).
        accepted.unwatch(attempt.transaction.hash(), attempt.watcher);
        throw Errors.unconfirmed();
      }
      return answer(
          attempt,
          () ->
              early.hold(
                  attempt.transaction,
                  caughtUp ->
                      copied(attempt, CompletableFuture.allOf(safekeeping.whenSafe(), caughtUp))));
    }
    if (view.standing().diverged()) {
      throw Errors.diverged();
    }
    CompletableFuture<?> restored = whenRestored();
    if (!restored.isDone()) {
      int bytes = attempt.transaction.encodedLength();
      return held.after(restored, attempt.address, bytes, () -> attemptAgain(attempt))
          .thenCompose(outcome -> outcome);
    }
    return conclude(attempt, take(attempt, standing));
  }

  private CompletableFuture<Optional<RpcError>> conclude(Attempt attempt, Offer.Judged judged) {
    return objection(attempt, judged)
        .map(reason -> attemptAtFinality(attempt, reason))
        .orElseGet(() -> answer(attempt, () -> confirmed(attempt, judged.standing())));
  }

  private boolean keepEarly(Attempt attempt) {
    return early.areTakenIn(attempt.slot)
        && !copies.isRecalling()
        && copies.whenRestored().isDone()
        && accepted.accept(attempt.transaction, attempt.address, attempt.watcher).isTaken();
  }

  private CompletableFuture<Boolean> confirmed(Attempt attempt, Copies.Standing standing) {
    return standing == Copies.Standing.SUFFICIENT
        ? safekeeping.whenSafe().thenApply(_ -> true)
        : copied(attempt, safekeeping.whenSafe());
  }

  private CompletableFuture<Boolean> copied(Attempt attempt, CompletableFuture<?> ready) {
    return copies.confirm(attempt.transaction, attempt.address, ready, attempt.watcher.settled);
  }

  private CompletableFuture<Optional<RpcError>> attemptAtFinality(Attempt attempt, String reason) {
    return waits
        .await(
            attempt.slot,
            LASTING_REASONS.contains(reason),
            attempt.address,
            attempt.transaction.encodedLength())
        .thenCompose(isReached ->
            isReached
                ? attemptAgain(attempt)
                : completedFuture(Optional.of(Errors.behind(reason))));
  }

  private CompletableFuture<Optional<RpcError>> attemptAgain(Attempt attempt) {
    if (attempt.watcher.isAbandoned()) {
      return completedFuture(Optional.of(Errors.unconfirmed()));
    }
    try {
      return attempt(attempt);
    } catch (RpcError error) {
      return completedFuture(Optional.of(error));
    }
  }

  private CompletableFuture<Optional<RpcError>> answer(
      Attempt attempt, Supplier<CompletableFuture<Boolean>> isAccepted) {
    Transaction transaction = attempt.transaction;
    Set<Hash> told = attempt.told;
    if (!told.add(transaction.hash())) {
      accepted.unwatch(transaction.hash(), attempt.watcher);
      throw Errors.acceptedAlready();
    }
    safekeeping.save();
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

  private Offer.Judged take(Attempt attempt, Copies.Standing standing) {
    Transaction transaction = attempt.transaction;
    String address = attempt.address;
    Header finalized = view.caughtUp().finalized();
    accepted.pool().reach(finalized);
    SubmitResult result =
        standing == Copies.Standing.ALONE
            ? accepted.acceptIfKnown(transaction, address, attempt.watcher)
            : accepted.accept(transaction, address, attempt.watcher);
    return new Offer.Judged(result, finalized, standing);
  }

  /**
   * Throws each error but the one of rule 1 in R3.1, which a later F may lift: of that it gives the
   * reason.
   */
  private Optional<String> objection(Attempt attempt, Offer.Judged judged) {
    Header finalized = judged.finalized();
    switch (judged.result()) {
      case SubmitResult.Added _, SubmitResult.Known _ -> {}
      case SubmitResult.Refused(String reason) -> {
        // R2: the pool remembers only the last blocks, and none from before a restart.
        TransactionSearch search = view.store().findRecentTransaction(attempt.transaction.hash());
        if (!reportIfFinalized(search, finalized, attempt.watcher)) {
          // A block that the search has yet to reach may hold it.
          if (search.last() < finalized.number() || isBehind(attempt, reason, finalized)) {
            throw Errors.behind(reason);
          }
          if (finalized.slot() >= attempt.slot || reason.equals(STALE)) {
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
  private boolean isBehind(Attempt attempt, String reason, Header finalized) {
    if (accepted.pool().head().slot()
        <= attempt.slot - view.store().genesis().params().slotsIn(UNITS_BEHIND)) {
      return true;
    }
    if (reason.equals(STALE)) {
      // An unfinalized block may hold this very transaction, where no search would find it.
      Validity atFinalized =
          view.at(finalized.hash(), at -> importer.validate(at, attempt.transaction));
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
