package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.store.api.StateGone;
import kestrel.txpool.SavedTransaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * The transaction pool. It follows the head one block at a time, through {@link #enact} and {@link
 * #retract}. Beside it are the transactions accepted from clients, which outlast their place in it.
 *
 * <p>Any thread may call. The program never runs under the lock; instead, an answer is used only if
 * the head has not moved since the question. Listeners run under the lock and must not block.
 */
public final class TransactionPool {
  /** Hears of every transaction that enters or leaves, in order to gossip it. */
  public interface Listener {
    /** It has entered, or has become ready or stopped being so. */
    void ranked(RankedTransaction transaction, boolean local);

    void gone(Transaction transaction);

    /** Called outside the lock, with any answer but added or known. */
    void refused(SubmitResult result);

    /** Called outside the lock when finality has left the head behind: move the head on. */
    void headLost();
  }

  private enum Origin {
    CLIENT,
    CLIENT_OF_A_LONE_NODE,
    PEER
  }

  public static final String TOO_LONG = "longer than " + Transaction.MAX_BYTES + " bytes";

  private static final int CHECKS_PER_HEAD = 8_192;
  private static final int HEADS_BETWEEN_CHECKS = 3;
  private static final int HEADS_BEHIND_A_GAP = 256;
  private static final int HEADS_READY = 1_024;

  private final TransactionValidator validator;
  private final PoolLimits limits;
  private final Listener listener;
  private final SenderQueues queues;
  private final AcceptedTransactions accepted;
  private final IncludedTransactions recent;
  private final Doubts doubts;
  private final NextNonce nextNonce;

  private Header head;
  private boolean areWatchersDismissed;
  private long arrivals;

  // These count steps: a block enacted or retracted, or an upgrade.
  private long now;
  private long suspectBefore;

  public TransactionPool(
      TransactionValidator validator, PoolLimits limits, Header finalized, Listener listener) {
    this.validator = validator;
    this.limits = limits;
    this.listener = listener;
    this.head = finalized;
    this.queues = new SenderQueues(limits, this::tell, this::overtaken);
    this.recent = new IncludedTransactions(limits);
    this.doubts = new Doubts(limits);
    this.accepted = new AcceptedTransactions(limits, finalized);
    this.nextNonce = new NextNonce(this, accepted, queues);
  }

  /** Takes a transaction from a peer. */
  public SubmitResult offer(Transaction transaction) {
    return reported(admit(transaction, false));
  }

  /** Takes a transaction that this node has made, and will make again if need be. */
  public SubmitResult submit(Transaction transaction) {
    return reported(admit(transaction, true));
  }

  /**
   * Takes a transaction from the client at this address. If it is added or known, it is kept until
   * it is final (R5), and the watcher hears its fate.
   */
  public SubmitResult accept(
      Transaction transaction, String address, @Nullable Consumer<TransactionStatus> watcher) {
    return accept(transaction, address, watcher, Origin.CLIENT);
  }

  /** The same on a node that has no peer for a copy, and so takes nothing that is new (R5.3). */
  public SubmitResult acceptIfKnown(
      Transaction transaction, String address, Consumer<TransactionStatus> watcher) {
    return accept(transaction, address, watcher, Origin.CLIENT_OF_A_LONE_NODE);
  }

  /** The same for the client of a peer, whose address counts as two apart from a client's (N15). */
  public SubmitResult acceptCopy(Transaction transaction, String peerAddress) {
    String address = (transaction.isSmall() ? "small from " : "large from ") + peerAddress;
    return accept(transaction, address, null, Origin.PEER);
  }

  private SubmitResult accept(
      Transaction transaction,
      String address,
      @Nullable Consumer<TransactionStatus> watcher,
      Origin origin) {
    SubmitResult result =
        admit(transaction, validity -> accept(transaction, validity, address, watcher, origin));
    if (result instanceof SubmitResult.Known) {
      identifyBeforeItsBlock(transaction);
    }
    return reported(result);
  }

  /** The pool follows from behind, and must not judge for a client by a state older than this. */
  public void reach(Header finalized) {
    if (head().number() < finalized.number()) {
      listener.headLost();
    }
  }

  public synchronized void unwatch(Hash transaction, Consumer<TransactionStatus> watcher) {
    if (accepted.get(transaction) instanceof AcceptedTransaction entry) {
      entry.unwatch(watcher);
    }
  }

  /** Takes back what an earlier process had accepted. Call it before the head has moved. */
  public synchronized void restore(SavedTransaction saved) {
    accepted.restore(saved);
  }

  /** All the accepted transactions that a restart must not lose. */
  public synchronized List<SavedTransaction> toSave() {
    return accepted.entries().stream()
        .filter(entry -> !entry.isReplaced)
        .map(AcceptedTransaction::saved)
        .toList();
  }

  public synchronized boolean hasUnsaved() {
    return accepted.hasUnsaved();
  }

  /** What has changed in {@link #toSave} since the last call, other than by a used nonce. */
  public synchronized UnsavedChanges takeUnsaved() {
    return accepted.takeUnsaved();
  }

  public synchronized long acceptedBytes() {
    return accepted.bytes();
  }

  /**
   * For a block of at most {@code count}. No number of refusals leaves it short of that.
   *
   * @param shunned these are not offered, nor their senders' later ones (G7)
   */
  public synchronized Candidates candidates(Header parent, int count, Set<Hash> shunned) {
    return new Selection(
        queues.firsts(),
        queues.size(),
        count,
        shunned,
        this,
        queues::readyAfter,
        sender -> nonceAt(parent, sender));
  }

  /** The first of the {@link #candidates} on the pool's head, each with its sender (G7). */
  public synchronized SequencedMap<Transaction, Key> offered(int count, Set<Hash> shunned) {
    SequencedMap<Transaction, Key> senders = new LinkedHashMap<>();
    Candidates candidates = candidates(head(), count, shunned);
    Stream.generate(candidates::nextBatch)
        .takeWhile(batch -> !batch.isEmpty())
        .flatMap(List::stream)
        .limit(count)
        .forEachOrdered(next -> {
          senders.put(next, requireNonNull(queues.get(next.hash())).sender);
          candidates.taken();
        });
    return senders;
  }

  public synchronized int size() {
    return queues.size();
  }

  public synchronized Header head() {
    return head;
  }

  /**
   * The nonce for the account's next transaction, counting those pooled or accepted, for one who
   * knows that those below {@code least} are used. It is empty while only finality can tell (R1.1).
   */
  public OptionalLong nextNonce(Key account, long least) {
    return nextNonce.of(account, least);
  }

  /** Moves the head to its child. */
  public synchronized void enact(Block block) {
    require(block.header().parentHash().equals(head.hash()), block, "a child of the head");
    recent.push(block, head);
    head = block.header();
    now++;
    accepted.enact(block);
    for (Transaction transaction : block.body().transactions()) {
      doubts.remove(transaction);
      PooledTransaction entry = queues.get(transaction.hash());
      if (entry != null) {
        queues.include(entry);
      }
      listener.gone(transaction);
    }
    removeExpired();
  }

  /** What no child of the head can hold must not hold its nonce (R1.1). */
  private void removeExpired() {
    List<PooledTransaction> expired =
        queues.entries().stream()
            .filter(entry -> Long.compareUnsigned(head.number(), entry.lastBlock) >= 0)
            .toList();
    for (PooledTransaction entry : expired) {
      queues.remove(entry);
      listener.gone(entry.transaction);
    }
  }

  /** Moves the head back to its parent. The block's transactions return at the next check. */
  public synchronized void retract(Block block, Header parent) {
    require(block.header().equals(head), block, "the head");
    head = parent;
    doubts.blockRetracted(now + HEADS_BETWEEN_CHECKS);
    suspectAll();
    recent.pop();
    accepted.retract(block.header());
    // Blocks are retracted newest first, and must return oldest first, or nonces would leave gaps.
    block.body().transactions().reversed().forEach(each -> doubts.add(each, true));
  }

  /** Call for each finalized block in order, once it has been enacted. */
  public synchronized void finalized(Header block) {
    accepted.finalized(block);
  }

  /** For a node that will finalize nothing more (D3), so that its clients turn to another. */
  public synchronized void dismissWatchers() {
    areWatchersDismissed = true;
    accepted.entries().forEach(AcceptedTransaction::dismissWatchers);
  }

  /** Has every transaction checked again, as after an upgrade. */
  public synchronized void suspectAll() {
    suspectBefore = ++now;
    accepted.suspectAll();
  }

  /** Asks again about the transactions most likely to have changed. Call it after each new head. */
  public void check() {
    for (Transaction transaction : beginCheck()) {
      retry(transaction);
    }
    for (PooledTransaction entry : due()) {
      atHead(at -> validateAgain(at, entry), finding -> update(entry, finding));
    }
  }

  private record Finding(boolean valid, long accountNonce) {}

  private Finding validateAgain(Header at, PooledTransaction entry) {
    return validator.validate(at, entry.transaction) instanceof Validity.Valid valid
        ? new Finding(true, valid.accountNonce())
        : new Finding(false, nonceAt(at, entry.sender));
  }

  AcceptedTransactions accepted() {
    return accepted;
  }

  SenderQueues queues() {
    return queues;
  }

  /** Asks the program about a kept transaction, and says whether it holds its nonce (R1.1). */
  boolean examine(AcceptedTransaction entry) {
    return atHead(
        at -> validator.validate(at, entry.transaction),
        validity -> {
          accepted.examined(entry, validity);
          return !entry.isDead;
        });
  }

  /** Should its block lose, only its nonce and expiry can tell how its watch must end (R2). */
  private void identifyBeforeItsBlock(Transaction transaction) {
    AcceptedTransaction entry;
    IncludedTransactions.Holder holder;
    synchronized (this) {
      entry = accepted.get(transaction.hash());
      holder = recent.holderOf(transaction.hash());
      if (entry == null || entry.claim != null || holder == null) {
        return;
      }
    }
    try {
      if (validator.validate(holder.parent(), transaction) instanceof Validity.Valid valid) {
        synchronized (this) {
          accepted.identified(entry, valid);
        }
      }
    } catch (StateGone gone) {
      Setback.STATE_GONE.note(gone);
    }
  }

  long nonceAt(Header at, Key account) {
    return validator.nonce(at, account).orElse(0);
  }

  /** Asks outside the lock and uses the answer inside it, starting again if the head has moved. */
  <A, R> R atHead(Function<Header, A> ask, Function<A, R> use) {
    while (true) {
      Header at = head();
      A answer;
      try {
        answer = ask.apply(at);
      } catch (StateGone gone) {
        if (at.equals(head())) {
          listener.headLost();
        }
        if (at.equals(head())) {
          throw gone;
        }
        continue;
      }
      synchronized (this) {
        if (at.equals(head)) {
          return use.apply(answer);
        }
      }
    }
  }

  private SubmitResult reported(SubmitResult result) {
    if (!result.isTaken()) {
      listener.refused(result);
    }
    return result;
  }

  SubmitResult admit(Transaction transaction, boolean local) {
    return admit(
        transaction,
        validity ->
            validity == null ? new SubmitResult.Known() : add(transaction, validity, local));
  }

  /** Gives {@code take} the program's answer under the lock, or null for what is known already. */
  private SubmitResult admit(
      Transaction transaction, Function<@Nullable Validity, SubmitResult> take) {
    if (transaction.encodedLength() > Transaction.MAX_BYTES) {
      return new SubmitResult.Refused(TOO_LONG);
    }
    synchronized (this) {
      if (knows(transaction.hash())) {
        return take.apply(null);
      }
    }
    Supplier<SubmitResult> attempt =
        () ->
            atHead(
                at -> validator.validate(at, transaction),
                validity -> take.apply(knows(transaction.hash()) ? null : validity));
    SubmitResult result = attempt.get();
    return result instanceof SubmitResult.Outbid && findsKeptRivalDead(transaction)
        ? attempt.get()
        : result;
  }

  /** Nothing else asks the program about a kept transaction that waits behind a gap. */
  private boolean findsKeptRivalDead(Transaction transaction) {
    return atHead(at -> validator.validate(at, transaction), this::suspectRival)
        .filter(rival -> !examine(rival))
        .isPresent();
  }

  private Optional<AcceptedTransaction> suspectRival(Validity validity) {
    return validity instanceof Validity.Valid valid
        ? Optional.ofNullable(accepted.claimant(new Claim(valid.sender(), valid.nonce()), head))
            .filter(
                rival -> accepted.isSuspect(rival) && queues.get(rival.transaction.hash()) == null)
        : Optional.empty();
  }

  private SubmitResult accept(
      Transaction transaction,
      @Nullable Validity validity,
      String address,
      @Nullable Consumer<TransactionStatus> watcher,
      Origin origin) {
    if (validity != null && accepted.get(transaction.hash()) instanceof AcceptedTransaction kept) {
      accepted.examined(kept, validity);
    }
    SubmitResult result = takeFromClient(transaction, validity, address, origin);
    if (!result.isTaken() && !accepted.isPromised(transaction.hash())) {
      return result;
    }
    watch(requireNonNull(accepted.get(transaction.hash())), watcher);
    return result.isTaken() ? result : new SubmitResult.Known();
  }

  private SubmitResult takeFromClient(
      Transaction transaction, @Nullable Validity validity, String address, Origin origin) {
    if (validity instanceof Validity.Refused(String reason)) {
      return new SubmitResult.Refused(reason);
    }
    Validity.Valid valid = (Validity.Valid) validity;
    if (valid != null && origin == Origin.CLIENT_OF_A_LONE_NODE) {
      return new SubmitResult.Full("this node has no vetted peer to keep a second copy");
    }
    boolean isBehindGap =
        valid != null
            ? valid.nonce() > queues.nextNonce(valid.sender(), valid.accountNonce())
            : queues.get(transaction.hash()) instanceof PooledTransaction known && !known.ready;
    long depth = depthOf(transaction, valid, origin);
    if (accepted.refusesAsLasting(transaction, lastBlockOf(transaction, valid), depth, head)) {
      return new SubmitResult.Full(
          "this node keeps too many that never expire; sign with an era, or send one at a time");
    }
    AcceptedRoom.Place place = accepted.placeFor(transaction, depth, address, isBehindGap);
    if (place == null) {
      return new SubmitResult.Full(
          isBehindGap
              ? "your address has too much behind nonce gaps; send the missing nonces first"
              : "this node keeps no more for your address until some are final; no priority would do");
    }
    SubmitResult result = valid == null ? new SubmitResult.Known() : add(transaction, valid, true);
    if (result.isTaken()) {
      AcceptedTransaction entry = accepted.keep(transaction, place);
      entry.earnsCredit |= result instanceof SubmitResult.Added;
    }
    return result;
  }

  /** One that is known and not pooled is in a block already, and so waits for nothing. */
  private long lastBlockOf(Transaction transaction, Validity.@Nullable Valid valid) {
    if (valid != null) {
      return valid.lastBlock();
    }
    return queues.get(transaction.hash()) instanceof PooledTransaction pooled
        ? pooled.lastBlock
        : 0;
  }

  /** Anyone can send again what is pooled, but gossip often brings a copy before its Keep does. */
  private long depthOf(Transaction transaction, Validity.@Nullable Valid valid, Origin origin) {
    if (valid != null) {
      return accepted.depthOf(new Claim(valid.sender(), valid.nonce()), valid.accountNonce());
    }
    return origin == Origin.PEER
            && queues.get(transaction.hash()) instanceof PooledTransaction pooled
        ? accepted.depthOf(new Claim(pooled.sender, pooled.nonce), queues.accountNonceOf(pooled))
        : AcceptedRoom.NO_RESERVE;
  }

  /** Adds the watcher, and says where the transaction is, if in the pool or in a block. */
  private void watch(AcceptedTransaction entry, @Nullable Consumer<TransactionStatus> watcher) {
    Hash hash = entry.transaction.hash();
    if (watcher != null && areWatchersDismissed) {
      watcher.accept(new TransactionStatus.Dropped());
    } else if (watcher != null) {
      entry.watch(watcher);
    }
    if (queues.get(hash) instanceof PooledTransaction pooled) {
      accepted.pooled(pooled);
    } else if (entry.holder() == null
        && recent.holderOf(hash) instanceof IncludedTransactions.Holder holder) {
      accepted.included(entry, holder.block());
    }
  }

  private boolean knows(Hash transaction) {
    return queues.get(transaction) != null
        || recent.holderOf(transaction) != null
        || (accepted.get(transaction) instanceof AcceptedTransaction entry
            && entry.holder() != null);
  }

  private SubmitResult add(Transaction transaction, Validity validity, boolean local) {
    return switch (validity) {
      case Validity.Refused(String reason) -> new SubmitResult.Refused(reason);
      case Validity.Valid valid -> {
        if (valid.nonce() < valid.accountNonce() || valid.accountNonce() < 0) {
          yield new SubmitResult.Refused("the nonce is out of range");
        }
        PooledTransaction entry =
            new PooledTransaction(
                transaction, valid, limits.weightOf(transaction), arrivals++, now);
        entry.isLocal = local;
        if (accepted.get(transaction.hash()) instanceof AcceptedTransaction kept) {
          entry.isLocal = true;
          entry.bid = new Bid(entry.priority, kept.bid.replaced());
        }
        SubmitResult result = addAgainstKept(entry, valid.accountNonce());
        if (result instanceof SubmitResult.Added) {
          doubts.pooled(transaction);
        }
        yield result;
      }
    };
  }

  /**
   * A kept rival that a flood, a reorg or a restart has taken out of the pool holds its nonce as a
   * pooled one does (X11). Otherwise the one that entered last would win, since it may rank higher.
   */
  private SubmitResult addAgainstKept(PooledTransaction entry, long accountNonce) {
    AcceptedTransaction rival = accepted.claimant(new Claim(entry.sender, entry.nonce), head);
    if (rival == null
        || rival.transaction.equals(entry.transaction)
        || queues.get(rival.transaction.hash()) != null) {
      return queues.add(entry, accountNonce);
    }
    if (!rival.bid.yieldsTo(entry)) {
      // The nonce of one that is dead is given out again (R1.1).
      return rival.isDead && !rival.bid.hasReplaced(entry)
          ? queues.add(entry, accountNonce)
          : new SubmitResult.Outbid(rival.bid.priorityToReplace());
    }
    entry.bid = entry.bid.afterReplacing(rival.transaction.hash(), rival.bid);
    SubmitResult result = queues.add(entry, accountNonce);
    if (result instanceof SubmitResult.Added) {
      accepted.replaced(rival.transaction, new TransactionStatus.Usurped(entry.transaction.hash()));
    }
    return result;
  }

  /** Lets go of what has waited too long, and returns the doubtful transactions to try again. */
  private synchronized List<Transaction> beginCheck() {
    queues.ageGaps();
    List<PooledTransaction> expired =
        queues.entries().stream()
            .takeWhile(entry -> now - entry.addedAt > HEADS_BEHIND_A_GAP)
            .filter(entry -> !entry.ready || now - entry.addedAt > HEADS_READY)
            .toList();
    for (PooledTransaction entry : expired) {
      if (isPooled(entry)) {
        queues.dropFrom(entry);
      }
    }
    doubts.spendPatience(transaction -> queues.get(transaction) != null);
    return doubts.next(CHECKS_PER_HEAD);
  }

  private void retry(Transaction transaction) {
    boolean isFull = admit(transaction, false) instanceof SubmitResult.Full;
    synchronized (this) {
      // One that has entered the pool or the head's chain, even a moment ago, is no longer here.
      if (!doubts.contains(transaction)) {
        return;
      }
      if (isFull) {
        doubts.renewPatience();
      }
      if (!((isFull || doubts.isPatient(now)) && doubts.tryLater(transaction))) {
        doubts.remove(transaction);
      }
    }
  }

  /**
   * A sender's first transaction stands for the rest, since checking it also reads the account's
   * nonce. One behind a gap is checked at every head, because any block may have filled the gap.
   */
  private synchronized List<PooledTransaction> due() {
    return queues.entries().stream()
        .filter(entry ->
            entry.checkedAt < suspectBefore
                || (now - entry.checkedAt >= (entry.ready ? HEADS_BETWEEN_CHECKS : 1)
                    && queues.isFirstOfItsSender(entry)))
        .sorted(Comparator.comparingLong(entry -> entry.checkedAt))
        .limit(CHECKS_PER_HEAD)
        .toList();
  }

  /** Says whether the entry is still pooled. */
  private boolean update(PooledTransaction entry, Finding finding) {
    queues.setAccountNonce(entry.sender, finding.accountNonce());
    if (!isPooled(entry)) {
      return false;
    }
    entry.checkedAt = now;
    if (finding.valid()) {
      return true;
    }
    if (doubts.isPatient(now)) {
      queues.remove(entry);
      listener.gone(entry.transaction);
      doubts.add(entry.transaction, false);
    } else {
      queues.dropFrom(entry);
    }
    return false;
  }

  private boolean isPooled(PooledTransaction entry) {
    return queues.get(entry.transaction.hash()) == entry;
  }

  private void overtaken(Transaction transaction) {
    listener.gone(transaction);
    accepted.overtaken(transaction, head);
  }

  /** That the pool has dropped a transaction is no news for its client, since it is still kept. */
  private void tell(Transaction transaction, TransactionStatus fate) {
    if (fate.isLast()) {
      listener.gone(transaction);
    } else if (queues.get(transaction.hash()) instanceof PooledTransaction entry) {
      listener.ranked(entry.rank, entry.isLocal);
      accepted.pooled(entry);
    }
    if (fate instanceof TransactionStatus.Usurped usurped) {
      accepted.replaced(transaction, usurped);
    }
  }

  private static void require(boolean condition, Block block, String role) {
    if (!condition) {
      throw new IllegalArgumentException(block.header() + " is not " + role);
    }
  }
}
