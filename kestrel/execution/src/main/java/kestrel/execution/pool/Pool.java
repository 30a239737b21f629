package kestrel.execution.pool;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.codec.Block;
import kestrel.codec.Header;
import kestrel.codec.Transaction;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.execution.Validity;
import kestrel.store.PrunedState;
import kestrel.store.UnknownState;
import org.jspecify.annotations.Nullable;

/**
 * The transaction pool. It follows the head one block at a time, through {@link #enact} and {@link
 * #retract}, and tells watchers what becomes of their transactions.
 *
 * <p>Any thread may call. The program never runs under the lock; instead, an answer is used only if
 * the head has not moved since the question. Listeners run under the lock and must not block.
 */
public final class Pool {
  /** Hears of every transaction that enters or leaves, in order to gossip it. */
  public interface Listener {
    void added(Transaction transaction, boolean local);

    void gone(Transaction transaction);
  }

  private static final int CHECKS_PER_HEAD = 8_192;
  private static final int HEADS_BETWEEN_CHECKS = 3;
  private static final int CHECKS_OF_PATIENCE = 5;
  private static final int HEADS_BEHIND_A_GAP = 256;

  private final Judge judge;
  private final Limits limits;
  private final Listener listener;
  private final Queues queues;
  private final Watchers watchers = new Watchers();
  private final RecentBlocks recent = new RecentBlocks();

  /**
   * Transactions that a reorg has put in doubt. One that the new chain refuses may only be waiting
   * for the transfer that funds it, so it is tried again while {@link #isPatient}.
   */
  private final SequencedMap<Hash, Transaction> doubtful = new LinkedHashMap<>();

  /** Those of them that are back in the pool, and so may yet fund the others. */
  private final Set<Hash> returned = new HashSet<>();

  private int patientChecks;
  private long doubtfulBytes;
  private Header head;
  private long finalizedNumber;
  private long arrivals;

  // These count steps: a block enacted or retracted, or an upgrade.
  private long now;
  private long patientUntil;
  private long suspectBefore;

  public Pool(Judge judge, Limits limits, Header finalized, Listener listener) {
    this.judge = judge;
    this.limits = limits;
    this.listener = listener;
    this.head = finalized;
    this.finalizedNumber = finalized.number();
    this.queues = new Queues(limits, this::tell);
  }

  /** Takes a transaction from a peer. */
  public Admission offer(Transaction transaction) {
    return admit(transaction, false, null);
  }

  /** Takes a transaction from a client. If it is added or known, the watcher hears its fate. */
  public Admission submit(Transaction transaction, @Nullable Consumer<Fate> watcher) {
    return admit(transaction, true, watcher);
  }

  public synchronized void unwatch(Hash transaction, Consumer<Fate> watcher) {
    watchers.remove(transaction, watcher);
  }

  /** Candidates for a block, in the order to try them. */
  public synchronized List<Transaction> best(int count) {
    return queues.best(count);
  }

  public synchronized int size() {
    return queues.size();
  }

  public synchronized Header head() {
    return head;
  }

  /** The nonce for the account's next transaction, counting those pooled. */
  public long nextNonce(Key account) {
    return atHead(
        at -> judge.nonce(at, account).orElse(0), nonce -> queues.nextNonce(account, nonce));
  }

  /** Moves the head to its child. */
  public synchronized void enact(Block block) {
    require(block.header().parentHash().equals(head.hash()), block, "a child of the head");
    head = block.header();
    now++;
    recent.push(block);
    Fate inBlock = new Fate.InBlock(block.hash());
    for (Transaction transaction : block.body().transactions()) {
      undoubt(transaction);
      Entry entry = queues.get(transaction.hash());
      if (entry != null) {
        queues.include(entry);
      }
      tell(transaction, inBlock);
    }
  }

  /** Moves the head back to its parent. The block's transactions return at the next check. */
  public synchronized void retract(Block block, Header parent) {
    require(block.header().equals(head), block, "the head");
    head = parent;
    // One count for this step back, one for the block that replaces it, one to include it all
    // again.
    patientUntil = Math.max(patientUntil, now + HEADS_BETWEEN_CHECKS) + 3;
    patientChecks = CHECKS_OF_PATIENCE;
    suspectAll();
    recent.pop();
    watchers.settle(block.hash(), new Fate.Retracted(block.hash()));
    // Blocks are retracted newest first, and must return oldest first, so that nonces leave no
    // gaps.
    for (Transaction transaction : block.body().transactions().reversed()) {
      doubt(transaction);
      if (doubtful.containsKey(transaction.hash())) {
        doubtful.putFirst(transaction.hash(), transaction);
      }
    }
  }

  /** Call for each finalized block in order, once it has been enacted. */
  public synchronized void finalized(Header block) {
    finalizedNumber = block.number();
    watchers.settle(block.hash(), new Fate.Finalized(block.hash()));
  }

  /** For a node that will finalize nothing more (D3), so that its clients turn to another. */
  public synchronized void dismissWatchers() {
    watchers.dismiss();
  }

  /** Has every transaction checked again, as after an upgrade. */
  public synchronized void suspectAll() {
    suspectBefore = ++now;
  }

  /** Asks again about the transactions most likely to have changed. Call it after each new head. */
  public void check() {
    spendPatience();
    for (Transaction transaction : nextDoubtful()) {
      retry(transaction);
    }
    for (Entry entry : due()) {
      atHead(at -> judgeAgain(at, entry), finding -> update(entry, finding));
    }
  }

  private record Finding(boolean valid, long accountNonce) {}

  private Finding judgeAgain(Header at, Entry entry) {
    return judge.validate(at, entry.transaction) instanceof Validity.Valid valid
        ? new Finding(true, valid.accountNonce())
        : new Finding(false, judge.nonce(at, entry.sender).orElse(0));
  }

  /** Asks outside the lock and uses the answer inside it, starting again if the head has moved. */
  private <A, R> R atHead(Function<Header, A> ask, Function<A, R> use) {
    while (true) {
      Header at = head();
      A answer;
      try {
        answer = ask.apply(at);
      } catch (UnknownState | PrunedState gone) {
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

  private Admission admit(
      Transaction transaction, boolean local, @Nullable Consumer<Fate> watcher) {
    if (transaction.encodedLength() > Transaction.MAX_BYTES) {
      return new Admission.Refused("longer than " + Transaction.MAX_BYTES + " bytes");
    }
    synchronized (this) {
      if (knows(transaction.hash())) {
        return watched(transaction, new Admission.Known(), watcher);
      }
    }
    return atHead(
        at -> judge.validate(at, transaction),
        validity -> watched(transaction, add(transaction, validity, local), watcher));
  }

  private Admission watched(
      Transaction transaction, Admission admission, @Nullable Consumer<Fate> watcher) {
    if (watcher != null) {
      watch(transaction.hash(), watcher);
    }
    return admission;
  }

  private boolean knows(Hash transaction) {
    return queues.get(transaction) != null || recent.holderOf(transaction) != null;
  }

  private Admission add(Transaction transaction, Validity validity, boolean local) {
    if (knows(transaction.hash())) {
      return new Admission.Known();
    }
    return switch (validity) {
      case Validity.Refused(String reason) -> new Admission.Refused(reason);
      case Validity.Valid(Key sender, long nonce, long accountNonce, long priority) -> {
        if (nonce < accountNonce || accountNonce < 0) {
          yield new Admission.Refused("the nonce is out of range");
        }
        Entry entry = new Entry(transaction, sender, nonce, priority, arrivals++, now);
        Admission admission = queues.add(entry, accountNonce);
        if (admission instanceof Admission.Added) {
          if (undoubt(transaction)) {
            returned.add(transaction.hash());
          }
          listener.added(transaction, local);
        }
        yield admission;
      }
    };
  }

  private void watch(Hash transaction, Consumer<Fate> watcher) {
    Entry entry = queues.get(transaction);
    Header holder = recent.holderOf(transaction);
    if (entry != null) {
      watchers.add(transaction, watcher, entry.ready ? new Fate.Ready() : new Fate.Future());
    } else if (holder != null && holder.number() > finalizedNumber) {
      watchers.add(transaction, watcher, new Fate.InBlock(holder.hash()));
    } else if (holder != null) {
      watcher.accept(new Fate.InBlock(holder.hash()));
      watcher.accept(new Fate.Finalized(holder.hash()));
    }
  }

  private synchronized void spendPatience() {
    patientChecks = returned.isEmpty() ? Math.max(0, patientChecks - 1) : CHECKS_OF_PATIENCE;
    returned.removeIf(transaction -> queues.get(transaction) == null);
  }

  /** However deep the reorg, the wait ends soon after nothing is left to come back. */
  private boolean isPatient() {
    return patientChecks > 0 && now < patientUntil;
  }

  private synchronized List<Transaction> nextDoubtful() {
    return doubtful.values().stream().limit(CHECKS_PER_HEAD).toList();
  }

  private void retry(Transaction transaction) {
    Admission admission = offer(transaction);
    synchronized (this) {
      undoubt(transaction);
      if (knows(transaction.hash())) {
        return;
      }
      if (admission instanceof Admission.Full) {
        patientChecks = CHECKS_OF_PATIENCE;
        doubt(transaction);
      } else if (isPatient()) {
        doubt(transaction);
      } else {
        tell(transaction, new Fate.Invalid());
      }
    }
  }

  /**
   * A sender's first transaction stands for the rest, since checking it also reads the account's
   * nonce. One behind a gap is checked at every head, because any block may have filled the gap.
   */
  private synchronized List<Entry> due() {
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
  private boolean update(Entry entry, Finding finding) {
    queues.setAccountNonce(entry.sender, finding.accountNonce());
    if (queues.get(entry.transaction.hash()) != entry) {
      return false;
    }
    entry.checkedAt = now;
    if (finding.valid() && (entry.ready || now - entry.addedAt <= HEADS_BEHIND_A_GAP)) {
      return true;
    }
    queues.remove(entry);
    if (finding.valid()) {
      tell(entry.transaction, new Fate.Dropped());
    } else if (isPatient()) {
      listener.gone(entry.transaction);
      doubt(entry.transaction);
    } else {
      tell(entry.transaction, new Fate.Invalid());
    }
    return false;
  }

  private void doubt(Transaction transaction) {
    if (doubtful.size() >= 2L * limits.transactions() || doubtfulBytes >= limits.bytes()) {
      watchers.tell(transaction.hash(), new Fate.Dropped());
    } else if (doubtful.put(transaction.hash(), transaction) == null) {
      doubtfulBytes += transaction.encodedLength();
    }
  }

  private boolean undoubt(Transaction transaction) {
    boolean wasDoubtful = doubtful.remove(transaction.hash()) != null;
    if (wasDoubtful) {
      doubtfulBytes -= transaction.encodedLength();
    }
    return wasDoubtful;
  }

  private void tell(Transaction transaction, Fate fate) {
    if (fate.isLast() || fate instanceof Fate.InBlock) {
      listener.gone(transaction);
    }
    watchers.tell(transaction.hash(), fate);
  }

  private static void require(boolean condition, Block block, String role) {
    if (!condition) {
      throw new IllegalArgumentException(block.header() + " is not " + role);
    }
  }
}
