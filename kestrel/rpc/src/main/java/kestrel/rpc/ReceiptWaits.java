package kestrel.rpc;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import kestrel.accepted.TransactionStatus;
import kestrel.chain.NonceIndex;
import kestrel.crypto.Hash;
import kestrel.protocol.LocalFault;
import kestrel.protocol.block.Transaction;
import kestrel.rpc.json.Arguments;
import kestrel.rpc.json.Encoded;
import kestrel.rpc.json.Methods;
import kestrel.rpc.json.RpcError;
import org.jspecify.annotations.Nullable;

/**
 * Submits a transaction, and answers with its receipt once it is final (R6.3).
 *
 * <p>A receipt depends only on its block, so it is written while that block is voted on, and
 * finality has only to send it. Whatever reads an old block runs within the call, and so in the
 * client's share of time (R4).
 */
final class ReceiptWaits {
  static final String METHOD = "tessera_submitAndWait";

  /** Proxies give up on a request after a minute. */
  private static final long PATIENCE_MILLIS = 30_000;

  private final PoolMethods submissions;
  private final NonceFates fates;
  private final EventReader events;
  private final Executor preparing;
  private final Executor afterSlot;
  private final long patienceSlots;

  /** Oldest first. Each is charged to its client's connection, and ends with that. */
  private final LinkedHashSet<Wait> waits = new LinkedHashSet<>();

  /** It counts only while something waits. */
  private long slots;

  private boolean isCounting;

  ReceiptWaits(
      PoolMethods submissions,
      NonceFates fates,
      EventReader events,
      Executor preparing,
      Executor afterSlot) {
    this.submissions = submissions;
    this.fates = fates;
    this.events = events;
    this.preparing = preparing;
    this.afterSlot = afterSlot;
    this.patienceSlots =
        Math.ceilDiv(PATIENCE_MILLIS, fates.view().store().genesis().params().slotMillis());
  }

  void addTo(Methods methods) {
    methods.add(METHOD, this::submit);
  }

  private Object submit(Arguments arguments) {
    Offer offer = Offer.in(arguments);
    Transaction transaction = offer.transaction();
    Wait wait = new Wait(transaction, offer.watcher());
    offer.watcher().tellTo(wait::hear);
    CompletableFuture<Optional<RpcError>> taken;
    try {
      // A repeat on one connection is as good as on any other, so none gets 1013.
      taken = submissions.submit(arguments, offer, new HashSet<>());
    } catch (RpcError error) {
      if (error.code() == Errors.REFUSED
          && ifDecided(transaction) instanceof TransactionReceipt receipt) {
        return receipt.encoded();
      }
      throw error;
    }
    if (wait.status == null) {
      // It is refused for now, as one is whose era has ended since it ran.
      try {
        if (ifDecided(transaction) instanceof TransactionReceipt receipt) {
          return receipt.encoded();
        }
      } catch (RpcError decided) {
        wait.unwatch();
        throw decided;
      }
    }
    add(wait);
    wait.begin();
    arguments.ifClientLeavesBefore(wait.answer, wait::giveUp);
    taken
        .thenAccept(error -> error.ifPresent(wait::refuse))
        .whenComplete((_, failure) -> wait.failIf(failure));
    return wait.answer;
  }

  /** A refusal would tell a client that repeats a call nothing of its first one. */
  private @Nullable TransactionReceipt ifDecided(Transaction transaction) {
    if (!(fates.useOf(transaction) instanceof NonceIndex.By use)) {
      return null;
    }
    if (!use.transaction().equals(transaction.hash())) {
      throw Errors.usurped(use.transaction());
    }
    return events.receipt(use.block(), use.index());
  }

  private synchronized void add(Wait wait) {
    wait.lastSlot = slots + patienceSlots;
    waits.add(wait);
    if (!isCounting) {
      isCounting = true;
      afterSlot.execute(this::endSlot);
    }
  }

  private synchronized void remove(Wait wait) {
    waits.remove(wait);
  }

  private void endSlot() {
    List<Wait> overdue = new ArrayList<>();
    synchronized (this) {
      slots++;
      while (!waits.isEmpty() && waits.getFirst().lastSlot <= slots) {
        overdue.add(waits.removeFirst());
      }
      isCounting = !waits.isEmpty();
      if (isCounting) {
        afterSlot.execute(this::endSlot);
      }
    }
    overdue.forEach(Wait::giveUp);
  }

  private record Prepared(Hash block, Encoded receipt) {}

  private final class Wait {
    final CompletableFuture<Encoded> answer = new CompletableFuture<>();
    final Watcher watcher;
    volatile @Nullable TransactionStatus status;
    long lastSlot;

    private final Transaction transaction;
    private volatile boolean hasBegun;
    private volatile @Nullable Prepared prepared;

    Wait(Transaction transaction, Watcher watcher) {
      this.watcher = watcher;
      this.transaction = transaction;
    }

    /** Acts on what the pool said during the call, on the caller's thread. */
    void begin() {
      hasBegun = true;
      act(Runnable::run);
    }

    private void hear(TransactionStatus news) {
      status = news;
      if (hasBegun) {
        act(preparing);
      }
    }

    /** Two threads may both do it for one status, which does no harm. */
    private void act(Executor reading) {
      switch (status) {
        case TransactionStatus.InBlock(Hash block) -> reading.execute(() -> prepareEarly(block));
        case TransactionStatus.Finalized(Hash block) -> {
          Executor sending = isPrepared(block) ? Runnable::run : reading;
          sending.execute(() -> send(block));
        }
        case TransactionStatus.Usurped(Hash winner) -> failIf(Errors.usurped(winner));
        case TransactionStatus.Invalid _ -> failIf(Errors.refused("era"));
        case TransactionStatus.Dropped _ -> failIf(Errors.undecided());
        case null, default -> {}
      }
    }

    private boolean isPrepared(Hash block) {
      return prepared instanceof Prepared ready && ready.block.equals(block);
    }

    private Encoded prepare(Hash block) {
      Prepared ready = prepared;
      if (ready == null || !ready.block.equals(block)) {
        ready = new Prepared(block, events.receipt(block, transaction.hash()));
        prepared = ready;
      }
      return ready.receipt;
    }

    private void prepareEarly(Hash block) {
      try {
        prepare(block);
      } catch (RpcError | LocalFault _) {
        // The block has lost, or cannot be read now. If it is finalized, it is read again.
      }
    }

    private void send(Hash block) {
      try {
        Encoded receipt = prepare(block);
        remove(this);
        answer.complete(receipt);
      } catch (RuntimeException e) {
        failIf(e);
      }
    }

    void refuse(RpcError error) {
      // The pool has one that lacks its second copy, and may yet see it finalized.
      if (error.code() != Errors.UNCONFIRMED) {
        unwatch();
        boolean isDecided = error.code() == Errors.REFUSED && fates.isUsed(transaction);
        failIf(isDecided ? Errors.indexBehind() : error);
      }
    }

    void giveUp() {
      unwatch();
      failIf(Errors.undecided());
    }

    void failIf(@Nullable Throwable failure) {
      if (failure != null) {
        remove(this);
        answer.completeExceptionally(failure);
      }
    }

    void unwatch() {
      submissions.accepted().unwatch(transaction.hash(), watcher);
    }
  }
}
