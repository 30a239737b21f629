package kestrel.accepted;

import java.util.List;
import java.util.function.Consumer;
import kestrel.accepted.SavedTransaction.SenderNonce;
import kestrel.execution.TransactionEra;
import kestrel.execution.TransactionName;
import kestrel.execution.Validity;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.txpool.KnownTransaction;
import kestrel.txpool.PoolLimits;
import kestrel.txpool.PooledTransaction;
import kestrel.txpool.ProgramAnswer;
import kestrel.txpool.SenderQueues;
import kestrel.txpool.SubmitResult;
import kestrel.txpool.TransactionPool;
import kestrel.txpool.TransactionPool.Source;
import org.jspecify.annotations.Nullable;

/** Decides what enters a record (R5). It needs the pool's lock. */
final class Acceptance {
  final class Request implements TransactionPool.Applicant {
    private final Transaction transaction;
    private final @Nullable Consumer<TransactionStatus> watcher;
    private final String address;
    private final CopyName owner;
    private final boolean takesNew;

    /**
     * @param takesNew false on a node that has no peer for a copy (R5.3)
     */
    Request(ClientTransaction submission, String address, CopyName owner, boolean takesNew) {
      this.transaction = submission.transaction();
      this.watcher = submission.watcher();
      this.address = address;
      this.owner = owner;
      this.takesNew = takesNew;
    }

    @Override
    public Transaction transaction() {
      return transaction;
    }

    @Override
    public @Nullable SubmitResult ifKnown() {
      return takeIfKnown(this);
    }

    @Override
    public SubmitResult take(ProgramAnswer answer) {
      return takeNew(this, answer);
    }

    boolean isCopy() {
      return !owner.equals(CopyName.SELF);
    }

    /** A payment that has been replaced could otherwise never be copied again (N15.2). */
    boolean isKeptIfOutbid() {
      return isCopy() && !owner.equals(CopyName.NOBODY);
    }
  }

  private static final int MAX_OTHER_OWNERS = 8;

  private final TransactionPool pool;
  private final Records records;
  private final WaitLimit waitLimit;
  private final AcceptedRoom room;

  /** Anyone can sign these for nothing, so they must keep no payment out (N15.2). */
  private final AcceptedRoom unfundedRoom;

  Acceptance(TransactionPool pool, Records records, WaitLimit waitLimit, PoolLimits limits) {
    this.waitLimit = waitLimit;
    this.records = records;
    this.pool = pool;
    this.room = new AcceptedRoom(limits);
    this.unfundedRoom = new AcceptedRoom(limits);
  }

  private @Nullable SubmitResult takeIfKnown(Request request) {
    KnownTransaction known = pool.known().get(request.transaction.hash());
    if (known.kept() instanceof KeptTransaction kept && !kept.isHearsay) {
      return join(kept, request, new SubmitResult.Known());
    }
    if (known.holder() instanceof Header block && block.number() <= pool.finalized().number()) {
      if (request.watcher != null) {
        request.watcher.accept(new TransactionStatus.InBlock(block.hash()));
        request.watcher.accept(new TransactionStatus.Finalized(block.hash()));
      }
      return new SubmitResult.Known();
    }
    if (known.pooled() instanceof PooledTransaction pooled) {
      // Anyone can send again what is pooled, but gossip often brings a copy before KeepFor does.
      long depth = request.isCopy() ? pooled.depth() : AcceptedRoom.NO_RESERVE;
      SavedTransaction saved =
          savedAs(request, SenderNonce.of(pooled), pooled.lastBlock, pooled.priority);
      return take(request, saved, pooled.tip, depth, !pooled.isReady(), null);
    }
    return null;
  }

  private SubmitResult takeNew(Request request, ProgramAnswer answer) {
    if (records.get(request.transaction.hash()) instanceof KeptTransaction hearsay) {
      if (Refusals.objectionOf(answer.validity()) instanceof String reason) {
        return new SubmitResult.Refused(reason);
      }
      records.believe(hearsay);
      return join(hearsay, request, new SubmitResult.Known());
    }
    if (answer.validity() instanceof Validity.Valid valid) {
      if (!request.takesNew) {
        return new SubmitResult.Full("this node has no peer to keep a second copy");
      }
      SenderNonce senderNonce = new SenderNonce(valid.sender(), valid.nonce());
      SavedTransaction saved = savedAs(request, senderNonce, valid.lastBlock(), valid.priority());
      boolean isBehindGap =
          valid.nonce() > pool.queues().nextNonce(valid.sender(), valid.accountNonce());
      if (!request.isCopy() && isTooFarAhead(request, valid, answer.weight(), isBehindGap)) {
        return waitLimit.refusal();
      }
      return take(
          request, saved, answer.tip(), valid.nonce() - valid.accountNonce(), isBehindGap, answer);
    }
    String reason = ((Validity.Refused) answer.validity()).reason();
    SenderNonce senderNonce = senderNonceOf(request.transaction, answer.name());
    SavedTransaction saved = savedAs(request, senderNonce, Validity.Valid.NO_EXPIRY, 0);
    if (pool.known().get(request.transaction.hash()).holder() != null) {
      return take(request, saved, answer.tip(), AcceptedRoom.NO_RESERVE, false, null);
    }
    if (!request.isCopy() || answer.name() == null || !Refusals.isLackOfFunds(reason)) {
      return new SubmitResult.Refused(reason);
    }
    SubmitResult outbid = records.leaderRefuses(senderNonce, request.transaction, answer.tip());
    return outbid != null && !request.isKeptIfOutbid()
        ? outbid
        : takeUnfundedCopy(request, saved, answer.tip());
  }

  /** Whether it would expire while its sender's earlier ones run (R5.1). */
  private boolean isTooFarAhead(
      Request request, Validity.Valid valid, long weight, boolean isBehindGap) {
    SenderNonce senderNonce = new SenderNonce(valid.sender(), valid.nonce());
    SenderQueues queues = pool.queues();
    if (valid.lastBlock() == Validity.Valid.NO_EXPIRY
        || queues.has(valid.sender(), valid.nonce())
        || records.of(senderNonce) != null) {
      return false;
    }
    long places = waitLimit.backlog.placesOf(request.transaction.encodedLength(), weight);
    if (queues.hasFrom(valid.sender(), valid.nonce()) || records.awaits(senderNonce)) {
      return !waitLimit.canRunInTime(valid.nonce() - valid.accountNonce(), places);
    }
    long missing = valid.nonce() - queues.nonceAfterLast(valid.sender(), valid.accountNonce());
    return isBehindGap
        && !waitLimit.grantsClaim(
            request.address, missing, places, valid.lastBlock(), pool.head().number());
  }

  /** A payment that waits for funds could otherwise never be copied again (N15.2). */
  private SubmitResult takeUnfundedCopy(Request request, SavedTransaction saved, long tip) {
    long lastBlock =
        TransactionEra.of(request.transaction) instanceof TransactionEra era
            ? era.endFrom(pool.head().number())
            : Validity.Valid.NO_EXPIRY;
    // The room behind gaps is smaller than what its node may have accepted.
    AcceptedRoom.Place place =
        unfundedRoom.needsCredit(lastBlock, AcceptedRoom.NO_RESERVE, pool.head())
            ? null
            : unfundedRoom.find(
                request.transaction, request.address, AcceptedRoom.NO_RESERVE, false);
    if (place == null) {
      return new SubmitResult.Full("this node keeps no more copies that wait for funds");
    }
    KeptTransaction kept = keep(saved, tip, place);
    // The program has not said when it expires.
    records.doubted().add(kept.record);
    return join(kept, request, new SubmitResult.Known());
  }

  /** What was accepted once cannot be refused. One that has no owner is hearsay (R5.7). */
  void restore(SavedTransaction saved, @Nullable TransactionName name) {
    Transaction transaction = saved.transaction();
    KeptTransaction kept = records.get(transaction.hash());
    if (kept == null) {
      SenderNonce senderNonce =
          saved.senderNonce() != null ? saved.senderNonce() : senderNonceOf(transaction, name);
      kept =
          keep(
              new SavedTransaction(
                  transaction, senderNonce, saved.lastBlock(), saved.priority(), saved.owners()),
              name == null ? 0 : name.tip(),
              roomOf(saved).forRestored(transaction));
      kept.isHearsay = saved.owners().isEmpty() && !kept.known.isPooledOrInBlock();
      if (saved.owners().isEmpty() && !kept.isHearsay) {
        records.addOwner(kept, CopyName.SELF);
      }
      records.doubted().add(kept.record);
    }
    for (CopyName owner : saved.owners()) {
      records.believe(kept);
      records.addOwner(kept, owner);
    }
  }

  /** What was only named has no priority (R5.2). A sound one may lack it too, hence the bound. */
  private AcceptedRoom roomOf(SavedTransaction restored) {
    boolean wasOnlyNamed = restored.senderNonce() != null && restored.priority() == 0;
    return wasOnlyNamed && !unfundedRoom.keepsTooMuch() ? unfundedRoom : room;
  }

  /**
   * @param toPool the program's answer, if the transaction must enter the pool first
   */
  private SubmitResult take(
      Request request,
      SavedTransaction saved,
      long tip,
      long depth,
      boolean isBehindGap,
      @Nullable ProgramAnswer toPool) {
    Transaction transaction = request.transaction;
    if (saved.senderNonce() instanceof SenderNonce senderNonce
        && records.of(senderNonce) instanceof NonceRecord record
        && record.leader() != null) {
      // One fee buys many replacements.
      depth = AcceptedRoom.NO_RESERVE;
    }
    boolean isInBlock = pool.known().get(transaction.hash()).holder() != null;
    boolean needsCredit = !isInBlock && room.needsCredit(saved.lastBlock(), depth, pool.head());
    AcceptedRoom.Place place =
        needsCredit
            ? room.findOnCredit(transaction, request.address)
            : room.find(transaction, request.address, depth, isBehindGap);
    if (needsCredit && (place == null || depth == AcceptedRoom.NO_RESERVE)) {
      return new SubmitResult.Full(
          "this node keeps too many that never expire; sign with an era, or send one at a time");
    }
    if (place == null) {
      return new SubmitResult.Full(
          isBehindGap
              ? "your address has too much behind nonce gaps; send the missing nonces first"
              : "this node keeps no more for your address until some are final; no priority would do");
    }
    SubmitResult result =
        toPool == null
            ? new SubmitResult.Known()
            : pool.add(transaction, toPool, request.isCopy() ? Source.PEER : Source.LOCAL);
    if (result instanceof SubmitResult.Outbid && request.isKeptIfOutbid()) {
      return join(keep(saved, tip, place), request, new SubmitResult.Known());
    }
    if (!result.isTaken()) {
      return result;
    }
    KeptTransaction kept = keep(saved, tip, place);
    kept.earnsCredit = toPool != null;
    if (!request.isCopy()) {
      records.setClient(kept, request.address);
    }
    return join(kept, request, result);
  }

  private KeptTransaction keep(SavedTransaction saved, long tip, AcceptedRoom.Place place) {
    KeptTransaction kept = records.keep(saved, tip, place);
    if (kept.known.pooled() instanceof PooledTransaction pooled) {
      records.pooled(kept, pooled);
    } else if (kept.known.holder() instanceof Header block
        && block.number() > pool.finalized().number()) {
      kept.birth = pool.births().of(kept.transaction, block.number() - 1);
      records.boundExpiry(kept, era -> era.endFrom(block.number() - 1));
      records.included(kept, block);
    }
    return kept;
  }

  private SubmitResult join(KeptTransaction kept, Request request, SubmitResult result) {
    int others = kept.owners.size() - (kept.isOwn() ? 1 : 0);
    if (request.isCopy() && others >= MAX_OTHER_OWNERS && !kept.owners.contains(request.owner)) {
      return new SubmitResult.Full("it is kept for too many other nodes");
    }
    records.addOwner(kept, request.owner);
    if (request.watcher != null) {
      records.watch(kept, request.watcher);
    }
    return result;
  }

  private static SavedTransaction savedAs(
      Request request, SenderNonce senderNonce, long lastBlock, long priority) {
    return new SavedTransaction(request.transaction, senderNonce, lastBlock, priority, List.of());
  }

  private static SenderNonce senderNonceOf(
      Transaction transaction, @Nullable TransactionName name) {
    return name == null
        ? SenderNonce.ofNameless(transaction)
        : new SenderNonce(name.sender(), name.nonce());
  }
}
