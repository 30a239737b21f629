package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.TransactionEra;
import kestrel.execution.Validity;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeptOf;
import kestrel.protocol.wire.KeptPage;
import kestrel.txpool.SavedTransaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * The open records (R5). Most need no work: their leader is pooled, a block takes it, and finality
 * closes them. The others are listed here for {@link Resubmitter}. The pool's lock guards it.
 */
final class Records {
  private final SenderQueues queues;
  private final WaitLimit waitLimit;
  private final TransactionPool.Listener listener;
  private final Map<Claim, NonceRecord> byClaim = new HashMap<>();
  private final Map<Hash, KeptTransaction> byHash = new LinkedHashMap<>();

  /** Those that an unfinalized block holds, by that block. */
  private final Map<Hash, List<KeptTransaction>> byBlock = new HashMap<>();

  /** By the number of F at which each expires, or must give up its place (R5.1). */
  private final NavigableMap<Long, Set<KeptTransaction>> byDeadline = new TreeMap<>();

  /** By sender and nonce: those that neither a block nor the pool holds. */
  final SequencedMap<Key, NavigableMap<Long, NonceRecord>> waiting = new LinkedHashMap<>();

  /** Those whose leader may be unable to run on the head's chain. */
  private final Set<NonceRecord> doubted = new LinkedHashSet<>();

  /**
   * What was last found sound at this number or above has yet to be doubted. One scan serves a
   * whole reorg.
   */
  private long doubtFrom = Long.MAX_VALUE;

  private final Set<KeptTransaction> unsaved = new LinkedHashSet<>();

  /** These are saved though their records may have closed. */
  private final List<SavedTransaction> endedEarly = new ArrayList<>();

  private final MarkCounts marks = new MarkCounts();

  private long bytes;

  Records(SenderQueues queues, WaitLimit waitLimit, TransactionPool.Listener listener) {
    this.waitLimit = waitLimit;
    this.queues = queues;
    this.listener = listener;
  }

  @Nullable KeptTransaction get(Hash transaction) {
    return byHash.get(transaction);
  }

  @Nullable NonceRecord of(Claim claim) {
    return byClaim.get(claim);
  }

  /** Oldest first. */
  Collection<KeptTransaction> all() {
    return byHash.values();
  }

  long bytes() {
    return bytes;
  }

  KeptTransaction keep(SavedTransaction saved, long tip, AcceptedRoom.Place place, Header head) {
    NonceRecord record = byClaim.computeIfAbsent(requireNonNull(saved.claim()), this::open);
    KeptTransaction kept = new KeptTransaction(saved, tip, record, place, head.number());
    record.rivals.add(kept);
    byHash.put(kept.transaction.hash(), kept);
    place.take();
    bytes += kept.transaction.encodedLength();
    schedule(kept);
    review(record);
    return kept;
  }

  void setClient(KeptTransaction kept, String address, long priority) {
    kept.arrival = waitLimit.kept(address, priority);
  }

  private NonceRecord open(Claim claim) {
    marks.opened(claim);
    return new NonceRecord(claim);
  }

  KeptOf keptOf(GetKeptOf request) {
    List<Transaction> run = new ArrayList<>();
    long runBytes = 0;
    while (run.size() < KeptOf.LONGEST_RUN
        && runBytes < KeptPage.PAGE_BYTES
        && of(new Claim(request.account(), request.nonce() + run.size()))
            instanceof NonceRecord record
        && record.leader() instanceof KeptTransaction leader) {
      run.add(leader.transaction);
      runBytes += leader.transaction.encodedLength();
    }
    return new KeptOf(request, run, marks.summary());
  }

  void addOwner(KeptTransaction kept, CopyName owner) {
    if (!kept.owners.contains(owner)) {
      kept.owners = Stream.concat(kept.owners.stream(), Stream.of(owner)).toList();
      unsaved.add(kept);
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
    List<SavedTransaction> saved =
        Stream.concat(unsaved.stream().map(KeptTransaction::saved), endedEarly.stream()).toList();
    endedEarly.clear();
    unsaved.clear();
    return saved;
  }

  /** It has entered the pool, or has become ready there or stopped being so. */
  void pooled(PooledTransaction pooled) {
    if (get(pooled.transaction.hash()) instanceof KeptTransaction kept) {
      learnExpiry(kept, pooled.lastBlock);
      kept.priority = pooled.priority;
      kept.birth = pooled.birth;
      believe(kept);
      if (pooled.ready) {
        kept.place.leaveGap();
      }
      review(kept.record);
      kept.tell(pooled.ready ? new TransactionStatus.Ready() : new TransactionStatus.Future());
    }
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
      for (KeptTransaction kept : byDeadline.pollFirstEntry().getValue()) {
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
      all().stream()
          .filter(kept -> Math.max(kept.takenAt, kept.soundAt) >= doubtFrom)
          .forEach(kept -> doubted.add(kept.record));
      doubtFrom = Long.MAX_VALUE;
    }
    return doubted;
  }

  boolean isOpen(NonceRecord record) {
    return byClaim.get(record.claim) == record;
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
    if (!byClaim.remove(record.claim, record)) {
      return;
    }
    marks.closed(record.claim);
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
    byHash.remove(kept.transaction.hash());
    unsaved.remove(kept);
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
    } else if (record.included != null || queues.get(leader.transaction.hash()) != null) {
      stopWaiting(record);
    } else {
      waiting
          .computeIfAbsent(record.claim.sender(), _ -> new TreeMap<>(Long::compareUnsigned))
          .put(record.claim.nonce(), record);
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
        record.claim.sender(),
        (_, run) -> run.remove(record.claim.nonce(), record) && run.isEmpty() ? null : run);
  }

  private void schedule(KeptTransaction kept) {
    byDeadline.computeIfAbsent(deadlineOf(kept), _ -> new LinkedHashSet<>()).add(kept);
  }

  private void unschedule(KeptTransaction kept) {
    byDeadline.computeIfPresent(
        deadlineOf(kept), (_, due) -> due.remove(kept) && due.isEmpty() ? null : due);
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
