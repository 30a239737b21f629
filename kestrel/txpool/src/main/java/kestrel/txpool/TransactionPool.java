package kestrel.txpool;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.TransactionName;
import kestrel.execution.Validity;
import kestrel.execution.speculation.Candidates;
import kestrel.protocol.Setback;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.GetKeptOf;
import kestrel.protocol.wire.KeptOf;
import kestrel.store.api.StateGone;
import kestrel.txpool.Acceptance.Request;
import kestrel.txpool.SavedTransaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * The transaction pool. It follows the head one block at a time, through {@link #enact} and {@link
 * #retract}. Beside it are the records of what was accepted, which outlasts its place in the pool.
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

    /** Called outside the lock when finality may have left the head behind: if so, move it on. */
    void headLost();

    /** It is now kept for this node's own sake, and so needs a copy elsewhere (N15.1). */
    default void owned(Transaction transaction) {}

    /** The record of one that was owned has closed. */
    default void disowned(Transaction transaction) {}

    /** A client has asked for a next nonce, which counts what is pooled (N13.1). */
    default void consulted() {}
  }

  /** What the program says of a transaction at one block (X7). */
  record Answer(Validity validity, @Nullable TransactionName name) {
    long tip() {
      return name == null ? 0 : name.tip();
    }
  }

  /** Who offers a transaction to the pool. */
  enum Source {
    PEER,
    LOCAL,
    /** Its record, which has chosen it among its rivals already (R5). */
    RECORD
  }

  public static final String TOO_LONG = "longer than " + Transaction.MAX_BYTES + " bytes";

  private static final int RESTORED_AT_ONCE = 256;
  private static final int HEADS_BEHIND_A_GAP = 256;
  private static final int HEADS_READY = 1_024;

  final TransactionValidator validator;
  final SenderQueues queues;
  final Records records;
  final WaitLimit waitLimit;
  final IncludedTransactions recent;
  final BirthBlocks births = new BirthBlocks();
  volatile Header finalized;

  /** Blocks below this number may have another program than the head. */
  volatile long programSince;

  boolean areWatchersDismissed;

  private final PoolLimits limits;
  private final Listener listener;
  private final Acceptance acceptance;
  private final ProgramAnswers answers;
  private final Doubts doubts;

  private volatile Header head;
  private long arrivals;

  /** It counts steps: a block enacted or retracted, or an upgrade. */
  private long now;

  public TransactionPool(
      TransactionValidator validator,
      PoolLimits limits,
      WaitLimit waitLimit,
      Header finalized,
      Listener listener) {
    this.waitLimit = waitLimit;
    this.validator = validator;
    this.limits = limits;
    this.listener = listener;
    this.head = finalized;
    this.finalized = finalized;
    this.queues = new SenderQueues(limits, waitLimit, this::ranked, this::gone);
    this.recent = new IncludedTransactions(limits);
    this.answers = new ProgramAnswers(validator);
    this.doubts = new Doubts(limits);
    this.records = new Records(queues, waitLimit, listener);
    this.acceptance = new Acceptance(this, limits);
  }

  /** Makes it cheaper to offer or accept these next. It changes no result. */
  public void expect(List<Transaction> transactions) {
    expect(transactions, Long.MAX_VALUE);
  }

  /** The same for a client's, of which those that will be refused are left unchecked. */
  public void expect(List<Transaction> transactions, String address) {
    expect(transactions, Math.max(0, locked(() -> roomFor(address))));
  }

  private void expect(List<Transaction> transactions, long most) {
    List<Transaction> unknown =
        locked(() -> transactions.stream().filter(this::isNew).distinct().limit(most).toList());
    try {
      if (unknown.size() > 1) {
        answers.prepare(head(), unknown);
      }
    } catch (StateGone headMoved) {
      Setback.STATE_GONE.note(headMoved);
    }
  }

  long roomFor(String address) {
    return waitLimit.room(address);
  }

  boolean isNew(Transaction transaction) {
    return transaction.encodedLength() <= Transaction.MAX_BYTES
        && !knows(transaction.hash())
        && records.get(transaction.hash()) == null;
  }

  /** Takes a transaction from a peer. */
  public SubmitResult offer(Transaction transaction) {
    return reported(admit(transaction, Source.PEER));
  }

  /** Takes a transaction that this node has made, and will make again if need be. */
  public SubmitResult submit(Transaction transaction) {
    return reported(admit(transaction, Source.LOCAL));
  }

  /**
   * Takes a transaction from the client at this address. If it is added or known, it is kept until
   * it is final (R5), and the watcher hears its fate.
   */
  public SubmitResult accept(
      Transaction transaction, String address, @Nullable Consumer<TransactionStatus> watcher) {
    return acceptance.refusalWhileBusy(transaction, address) instanceof SubmitResult busy
        ? reported(busy)
        : accept(new Request(transaction, address, CopyName.SELF, watcher, true));
  }

  /** The same on a node that has no peer for a copy, and so takes nothing that is new (R5.3). */
  public SubmitResult acceptIfKnown(
      Transaction transaction, String address, Consumer<TransactionStatus> watcher) {
    return accept(new Request(transaction, address, CopyName.SELF, watcher, false));
  }

  /** The same for the client of a peer, whose address counts as two apart from a client's (N15). */
  public SubmitResult acceptCopy(Transaction transaction, String peerAddress, CopyName owner) {
    String address = (transaction.isSmall() ? "small from " : "large from ") + peerAddress;
    return accept(new Request(transaction, address, owner, null, true));
  }

  private SubmitResult accept(Request request) {
    return reported(
        decide(
            request.transaction(),
            () -> acceptance.takeIfKnown(request),
            answer -> acceptance.takeNew(request, answer)));
  }

  /** The pool follows from behind, and must not judge for a client by a state older than this. */
  public void reach(Header finalized) {
    if (head().number() < finalized.number()) {
      listener.headLost();
    }
  }

  public synchronized void unwatch(Hash transaction, Consumer<TransactionStatus> watcher) {
    if (records.get(transaction) instanceof KeptTransaction kept) {
      kept.unwatch(watcher);
    }
  }

  /** Keeps what was accepted before, by an earlier process or another client (R5.2). */
  public void restore(List<SavedTransaction> all) {
    for (var some : all.stream().gather(Gatherers.windowFixed(RESTORED_AT_ONCE)).toList()) {
      atHead(
          at -> validator.names(at, some.stream().map(SavedTransaction::transaction).toList()),
          names -> {
            for (int i = 0; i < some.size(); i++) {
              acceptance.restore(some.get(i), names.get(i));
            }
            return some;
          });
    }
  }

  /** All that a restart must not lose, oldest first. */
  public synchronized List<SavedTransaction> toSave() {
    return records.all().stream()
        .filter(kept -> !kept.isHearsay)
        .map(KeptTransaction::saved)
        .toList();
  }

  public synchronized List<SavedTransaction> keptFor(CopyName owner) {
    return records.all().stream()
        .filter(kept -> kept.owners.contains(owner))
        .map(KeptTransaction::saved)
        .toList();
  }

  /** The answer to a peer that asks by account (N15.4). */
  public synchronized KeptOf keptOf(GetKeptOf request) {
    return records.keptOf(request);
  }

  public synchronized boolean hasUnsaved() {
    return records.hasUnsaved();
  }

  /** Those of {@link #toSave} that are new since the last call, or have a new owner. */
  public synchronized List<SavedTransaction> takeUnsaved() {
    return records.takeUnsaved();
  }

  public synchronized long acceptedBytes() {
    return records.bytes();
  }

  /**
   * For a block of at most {@code count}. No number of refusals leaves it short of that.
   *
   * @param shunned these are not offered, nor their senders' later ones (G7)
   */
  public Candidates candidates(Header parent, int count, Set<Hash> shunned) {
    return candidates(parent, count, shunned, Set.of());
  }

  /** The same for a block that has taken some already. */
  public synchronized Candidates candidates(
      Header parent, int count, Set<Hash> shunned, Set<Hash> taken) {
    return new Selection(queues, taken, count, shunned, this, sender -> nonceAt(parent, sender));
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

  /** The same for a client. The head may be behind finality, or on a longer fork that lost. */
  public Set<Transaction> pending(int count) {
    listener.headLost();
    return offered(count, Set.of()).keySet();
  }

  public synchronized int size() {
    return queues.size();
  }

  /** How many are ready, or in a block of the head's chain that is not final (R5.1). */
  public synchronized long backlog() {
    return waitLimit.backlog();
  }

  public Header head() {
    return head;
  }

  /**
   * The nonce for the account's next transaction, counting those pooled or accepted, for one who
   * knows that those below {@code least} are used (R1.1).
   */
  public NextNonce nextNonce(Key account, long least) {
    listener.consulted();
    for (long passed = least; ; ) {
      Header at = head();
      long from = passed;
      Stop stop = atHead(each -> nonceAt(each, account), own -> walk(account, Math.max(from, own)));
      if (stop.doubted == null) {
        return stop.next;
      }
      // A refusal counts only at the head of the walk, since a new block may have used the nonce.
      if (canRunAtHead(stop.doubted)) {
        passed = stop.next.nonce() + 1;
      } else if (at.equals(head())) {
        return stop.next;
      }
    }
  }

  /** The answer, unless the program says that this leader can run. */
  private record Stop(NextNonce next, @Nullable KeptTransaction doubted) {}

  private Stop walk(Key account, long from) {
    for (long nonce = from; ; nonce++) {
      NonceRecord record = records.of(new Claim(account, nonce));
      KeptTransaction leader = record == null ? null : record.leader();
      if (leader == null && !queues.has(account, nonce)) {
        return new Stop(new NextNonce(nonce, record == null), null);
      }
      if (leader != null
          && (leader.hasExpiredAt(head.number()) || records.doubted().contains(record))) {
        return new Stop(new NextNonce(nonce, false), leader);
      }
    }
  }

  /** Whether it could run on the head's chain, given funds. That may end the doubt. */
  boolean canRunAtHead(KeptTransaction kept) {
    return atHead(
        at -> validator.validate(at, kept.transaction),
        validity -> {
          boolean isSound = objectionOf(validity) == null;
          boolean canRun = isSound && !kept.hasExpiredAt(head.number());
          if (isSound && records.get(kept.transaction.hash()) == kept) {
            records.believe(kept);
            kept.birth = births.of(kept.transaction, head.number());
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

  /** Whether a recent block of the head's chain holds it, or the program accepts it at the head. */
  public boolean hasRunOrCouldRun(Transaction transaction) {
    Supplier<Boolean> hasRun = () -> recent.holderOf(transaction.hash()) != null;
    return locked(hasRun)
        || atHead(
            at -> validator.validate(at, transaction),
            validity -> validity instanceof Validity.Valid || hasRun.get());
  }

  /** Whether a transfer to the sender would cure the program's refusal. */
  static boolean isLackOfFunds(String reason) {
    return reason.equals("account") || reason.equals("fee");
  }

  /** The reason for a refusal that funds would not cure. Null if there is none. */
  static @Nullable String objectionOf(Validity validity) {
    return validity instanceof Validity.Refused(String reason) && !isLackOfFunds(reason)
        ? reason
        : null;
  }

  /** Moves the head to its child. */
  public synchronized void enact(Block block) {
    require(block.header().parentHash().equals(head.hash()), block, "a child of the head");
    recent.push(block);
    head = block.header();
    births.enacted(head);
    waitLimit.enacted(head, block.body().size());
    now++;
    for (Transaction transaction : block.body().transactions()) {
      if (records.get(transaction.hash()) instanceof KeptTransaction kept) {
        records.included(kept, head);
      }
      doubts.remove(transaction);
      PooledTransaction entry = queues.get(transaction.hash());
      if (entry != null) {
        queues.include(entry);
      }
      listener.gone(transaction);
    }
    // What no child of the head can hold must not hold its nonce (R1.1).
    queues.expiredAt(head.number()).forEach(entry -> remove(entry.transaction));
    if (validator.beginsProgram(head)) {
      suspectAll();
    }
  }

  void remove(Transaction transaction) {
    if (queues.get(transaction.hash()) instanceof PooledTransaction entry) {
      queues.remove(entry);
      gone(transaction);
    }
  }

  /** Moves the head back to its parent. The block's transactions return at the next check. */
  public synchronized void retract(Block block, Header parent) {
    require(block.header().equals(head), block, "the head");
    head = parent;
    doubts.blockRetracted(now + Rechecks.HEADS_BETWEEN_CHECKS);
    queues.rechecks.suspectAllBefore(++now);
    recent.pop();
    waitLimit.retracted();
    records.retract(block.header());
    // Blocks are retracted newest first, and must return oldest first, or nonces would leave gaps.
    block.body().transactions().reversed().forEach(each -> doubts.add(each, true));
  }

  /** Call for each finalized block in order, once it has been enacted. */
  public synchronized void finalized(Header block) {
    finalized = block;
    births.finalized(block);
    waitLimit.finalized(block);
    records.finalized(block);
  }

  /** For a node that will finalize nothing more (D3), so that its clients turn to another. */
  public synchronized void dismissWatchers() {
    areWatchersDismissed = true;
    records.all().forEach(KeptTransaction::dismissWatchers);
  }

  /** Has every transaction checked again, as after an upgrade. */
  public synchronized void suspectAll() {
    queues.rechecks.suspectAllBefore(++now);
    programSince = head.number();
    records.programChanged();
  }

  /**
   * Asks again about the transactions most likely to have changed. Call it after each new head.
   *
   * @param routine how many to ask about that no block has put in doubt
   */
  public void check(int routine) {
    for (Transaction transaction : beginCheck()) {
      boolean isFull = admit(transaction, Source.PEER) instanceof SubmitResult.Full;
      synchronized (this) {
        doubts.tried(transaction, isFull, now);
      }
    }
    for (PooledTransaction entry : due(routine)) {
      atHead(at -> validateAgain(at, entry), finding -> update(entry, finding));
    }
  }

  private record Finding(boolean valid, long accountNonce) {}

  private Finding validateAgain(Header at, PooledTransaction entry) {
    return validator.validate(at, entry.transaction) instanceof Validity.Valid valid
        ? new Finding(true, valid.accountNonce())
        : new Finding(false, nonceAt(at, entry.sender));
  }

  synchronized <R> R locked(Supplier<R> read) {
    return read.get();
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

  SubmitResult admit(Transaction transaction, Source source) {
    return decide(
        transaction,
        () -> knows(transaction.hash()) ? new SubmitResult.Known() : null,
        answer -> add(transaction, answer, source));
  }

  /** Both steps run under the lock. The program is asked only if the first gives null. */
  private SubmitResult decide(
      Transaction transaction,
      Supplier<@Nullable SubmitResult> ifKnown,
      Function<Answer, SubmitResult> take) {
    if (transaction.encodedLength() > Transaction.MAX_BYTES) {
      return new SubmitResult.Refused(TOO_LONG);
    }
    synchronized (this) {
      if (ifKnown.get() instanceof SubmitResult result) {
        return result;
      }
    }
    return atHead(
        at -> answers.take(at, transaction),
        answer -> ifKnown.get() instanceof SubmitResult meanwhile ? meanwhile : take.apply(answer));
  }

  boolean knows(Hash transaction) {
    return queues.get(transaction) != null || recent.holderOf(transaction) != null;
  }

  SubmitResult add(Transaction transaction, Answer answer, Source source) {
    if (!(answer.validity instanceof Validity.Valid valid)) {
      return new SubmitResult.Refused(((Validity.Refused) answer.validity).reason());
    }
    if (valid.nonce() < valid.accountNonce() || valid.accountNonce() < 0) {
      return new SubmitResult.Refused("the nonce is out of range");
    }
    if (Long.compareUnsigned(head.number(), valid.lastBlock()) >= 0) {
      return new SubmitResult.Refused("era");
    }
    PooledTransaction entry =
        new PooledTransaction(
            transaction, valid, answer.tip(), limits.weightOf(transaction), arrivals++, now);
    if (source != Source.RECORD
        && leaderRefuses(entry.claim(), transaction, entry.tip) instanceof SubmitResult outbid) {
      return outbid;
    }
    entry.birth = births.of(transaction, head.number());
    entry.isLocal =
        source == Source.LOCAL
            || (records.get(transaction.hash()) instanceof KeptTransaction kept && kept.isOwn());
    SubmitResult result = queues.add(entry, valid.accountNonce());
    if (result instanceof SubmitResult.Added) {
      doubts.pooled(transaction);
      waitLimit.pooled(entry.tip);
    }
    return result;
  }

  /** A leader holds its nonce even while it is out of the pool (X11). Null if it gives way. */
  SubmitResult.@Nullable Outbid leaderRefuses(Claim claim, Transaction transaction, long tip) {
    return records.of(claim) instanceof NonceRecord record
            && record.leader() instanceof KeptTransaction leader
            && !leader.transaction.equals(transaction)
        ? Tips.refusal(tip, leader.tip)
        : null;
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
    return doubts.next(Rechecks.MOST_URGENT);
  }

  /** One behind a gap is due at every head, because any block may have filled the gap. */
  private synchronized Set<PooledTransaction> due(int routine) {
    Set<PooledTransaction> due = queues.rechecks.due(now, routine, queues::isFirstOfItsSender);
    queues.nextBehindGaps(routine).stream()
        .filter(entry -> entry.checkedAt < now)
        .forEach(due::add);
    return due;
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
      remove(entry.transaction);
      doubts.add(entry.transaction, false);
    } else {
      queues.dropFrom(entry);
    }
    return false;
  }

  private boolean isPooled(PooledTransaction entry) {
    return queues.get(entry.transaction.hash()) == entry;
  }

  private void ranked(PooledTransaction entry, RankedTransaction rank) {
    listener.ranked(rank, entry.isLocal);
    records.pooled(entry);
  }

  /** That the pool has dropped a transaction is no news for its client, since it is still kept. */
  private void gone(Transaction transaction) {
    listener.gone(transaction);
    if (records.get(transaction.hash()) instanceof KeptTransaction kept) {
      records.review(kept.record);
    }
  }

  private static void require(boolean condition, Block block, String role) {
    if (!condition) {
      throw new IllegalArgumentException(block.header() + " is not " + role);
    }
  }
}
