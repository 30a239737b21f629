package kestrel.accepted;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.protocol.Lineup;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.txpool.KnownTransaction;
import kestrel.txpool.KnownTransactions;
import org.jspecify.annotations.Nullable;

/** One of a record's transactions (R5), and those who watch it. */
final class KeptTransaction implements KnownTransaction.Kept {
  final Transaction transaction;
  final KnownTransaction known;
  final NonceRecord record;
  final AcceptedRoom.Place place;
  final long tip;

  /** The head's number when it was taken. Its era began no later, unless it was restored. */
  final long takenAt;

  /** The head's number when it last ceased to be in doubt. */
  long soundAt;

  /** As last learned from {@code validate}. Both are unsigned. */
  long lastBlock;

  long priority;

  List<CopyName> owners = List.of();

  /** Whether it was new to this node. Anyone can send again what others have paid for. */
  boolean earnsCredit;

  /** Null unless a client of this node sent it first (R5.1). */
  WaitLimit.@Nullable Arrival arrival;

  /** Once it is dead: how its watches end, unless a rival uses the nonce. */
  @Nullable TransactionStatus death;

  /** Where its era began, if this process has seen that. */
  @Nullable BlockId birth;

  /** Whether the present program refuses it at F. Another may allow it. */
  boolean isSetAside;

  /** Whether a peer may have made it up. It then has no owner, and is not saved (R5.7). */
  boolean isHearsay;

  /** Whether it has changed since the saver last asked. */
  boolean isUnsaved;

  // Its places in the lists of Records.
  @SuppressWarnings("NullAway.Init")
  Lineup.Place<KeptTransaction> byAge;

  Lineup.@Nullable Place<KeptTransaction> byDeadline;

  private final Notices notices;

  /** One client may watch it many times, and each watch ends under the pool's lock. */
  private final Set<Consumer<TransactionStatus>> watchers = LinkedHashSet.newLinkedHashSet(1);

  private @Nullable TransactionStatus told;

  KeptTransaction(
      SavedTransaction saved,
      long tip,
      NonceRecord record,
      AcceptedRoom.Place place,
      long takenAt,
      KnownTransactions table,
      Notices notices) {
    this.transaction = saved.transaction();
    this.lastBlock = saved.lastBlock();
    this.priority = saved.priority();
    this.tip = tip;
    this.record = record;
    this.place = place;
    this.takenAt = takenAt;
    this.notices = notices;
    this.known = table.keep(transaction.hash(), this);
  }

  /** Whether no block above this one can hold it. */
  boolean hasExpiredAt(long number) {
    return Long.compareUnsigned(number, lastBlock) >= 0;
  }

  boolean mayLead() {
    return death == null && !isSetAside;
  }

  @Override
  public boolean isOwn() {
    return owners.contains(CopyName.SELF);
  }

  boolean isWatched() {
    return !watchers.isEmpty();
  }

  /** The watcher hears at once what the others were last told, if that still stands. */
  void watch(Consumer<TransactionStatus> watcher) {
    if (told == null || !told.isLast()) {
      watchers.add(watcher);
    }
    if (told != null && !(told instanceof TransactionStatus.Retracted)) {
      watcher.accept(told);
    }
  }

  void unwatch(Consumer<TransactionStatus> watcher) {
    watchers.remove(watcher);
  }

  /** Leaving the pool and coming back is no news. */
  void tell(TransactionStatus status) {
    if (!status.equals(told)) {
      told = status;
      watchers.forEach(watcher -> notices.add(watcher, status));
      if (status.isLast()) {
        watchers.clear();
      }
    }
  }

  /** Ends its watches, which may not end while they say that a block holds it (R2.1). */
  void dismissWatchers() {
    if (told instanceof TransactionStatus.InBlock(Hash block)) {
      tell(new TransactionStatus.Retracted(block));
    }
    tell(new TransactionStatus.Dropped());
  }

  /** The program has changed, or allows it again. */
  void reconsider() {
    if (isSetAside) {
      isSetAside = false;
      told = told instanceof TransactionStatus.Dropped ? null : told;
    }
  }

  SavedTransaction saved() {
    boolean isNamed =
        !record.senderNonce.equals(SavedTransaction.SenderNonce.ofNameless(transaction));
    return new SavedTransaction(
        transaction, isNamed ? record.senderNonce : null, lastBlock, priority, owners);
  }
}
