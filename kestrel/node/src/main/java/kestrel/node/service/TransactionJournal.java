package kestrel.node.service;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.LocalFault;
import kestrel.rpc.Journal;
import kestrel.signer.Disk;
import kestrel.txpool.SavedTransaction;
import kestrel.txpool.TransactionPool;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on disk the transactions that this node has accepted (R5), and gives them back after a
 * restart. The pool says which they are; this only follows it.
 *
 * <p>Gossip and authoring never wait for it: only the answer to the client does.
 */
public final class TransactionJournal implements Journal {
  /** The file is written anew once it is this much over twice the length of what is still kept. */
  private static final long SLACK_BYTES = 256 << 10;

  /** Votes are synced to the same disk, so it rests for twice as long as it has just worked. */
  private static final int REST_FACTOR = 2;

  /** A write that took much longer was one during which the whole process stood still. */
  private static final long MAX_REST_MILLIS = 1000;

  private final JournalFile file;
  private final TransactionPool pool;
  private final Threads threads;
  private final Clock clock;
  private final boolean wasWhole;

  // Guarded by this. All who ask while one sync runs share the next.
  private @Nullable CompletableFuture<Boolean> nextSynced;
  private CompletableFuture<Boolean> lastSynced = CompletableFuture.completedFuture(true);
  private boolean isBusy;

  /**
   * Of the file's transactions, for the journal's thread. At first it is too long, since the file
   * may be damaged, or of an older format.
   */
  private long writtenBytes = Long.MAX_VALUE / 2;

  /** Gives the pool what the file holds. Much of that is final by now, as the pool will find. */
  public TransactionJournal(Disk disk, TransactionPool pool, Threads threads, Clock clock) {
    this.file = new JournalFile(disk);
    this.pool = pool;
    this.threads = threads;
    this.clock = clock;
    JournalFile.Contents contents = file.read();
    this.wasWhole = contents.isWhole();
    pool.restore(contents.kept());
    if (pool.acceptedBytes() > 0) {
      // Some may have only one intact record left.
      save();
    }
  }

  /** False if damage that was found at the start may have cost a transaction. */
  public boolean wasWhole() {
    return wasWhole;
  }

  @Override
  public synchronized void save() {
    if (nextSynced == null) {
      lastSynced = new CompletableFuture<>();
      nextSynced = lastSynced;
    }
    if (!isBusy) {
      isBusy = true;
      threads.after(NodeThread.JOURNAL, 0, this::saveBatch);
    }
  }

  @Override
  public synchronized CompletableFuture<?> whenSafe() {
    return lastSynced;
  }

  private void saveBatch() {
    CompletableFuture<Boolean> synced = closeBatch();
    if (synced == null) {
      return;
    }
    long beganMillis = clock.timerMillis();
    try {
      write(pool.takeUnsaved());
    } catch (IOException e) {
      throw new LocalFault("cannot save clients' transactions in " + file.disk() + ": " + e, e);
    }
    long restMillis = Math.min(REST_FACTOR * (clock.timerMillis() - beganMillis), MAX_REST_MILLIS);
    threads.after(NodeThread.JOURNAL, restMillis, this::saveBatch);
    synced.complete(true);
  }

  private synchronized @Nullable CompletableFuture<Boolean> closeBatch() {
    CompletableFuture<Boolean> synced = nextSynced;
    nextSynced = null;
    isBusy = synced != null;
    return synced;
  }

  private void write(List<SavedTransaction> changes) throws IOException {
    if (writtenBytes > 2 * pool.acceptedBytes() + SLACK_BYTES) {
      List<SavedTransaction> all = pool.toSave();
      file.replace(all);
      writtenBytes = bytesOf(all);
    } else {
      file.append(changes);
      writtenBytes += bytesOf(changes);
    }
  }

  private static long bytesOf(List<SavedTransaction> transactions) {
    return transactions.stream().mapToLong(saved -> saved.transaction().encodedLength()).sum();
  }
}
