package kestrel.accepted;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.TransactionEra;
import kestrel.execution.Validity;
import kestrel.protocol.Lineup;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.KeptPage;
import kestrel.txpool.KnownTransactions;
import kestrel.txpool.PooledTransaction;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.Tips;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/**
 * The open records (R5). Most need no work: their leader is pooled, a block takes it, and finality
 * closes them. The others are listed here for {@link Resubmitter}. The pool's lock guards it.
 */
final class Records {
  final Notices notices = new Notices();

  /** Blocks below this number may have another program than the head. */
  long programSince;

  private final TransactionPool pool;
  private final KnownTransactions known;
  private final WaitLimit waitLimit;
  private final AcceptedTransactions.Listener listener;
  private final Map<SenderNonce, NonceRecord> bySenderNonce = new HashMap<>();
  private final Lineup<KeptTransaction> byAge = new Lineup<>();

  /** Those that an unfinalized block holds, by that block. */
  private final Map<Hash, List<KeptTransaction>> byBlock = new HashMap<>();

  /** By the number of F at which each expires, or must give up its place (R5.1). */
  private final NavigableMap<Long, Lineup<KeptTransaction>> byDeadline = new TreeMap<>();

  /** By sender and nonce: those that neither a block nor the pool holds. */
  final SequencedMap<Key, NavigableMap<Long, NonceRecord>> waiting = new LinkedHashMap<>();

  /** Those whose leader may be unable to run on the head's chain. */
  private final Set<NonceRecord> doubted = new LinkedHashSet<>();

  /**
   * What was last found sound at this number or above has yet to be doubted. One scan serves a
   * whole reorg.
   */
  private long doubtFrom = Long.MAX_VALUE;

  /** It may also hold some that have been let go since. */
  private final List<KeptTransaction> unsaved = new ArrayList<>();

  /** These are saved though their records may have closed. */
  private final List<SavedTransaction> endedEarly = new ArrayList<>();

  private final MarkCounts marks = new MarkCounts();

  private long bytes;
  private boolean areWatchersDismissed;

  Records(TransactionPool pool, WaitLimit waitLimit, AcceptedTransactions.Listener listener) {
    this.waitLimit = waitLimit;
    this.pool = pool;
    this.known = pool.known();
    this.listener = listener;
  }

  @Nullable KeptTransaction get(Hash transaction) {
    return (KeptTransaction) known.get(transaction).kept();
  }

  @Nullable NonceRecord of(SenderNonce senderNonce) {
    return bySenderNonce.get(senderNonce);
  }

  /** Whether this nonce has a record, or a later one waits outside the pool. */
  boolean awaits(SenderNonce senderNonce) {
    return of(senderNonce) != null
        || (waiting.get(senderNonce.sender()) instanceof NavigableMap<Long, NonceRecord> run
            && run.higherKey(senderNonce.nonce()) != null);
  }

  /** Oldest first. */
  Stream<KeptTransaction> all() {
    return byAge.stream();
  }

  long bytes() {
    return bytes;
  }

  KeptTransaction keep(SavedTransaction saved, long tip, AcceptedRoom.Place place) {
    NonceRecord record =
        bySenderNonce.computeIfAbsent(requireNonNull(saved.senderNonce()), this::open);
    KeptTransaction kept =
        new KeptTransaction(saved, tip, record, place, pool.head().number(), known, notices);
    record.rivals.add(kept);
    kept.byAge = byAge.add(kept);
    place.take();
    bytes += kept.transaction.encodedLength();
    schedule(kept);
    review(record);
    return kept;
  }

  /** A leader holds its nonce even while it is out of the pool (X11). Null if it gives way. */
  SubmitResult.@Nullable Outbid leaderRefuses(
      SenderNonce senderNonce, Transaction transaction, long tip) {
    return of(senderNonce) instanceof NonceRecord record
            && record.leader() instanceof KeptTransaction leader
            && !leader.transaction.equals(transaction)
        ? Tips.refusal(tip, leader.tip)
        : null;
  }

  void watch(KeptTransaction kept, Consumer<TransactionStatus> watcher) {
    if (areWatchersDismissed) {
      watcher.accept(new TransactionStatus.Dropped());
    } else {
      kept.watch(watcher);
    }
  }

  void dismissWatchers() {
    areWatchersDismissed = true;
    all().forEach(KeptTransaction::dismissWatchers);
  }

  void setClient(KeptTransaction kept, String address) {
    kept.arrival = waitLimit.kept(address, kept);
  }

  private NonceRecord open(SenderNonce senderNonce) {
    marks.opened(senderNonce);
    return new NonceRecord(senderNonce);
  }

  KeptOf keptOf(GetKeptOf request) {
    List<Transaction> run = new ArrayList<>();
    long runBytes = 0;
    while (run.size() < KeptOf.LONGEST_RUN
        && runBytes < KeptPage.PAGE_BYTES
        && of(new SenderNonce(request.account(), request.nonce() + run.size()))
            instanceof NonceRecord record
        && record.leader() instanceof KeptTransaction leader) {
      run.add(leader.transaction);
      runBytes += leader.transaction.encodedLength();
    }
    return new KeptOf(request, run, marks.summary());
  }

  void addOwner(KeptTransaction kept, CopyName owner) {
    if (!kept.owners.contains(owner)) {
      kept.owners =
          kept.owners.isEmpty()
              ? List.of(owner)
              : Stream.concat(kept.owners.stream(), Stream.of(owner)).toList();
      if (!kept.isUnsaved) {
        kept.isUnsaved = true;
        unsaved.add(kept);
      }
      if (owner.equals(CopyName.SELF)) {
        listener.owned(kept.transaction);
        review(kept.record);
      }
    }
  }

  /** The program has passed its signature, so it is hearsay no longer. */
  void believe(KeptTransaction kept) {
    if (kept.isHearsay) {
      kept.isHearsay = false;
      addOwner(kept, CopyName.SELF);
    }
  }

  boolean hasUnsaved() {
    return !unsaved.isEmpty() || !endedEarly.isEmpty();
  }

  List<SavedTransaction> takeUnsaved() {
    List<SavedTransaction> saved = new ArrayList<>(unsaved.size());
    for (KeptTransaction kept : unsaved) {
      if (kept.isUnsaved) {
        kept.isUnsaved = false;
        saved.add(kept.saved());
      }
    }
    saved.addAll(endedEarly);
    endedEarly.clear();
    unsaved.clear();
    return saved;
  }

  /** It has entered the pool, or has become ready there or stopped being so. */
  void pooled(KeptTransaction kept, PooledTransaction pooled) {
    learnExpiry(kept, pooled.lastBlock);
    kept.priority = pooled.priority;
    kept.birth = pooled.birth;
    believe(kept);
    if (pooled.isReady()) {
      kept.place.leaveGap();
    }
    review(kept.record);
    kept.tell(pooled.isReady() ? new TransactionStatus.Ready() : new TransactionStatus.Future());
  }

  void learnExpiry(KeptTransaction kept, long lastBlock) {
    if (kept.lastBlock != lastBlock) {
      unschedule(kept);
      kept.lastBlock = lastBlock;
      schedule(kept);
    }
  }

  /** A refusal gives no last block, but an era bounds it. */
  void boundExpiry(KeptTransaction kept, ToLongFunction<TransactionEra> lastBlock) {
    if (kept.lastBlock == Validity.Valid.NO_EXPIRY
        && TransactionEra.of(kept.transaction) instanceof TransactionEra era) {
      learnExpiry(kept, lastBlock.applyAsLong(era));
    }
  }

  /** Its birth block has lost. A restart forgets that, but not a last block. */
  void endAt(KeptTransaction kept, Header finalized) {
    learnExpiry(kept, finalized.number());
    endedEarly.add(kept.saved());
  }

  /** It could run at this head, and is doubted again if that block is retracted. */
  void stopDoubting(KeptTransaction kept, Header head) {
    doubted().remove(kept.record);
    kept.soundAt = head.number();
  }

  void included(KeptTransaction kept, Header block) {
    believe(kept);
    kept.record.included = kept;
    kept.place.leaveGap();
    byBlock.computeIfAbsent(block.hash(), _ -> new ArrayList<>()).add(kept);
    review(kept.record);
    kept.tell(new TransactionStatus.InBlock(block.hash()));
  }

  /** It needs no body, which may be gone if finality has ruled the block out. */
  void retract(Header block) {
    doubtFrom(block.number());
    for (KeptTransaction kept : takeThoseIn(block)) {
      kept.record.included = null;
      review(kept.record);
      kept.tell(new TransactionStatus.Retracted(block.hash()));
    }
  }

  void finalized(Header block) {
    takeThoseIn(block).forEach(kept -> closeUsed(kept.record, kept.transaction.hash(), block));
    while (!byDeadline.isEmpty() && byDeadline.firstKey() <= block.number()) {
      for (KeptTransaction kept : byDeadline.firstEntry().getValue().stream().toList()) {
        unschedule(kept);
        if (kept.hasExpiredAt(block.number())) {
          doubted.add(kept.record);
        } else {
          kept.place.vacate();
          schedule(kept);
        }
      }
    }
  }

  void programChanged() {
    programSince = pool.head().number();
    all().forEach(KeptTransaction::reconsider);
    doubtFrom(0);
    List.copyOf(doubted()).forEach(this::review);
  }

  private void doubtFrom(long number) {
    doubtFrom = Math.min(doubtFrom, number);
  }

  /** Callers add to it and remove from it. */
  Set<NonceRecord> doubted() {
    if (doubtFrom != Long.MAX_VALUE) {
      all()
          .filter(kept -> Math.max(kept.takenAt, kept.soundAt) >= doubtFrom)
          .forEach(kept -> doubted.add(kept.record));
      doubtFrom = Long.MAX_VALUE;
    }
    return doubted;
  }

  boolean isOpen(NonceRecord record) {
    return bySenderNonce.get(record.senderNonce) == record;
  }

  void closeUsed(NonceRecord record, Hash winner, Header block) {
    if (get(winner) instanceof KeptTransaction kept) {
      kept.tell(new TransactionStatus.InBlock(block.hash()));
      if (kept.earnsCredit) {
        kept.place.earnCredit();
      }
      if (kept.arrival != null) {
        waitLimit.finalizedFor(kept.arrival);
      }
    }
    close(
        record,
        kept ->
            kept.transaction.hash().equals(winner)
                ? new TransactionStatus.Finalized(block.hash())
                : new TransactionStatus.Usurped(winner));
  }

  void close(NonceRecord record, Function<KeptTransaction, TransactionStatus> fate) {
    if (!bySenderNonce.remove(record.senderNonce, record)) {
      return;
    }
    marks.closed(record.senderNonce);
    doubted.remove(record);
    stopWaiting(record);
    for (KeptTransaction kept : record.rivals) {
      release(kept);
      kept.tell(fate.apply(kept));
    }
  }

  /** Only for hearsay, which nobody watches and nothing has saved. */
  void letGo(KeptTransaction kept) {
    kept.record.rivals.remove(kept);
    release(kept);
  }

  private void release(KeptTransaction kept) {
    known.release(kept.known);
    byAge.remove(kept.byAge);
    kept.isUnsaved = false;
    unschedule(kept);
    kept.place.release();
    if (kept.arrival != null) {
      waitLimit.released(kept.arrival);
    }
    bytes -= kept.transaction.encodedLength();
    if (kept.isOwn()) {
      listener.disowned(kept.transaction);
    }
  }

  /** Call when its leader, or the place of its leader, may have changed. */
  void review(NonceRecord record) {
    if (!(record.leader() instanceof KeptTransaction leader)) {
      retire(record);
    } else if (record.included != null || leader.known.pooled() != null) {
      stopWaiting(record);
    } else {
      waiting
          .computeIfAbsent(record.senderNonce.sender(), _ -> new TreeMap<>(Long::compareUnsigned))
          .put(record.senderNonce.nonce(), record);
    }
  }

  /** It has no leader. */
  private void retire(NonceRecord record) {
    if (record.rivals.stream().allMatch(kept -> kept.death != null)) {
      close(record, kept -> requireNonNull(kept.death));
    } else if (record.included == null) {
      stopWaiting(record);
      // Each F must still say whether its nonce is used, or its era is over.
      doubted.add(record);
      record.rivals.stream()
          .filter(kept -> kept.death == null && kept.lastBlock == Validity.Valid.NO_EXPIRY)
          .forEach(KeptTransaction::dismissWatchers);
    }
  }

  private void stopWaiting(NonceRecord record) {
    waiting.computeIfPresent(
        record.senderNonce.sender(),
        (_, run) -> run.remove(record.senderNonce.nonce(), record) && run.isEmpty() ? null : run);
  }

  private void schedule(KeptTransaction kept) {
    kept.byDeadline = byDeadline.computeIfAbsent(deadlineOf(kept), _ -> new Lineup<>()).add(kept);
  }

  /** Call before its deadline changes. */
  private void unschedule(KeptTransaction kept) {
    if (kept.byDeadline != null) {
      Lineup<KeptTransaction> due = requireNonNull(byDeadline.get(deadlineOf(kept)));
      due.remove(kept.byDeadline);
      kept.byDeadline = null;
      if (due.size() == 0) {
        byDeadline.remove(deadlineOf(kept));
      }
    }
  }

  private static long deadlineOf(KeptTransaction kept) {
    long overdue =
        kept.place.isVacated() ? Long.MAX_VALUE : kept.takenAt + AcceptedRoom.LIFETIME_BLOCKS;
    return kept.hasExpiredAt(overdue) ? kept.lastBlock : overdue;
  }

  private List<KeptTransaction> takeThoseIn(Header block) {
    return byBlock.remove(block.hash()) instanceof List<KeptTransaction> held
        ? held.stream().filter(kept -> isOpen(kept.record)).toList()
        : List.of();
  }
}
