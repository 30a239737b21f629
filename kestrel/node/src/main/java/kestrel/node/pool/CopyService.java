package kestrel.node.pool;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import kestrel.accepted.SavedTransaction;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.ListedKeeper;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.GetKept;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeptPage;
import kestrel.rpc.Copies;
import kestrel.txpool.PoolLimits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out what the engine asks about copies (R5.3 to R5.5), and tells RPC how they stand. */
public final class CopyService implements Copies {
  private static final Logger log = LoggerFactory.getLogger(CopyService.class);
  private static final long FIRST_REMINDER_MILLIS = 10_000;
  private static final long REMINDER_MILLIS = 60_000;

  private final CopyNeeds needs;
  private final AskedNonces nonces;
  private final KeeperList list;
  private final List<GetKept> probesToConfirm;
  private final PoolService transactions;
  private final Threads threads;
  private final Consumer<Event> events;

  // These belong to the consensus thread.
  private final List<ListedKeeper> unfinished;
  private CompletableFuture<?> pagesSaved = CompletableFuture.completedFuture(true);
  private CompletableFuture<Boolean> inquired = CompletableFuture.completedFuture(true);

  /** It is set before the last of the awaited is struck. */
  private volatile CompletableFuture<?> restored = CompletableFuture.completedFuture(true);

  private volatile List<ListedKeeper> awaited;

  private volatile boolean isSufficient;
  private volatile boolean hasCandidate;

  /** The pool must have restored its accepted file. */
  public CopyService(
      CopyNeeds needs,
      KeeperList list,
      List<Key> heirOf,
      PoolService transactions,
      PoolLimits limits,
      Threads threads,
      Consumer<Event> events) {
    this.needs = needs;
    this.nonces = new AskedNonces(transactions.accepted(), events);
    this.list = list;
    this.probesToConfirm = heirOf.stream().map(GetKept::probe).toList();
    this.transactions = transactions;
    this.threads = threads;
    this.events = events;
    List<ListedKeeper> toAsk = list.toAwait();
    this.awaited = toAsk;
    this.unfinished = new ArrayList<>(toAsk);
    // Twice what all of the node's rooms hold (R5.1, N15.2).
    long maxRecallBytes = 16 * limits.bytes() + (128 << 20);
    events.accept(
        new Event.CopiesBegun(list.name(), list.named(), list.listed(), toAsk, maxRecallBytes));
    events.accept(new Event.KeepersKnown(list.toInquireOf(), maxRecallBytes));
    if (unfinished.isEmpty()) {
      if (!list.isUpToDate()) {
        note(list.listed());
      }
      needs.restored(() -> {});
    } else if (list.awaitedBy().isEmpty()) {
      // Named keepers are asked at every start, and mostly answer at once.
      threads.after(NodeThread.COPIES, FIRST_REMINDER_MILLIS, this::remind);
    } else {
      remind();
    }
  }

  /** Call on the consensus thread after each event. Keys can be many, and so are counted seldom. */
  public void handled(Event event, Engine engine) {
    if (!engine.holdsClients()) {
      inquired.complete(true);
    } else if (inquired.isDone()) {
      inquired = new CompletableFuture<>();
      holdClientsUntil(inquired);
    }
    hasCandidate = engine.hasCandidate();
    nonces.doubt(engine.noncesInDoubt());
    if (event instanceof Event.Tick || event instanceof Event.Finalized) {
      isSufficient = list.named().isEmpty() && engine.consensus().isSufficient();
    }
  }

  /** Call on the consensus thread. */
  public void carryOut(Effect.ForCopies effect) {
    switch (effect) {
      case Effect.KeepCopies keep -> transactions.keep(keep);
      case Effect.AdoptCopies adoption -> transactions.adopt(adoption);
      case Effect.MakePage make -> threads.executor(NodeThread.ADMIT).execute(() -> page(make));
      case Effect.NoteKeepers note ->
          threads.heed(
              note(note.keepers())
                  .thenAccept(isNoted -> needs.copied(isNoted ? note.copied() : List.of())));
      case Effect.RestoreCopies page when page.transactions().isEmpty() -> {}
      case Effect.RestoreCopies page -> {
        CompletableFuture<?> saved =
            transactions.restore(
                page.transactions().stream()
                    .map(page.isHearsay() ? SavedTransaction::hearsay : SavedTransaction::unnamed)
                    .toList());
        pagesSaved = CompletableFuture.allOf(pagesSaved, saved);
        holdClientsUntil(saved);
      }
      case Effect.Recalled recalled -> finished(recalled.keeper());
      case Effect.FindKeptOf find -> threads.executor(NodeThread.COPIES).execute(() -> find(find));
      case Effect.NonceAsked asked ->
          threads.executor(NodeThread.ADMIT).execute(() -> nonces.take(asked));
    }
  }

  @Override
  public Standing standing() {
    if (hasCandidate) {
      return Standing.HAS_CANDIDATE;
    }
    return isSufficient ? Standing.SUFFICIENT : Standing.ALONE;
  }

  @Override
  public boolean isRecalling() {
    return !awaited.isEmpty();
  }

  @Override
  public CompletableFuture<?> whenRestored() {
    return restored;
  }

  @Override
  public CompletableFuture<OptionalLong> confirmNonce(
      Key account, long nonce, String address, LongSupplier next) {
    return nonces.confirm(new GetKeptOf(account, nonce), address, next);
  }

  @Override
  public CompletableFuture<Boolean> confirm(
      Transaction transaction,
      String address,
      CompletableFuture<?> saved,
      CompletableFuture<Boolean> settled) {
    return needs.await(transaction.hash(), address, saved, settled);
  }

  /**
   * The list follows the accepted file's next write, so no stamp is ever ahead of what it stands
   * for.
   */
  private CompletableFuture<Boolean> note(List<ListedKeeper> keepers) {
    return transactions.saver().saveAndNote(() -> list.draft(keepers));
  }

  private void holdClientsUntil(CompletableFuture<?> done) {
    restored = CompletableFuture.allOf(restored, done);
  }

  private void page(Effect.MakePage make) {
    if (probesToConfirm.contains(make.request())) {
      events.accept(new Event.PageMade(make.peer(), KeptPage.ofHeir(make.request())));
      return;
    }
    List<Transaction> kept =
        transactions.accepted().keptFor(make.request().name()).stream()
            .map(SavedTransaction::transaction)
            .toList();
    events.accept(new Event.PageMade(make.peer(), KeptPage.of(kept, make.request())));
  }

  private void find(Effect.FindKeptOf find) {
    events.accept(
        new Event.KeptOfFound(find.peer(), transactions.accepted().keptOf(find.request())));
  }

  private void finished(ListedKeeper keeper) {
    unfinished.remove(keeper);
    if (unfinished.isEmpty()) {
      CompletableFuture<Boolean> over = new CompletableFuture<>();
      holdClientsUntil(over);
      threads.heed(
          pagesSaved
              .thenCompose(_ -> note(list.listed()))
              .thenRun(() ->
                  needs.restored(() -> {
                    log.info("Its keepers have given back all that this node had accepted");
                    over.complete(true);
                  })));
    }
    awaited = List.copyOf(unfinished);
  }

  private void remind() {
    if (!awaited.isEmpty()) {
      log.warn(
          "This node's data may be old, so it gives no nonce and takes no transaction until {} have"
              + " given back what it had accepted. If one is gone for good, stop the node, {}and"
              + " take that one out of rpc.keepers. What only it kept is then lost.",
          awaited,
          list.awaitedBy().stream().map(file -> "delete " + file + ", ").collect(joining()));
      threads.after(NodeThread.COPIES, REMINDER_MILLIS, this::remind);
    }
  }
}
