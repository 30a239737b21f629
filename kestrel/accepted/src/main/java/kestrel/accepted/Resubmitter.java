package kestrel.accepted;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.chain.NonceIndex;
import kestrel.crypto.Key;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Header;
import kestrel.store.api.StateGone;
import kestrel.txpool.PooledTransaction;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;
import kestrel.txpool.TransactionPool.Source;
import org.jspecify.annotations.Nullable;

/**
 * Does for clients what they would otherwise do themselves (R5). After each head it offers the pool
 * the leaders that a flood, a reorg or a restart took out. After each F it closes the records whose
 * nonce an unknown rival has used, or whose transactions are dead.
 *
 * <p>One thread runs it, and takes the pool's lock for all but the program's calls.
 */
public final class Resubmitter {
  private static final SubmitResult CANNOT_PAY = new SubmitResult.Refused("fee");

  private final AcceptedTransactions accepted;
  private final TransactionPool pool;
  private final Records records;
  private final BiFunction<SenderNonce, Header, NonceIndex.Use> uses;
  private final int fruitlessPerHead;

  /** How many more offers may be refused at this head, or only push another out. */
  private int fruitlessLeft;

  /**
   * @param uses tells what used a nonce that is used at that finalized block
   * @param fruitlessPerHead how many offers may leave the pool no fuller. The senders that are not
   *     reached go first at the next head.
   */
  public Resubmitter(
      AcceptedTransactions accepted,
      BiFunction<SenderNonce, Header, NonceIndex.Use> uses,
      int fruitlessPerHead) {
    this.fruitlessPerHead = fruitlessPerHead;
    this.accepted = accepted;
    this.pool = accepted.pool();
    this.records = accepted.records;
    this.uses = uses;
  }

  /** Call only once caught up (S9): an old F might refuse what is valid now. */
  public void run() {
    offerAll();
    Header finalized = pool.finalized();
    try {
      for (NonceRecord record : pool.locked(() -> List.copyOf(records.doubted()))) {
        if (record.judgedAt != finalized.number()) {
          record.judgedAt = finalized.number();
          judge(record, finalized);
        }
      }
    } catch (StateGone finalityLeapt) {
      Setback.STATE_GONE.note(finalityLeapt);
    }
  }

  /** Closes nothing, and so is safe at any head. */
  public void offerAll() {
    fruitlessLeft = fruitlessPerHead;
    for (int left = pool.locked(records.waiting::size); left > 0 && fruitlessLeft > 0; left--) {
      if (pool.locked(records.waiting::firstEntry) instanceof Map.Entry<Key, ?> next) {
        offerRun(next.getKey());
      }
    }
  }

  /** A gap stops nothing: the other nodes' nonces meet these only if all are offered. */
  private void offerRun(Key sender) {
    long nonce = pool.atHead(at -> pool.nonceAt(at, sender), next -> begin(sender, next));
    while (fruitlessLeft > 0 && nextToOffer(sender, nonce) instanceof KeptTransaction leader) {
      boolean wasFull = pool.locked(pool.queues()::isFull);
      SubmitResult result = offer(leader);
      if (result instanceof SubmitResult.Refused || result instanceof SubmitResult.Full) {
        fruitlessLeft--;
        return;
      }
      fruitlessLeft -= wasFull ? 1 : 0;
      nonce = leader.record.senderNonce.nonce() + 1;
    }
  }

  /** A tip that its sender cannot pay must not hold back the rivals that it can. */
  private SubmitResult offer(KeptTransaction leader) {
    SubmitResult first = pool.admit(List.of(leader.transaction), Source.RECORD).getFirst();
    pool.runLocked(() -> {
      if (first instanceof SubmitResult.Added) {
        records.stopDoubting(leader, pool.head());
      } else if (first instanceof SubmitResult.Refused(String reason)
          && !Refusals.isLackOfFunds(reason)) {
        records.doubted().add(leader.record);
      }
    });
    SubmitResult result = first;
    Set<KeptTransaction> passed = new HashSet<>(List.of(leader));
    while (result.equals(CANNOT_PAY)
        && pool.locked(() -> leader.record.leaderWithout(passed)) instanceof KeptTransaction next) {
      passed.add(next);
      result = pool.admit(List.of(next.transaction), Source.RECORD).getFirst();
    }
    return result;
  }

  private long begin(Key sender, long accountNonce) {
    if (records.waiting.get(sender) instanceof NavigableMap<Long, NonceRecord> run) {
      records.waiting.putLast(sender, run);
      records.doubted().addAll(run.headMap(accountNonce).values());
    }
    return accountNonce;
  }

  private @Nullable KeptTransaction nextToOffer(Key sender, long least) {
    return pool.locked(() -> {
      NavigableMap<Long, NonceRecord> run = records.waiting.get(sender);
      var next = run == null ? null : run.ceilingEntry(least);
      return next == null ? null : next.getValue().leader();
    });
  }

  private void judge(NonceRecord record, Header finalized) {
    if (!pool.locked(() -> needsJudging(record))) {
      return;
    }
    OptionalLong next = pool.validator().nonce(finalized, record.senderNonce.sender());
    if (next.isPresent() && next.getAsLong() > record.senderNonce.nonce()) {
      closeUsed(record, finalized);
      return;
    }
    // "Invalid" also says that the nonce is unused (R2.1).
    TransactionStatus never =
        next.isPresent() ? new TransactionStatus.Invalid() : new TransactionStatus.Dropped();
    if (next.equals(OptionalLong.of(record.senderNonce.nonce()))) {
      askAgain(record);
    }
    while (pool.locked(() -> leaderAfterDeaths(record, finalized, never))
        instanceof KeptTransaction leader) {
      boolean isRefused =
          !accepted.canRunAtHead(leader)
              && finalized.number() >= leader.takenAt
              && Refusals.objectionOf(pool.validator().validate(finalized, leader.transaction))
                  != null;
      if (!isRefused || !pool.locked(() -> setAside(leader, finalized))) {
        return;
      }
    }
  }

  /** One program may refuse for a time only. Asking about each sender's next is enough to tell. */
  private void askAgain(NonceRecord record) {
    for (KeptTransaction kept : pool.locked(record::setAside)) {
      if (accepted.canRunAtHead(kept)) {
        pool.runLocked(() -> {
          if (records.isOpen(record)) {
            kept.reconsider();
            records.review(record);
          }
        });
      }
    }
  }

  /** Says whether F's refusal still counts. */
  private boolean setAside(KeptTransaction kept, Header finalized) {
    if (!needsJudging(kept.record) || finalized.number() < records.programSince) {
      return false;
    }
    // It may have been born above the head, so its phase says nothing.
    records.boundExpiry(kept, era -> pool.head().number() + era.period());
    kept.isSetAside = true;
    if (kept.isHearsay) {
      records.letGo(kept);
    }
    unpool(kept);
    records.review(kept.record);
    return true;
  }

  private void unpool(KeptTransaction kept) {
    if (pool.known().get(kept.transaction.hash()).pooled() instanceof PooledTransaction entry) {
      pool.queues().remove(entry);
    }
  }

  private boolean needsJudging(NonceRecord record) {
    if (records.isOpen(record) && record.included == null) {
      return true;
    }
    records.doubted().remove(record);
    record.judgedAt = NonceRecord.NEVER;
    return false;
  }

  private @Nullable KeptTransaction leaderAfterDeaths(
      NonceRecord record, Header finalized, TransactionStatus never) {
    if (!needsJudging(record)) {
      return null;
    }
    for (KeptTransaction kept : record.rivals) {
      if (kept.death == null && isOutsideItsEra(kept, finalized)) {
        kept.death = never;
        if (!kept.hasExpiredAt(finalized.number())) {
          records.endAt(kept, finalized);
        }
        unpool(kept);
      }
    }
    records.review(record);
    return record.leader();
  }

  /** No program can change that, as the next one can any refusal. */
  private boolean isOutsideItsEra(KeptTransaction kept, Header finalized) {
    return kept.hasExpiredAt(finalized.number())
        || (kept.isSetAside && kept.birth != null && pool.births().hasLost(kept.birth, finalized));
  }

  /** Most of an accepted file is final by the next start, and nobody waits to hear by what. */
  private void closeUsed(NonceRecord record, Header finalized) {
    if (pool.locked(() -> closeIfUnwatched(record))) {
      return;
    }
    NonceIndex.Use use = uses.apply(record.senderNonce, finalized);
    pool.runLocked(() -> {
      switch (use) {
        case NonceIndex.By by -> records.closeUsed(record, by.transaction(), by.block());
        case NonceIndex.Forgotten _ -> records.close(record, _ -> new TransactionStatus.Dropped());
        case NonceIndex.NotYetRead _ -> record.judgedAt = NonceRecord.NEVER;
      }
    });
  }

  private boolean closeIfUnwatched(NonceRecord record) {
    boolean isUnwatched = record.rivals.stream().noneMatch(KeptTransaction::isWatched);
    if (isUnwatched) {
      records.close(record, _ -> new TransactionStatus.Dropped());
    }
    return isUnwatched;
  }
}
