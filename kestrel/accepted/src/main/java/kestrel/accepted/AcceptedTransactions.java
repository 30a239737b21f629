package kestrel.accepted;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeptOf;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that this node keeps until finality decides them (R5). Any thread may call. It
 * shares the pool's lock, so that a transaction enters the pool and its record in one step.
 */
public final class AcceptedTransactions {
  /** It must not block. */
  public interface Listener {
    /** It is now kept for this node's own sake, and so needs a copy elsewhere (N15.1). */
    default void owned(Transaction transaction) {}

    /** The record of one that was owned has closed. */
    default void disowned(Transaction transaction) {}

    /** A client has asked for a next nonce, which counts what is pooled (N13.1). */
    default void consulted() {}
  }

  private static final int RESTORED_AT_ONCE = 256;

  final Records records;
  final WaitLimit waitLimit;

  private final TransactionPool pool;
  private final Listener listener;
  private final Acceptance acceptance;
  private final BusyCheck busyCheck;

  /** It becomes the follower of a pool that has taken nothing yet. */
  public AcceptedTransactions(
      TransactionPool pool, PoolLimits limits, WaitLimit waitLimit, Listener listener) {
    this.pool = pool;
    this.waitLimit = waitLimit;
    this.listener = listener;
    this.records = new Records(pool, waitLimit, listener);
    this.acceptance = new Acceptance(pool, records, waitLimit, limits);
    UsualTip usualTip = new UsualTip();
    this.busyCheck = new BusyCheck(pool, records, waitLimit, usualTip);
    pool.setFollower(new RecordUpkeep(records, waitLimit, usualTip));
  }

  public TransactionPool pool() {
    return pool;
  }

  /**
   * Takes transactions from the client at this address, in their order. Each that is added or known
   * is kept until it is final (R5). A group costs far less than its members would alone.
   */
  public List<SubmitResult> acceptAll(List<ClientTransaction> all, String address) {
    return acceptAll(all, address, 0);
  }

  /** The same when the node has been behind with reading this client's requests for so long. */
  public List<SubmitResult> acceptAll(
      List<ClientTransaction> all, String address, long behindMillis) {
    return reported(
        busyCheck.screen(all, address, behindMillis, passed -> take(passed, address, true)));
  }

  public SubmitResult accept(
      Transaction transaction, String address, @Nullable Consumer<TransactionStatus> watcher) {
    return acceptAll(List.of(new ClientTransaction(transaction, watcher)), address).getFirst();
  }

  /** The same on a node that has no peer for a copy, and so takes nothing that is new (R5.3). */
  public SubmitResult acceptIfKnown(
      Transaction transaction, String address, Consumer<TransactionStatus> watcher) {
    return reported(take(List.of(new ClientTransaction(transaction, watcher)), address, false))
        .getFirst();
  }

  /**
   * The same for the clients of a peer, whose address counts as two apart from a client's (N15).
   */
  public List<SubmitResult> acceptCopies(List<Transaction> all, String peer, CopyName owner) {
    String ifSmall = "small from " + peer;
    String ifLarge = "large from " + peer;
    return reported(
        pool.decide(
            all.stream()
                .map(each ->
                    acceptance
                    .new Request(
                        new ClientTransaction(each, null),
                        each.isSmall() ? ifSmall : ifLarge,
                        owner,
                        true))
                .toList()));
  }

  public SubmitResult acceptCopy(Transaction transaction, String peer, CopyName owner) {
    return acceptCopies(List.of(transaction), peer, owner).getFirst();
  }

  private List<SubmitResult> take(List<ClientTransaction> all, String address, boolean takesNew) {
    return pool.decide(
        all.stream()
            .map(each -> acceptance.new Request(each, address, CopyName.SELF, takesNew))
            .toList());
  }

  private List<SubmitResult> reported(List<SubmitResult> results) {
    results.forEach(pool::reported);
    return results;
  }

  /** The watcher may still hear of what happened before this. */
  public void unwatch(Hash transaction, Consumer<TransactionStatus> watcher) {
    pool.runLocked(() -> {
      if (records.get(transaction) instanceof KeptTransaction kept) {
        kept.unwatch(watcher);
      }
    });
  }

  /** For a node that will finalize nothing more (D3), so that its clients turn to another. */
  public void dismissWatchers() {
    pool.runLocked(records::dismissWatchers);
  }

  /** Keeps what was accepted before: by an earlier process, or by another client (R5.2, R5.5). */
  public void restore(List<SavedTransaction> all) {
    for (var some : all.stream().gather(Gatherers.windowFixed(RESTORED_AT_ONCE)).toList()) {
      List<Transaction> transactions = some.stream().map(SavedTransaction::transaction).toList();
      pool.atHead(
          at -> pool.validator().names(at, transactions),
          names -> {
            for (int i = 0; i < some.size(); i++) {
              acceptance.restore(some.get(i), names.get(i));
            }
            return some;
          });
    }
  }

  /** N15.5: what is kept for none of these becomes this node's own. */
  public void adoptAllBut(Set<CopyName> present) {
    pool.runLocked(() -> new Adoption(records).ofAllBut(present));
  }

  /** All that a restart must not lose, oldest first. */
  public List<SavedTransaction> toSave() {
    return pool.locked(
        () -> records.all().filter(kept -> !kept.isHearsay).map(KeptTransaction::saved).toList());
  }

  public List<SavedTransaction> keptFor(CopyName owner) {
    return pool.locked(() ->
        records
            .all()
            .filter(kept -> kept.owners.contains(owner))
            .map(KeptTransaction::saved)
            .toList());
  }

  /** The answer to a peer that asks by account (N15.4). */
  public KeptOf keptOf(GetKeptOf request) {
    return pool.locked(() -> records.keptOf(request));
  }

  public boolean hasUnsaved() {
    return pool.locked(records::hasUnsaved);
  }

  /** Those of {@link #toSave} that are new since the last call, or have a new owner. */
  public List<SavedTransaction> takeUnsaved() {
    return pool.locked(records::takeUnsaved);
  }

  public long bytes() {
    return pool.locked(records::bytes);
  }

  /** How many are ready, or in a block of the head's chain that is not final (R5.1). */
  public long backlog() {
    return pool.locked(waitLimit.backlog::transactions);
  }

  /**
   * The nonce for the account's next transaction, counting those pooled or accepted, for one who
   * knows that those below {@code least} are used (R1.1).
   */
  public NextNonce nextNonce(Key account, long least) {
    listener.consulted();
    for (long passed = least; ; ) {
      Header at = pool.head();
      long from = passed;
      Stop stop =
          pool.atHead(
              each -> pool.nonceAt(each, account), own -> walk(account, Math.max(from, own)));
      if (stop.doubted == null) {
        return stop.next;
      }
      // A refusal counts only at the head of the walk, since a new block may have used the nonce.
      if (canRunAtHead(stop.doubted)) {
        passed = stop.next.nonce() + 1;
      } else if (at.equals(pool.head())) {
        return stop.next;
      }
    }
  }

  /** The answer, unless the program says that this leader can run. */
  private record Stop(NextNonce next, @Nullable KeptTransaction doubted) {}

  private Stop walk(Key account, long from) {
    for (long nonce = from; ; nonce++) {
      NonceRecord record = records.of(new SenderNonce(account, nonce));
      KeptTransaction leader = record == null ? null : record.leader();
      if (leader == null && !pool.queues().has(account, nonce)) {
        return new Stop(new NextNonce(nonce, record == null), null);
      }
      if (leader != null
          && (leader.hasExpiredAt(pool.head().number()) || records.doubted().contains(record))) {
        return new Stop(new NextNonce(nonce, false), leader);
      }
    }
  }

  /** Whether it could run on the head's chain, given funds. That may end the doubt. */
  boolean canRunAtHead(KeptTransaction kept) {
    return pool.atHead(
        at -> pool.validator().validate(at, kept.transaction),
        validity -> {
          Header head = pool.head();
          boolean isSound = Refusals.objectionOf(validity) == null;
          boolean canRun = isSound && !kept.hasExpiredAt(head.number());
          if (isSound && records.get(kept.transaction.hash()) == kept) {
            records.believe(kept);
            kept.birth = pool.births().of(kept.transaction, head.number());
            if (validity instanceof Validity.Valid valid) {
              records.learnExpiry(kept, valid.lastBlock());
            } else {
              records.boundExpiry(kept, era -> era.endFrom(head.number()));
            }
          }
          // A refusal does not say when it expires, so one that waits for funds may yet do so.
          if (canRun
              && (validity instanceof Validity.Valid
                  || kept.lastBlock != Validity.Valid.NO_EXPIRY)) {
            records.stopDoubting(kept, head);
          }
          return canRun;
        });
  }
}
