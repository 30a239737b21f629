package kestrel.node.pool;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import kestrel.accepted.AcceptedTransactions;
import kestrel.accepted.SavedTransaction;
import kestrel.files.Disk;
import kestrel.node.loop.Clock;
import kestrel.node.loop.NodeThread;
import kestrel.node.loop.Threads;
import kestrel.protocol.LocalFault;
import kestrel.rpc.Safekeeping;
import org.jspecify.annotations.Nullable;

/**
 * Keeps on disk the transactions that this node has accepted (R5), and gives them back after a
 * restart. It only follows {@link AcceptedTransactions}.
 *
 * <p>Gossip and authoring never wait for it: only the answer to the client does.
 */
public final class AcceptedSaver implements Safekeeping {
  /** The file is written anew once it is this much over twice the length of what is still kept. */
  private static final long SLACK_BYTES = 256 << 10;

  /** Votes are synced to the same disk, so it rests for twice as long as it has just worked. */
  private static final int REST_FACTOR = 2;

  /** A write costs as much as dozens of transactions. Only the client's answer waits for it. */
  private static final long BUSY_REST_MILLIS = 25;

  /** A write of fewer shows that few wait, and the next need not. */
  private static final int BUSY_CHANGES = 8;

  /** A write that took much longer was one during which the whole process stood still. */
  private static final long MAX_REST_MILLIS = 1000;

  private record Batch(
      CompletableFuture<Boolean> synced, @Nullable Supplier<KeeperList.Draft> note) {}

  private final AcceptedFile file;
  private final AcceptedTransactions accepted;
  private final Threads threads;
  private final Clock clock;

  // Guarded by this. All who ask while one sync runs share the next.
  private @Nullable CompletableFuture<Boolean> nextSynced;
  private CompletableFuture<Boolean> lastSynced = CompletableFuture.completedFuture(true);
  private @Nullable Supplier<KeeperList.Draft> note;
  private boolean isBusy;

  /**
   * Of the file's transactions, for the saver's thread. At first it is too long, since the file may
   * be damaged, or of an older format.
   */
  private long writtenBytes = Long.MAX_VALUE / 2;

  private volatile List<Long> stamps;

  /** Gives the pool what the file holds. Much of that is final by now, as the pool will find. */
  public AcceptedSaver(Disk disk, AcceptedTransactions accepted, Threads threads, Clock clock) {
    this.file = new AcceptedFile(disk);
    this.accepted = accepted;
    this.threads = threads;
    this.clock = clock;
    AcceptedFile.Contents contents = file.read();
    this.stamps = contents.stamps();
    accepted.restore(contents.kept());
    if (accepted.bytes() > 0) {
      // Some may have only one intact record left.
      save();
    }
  }

  @Override
  public synchronized void save() {
    if (nextSynced == null) {
      lastSynced = new CompletableFuture<>();
      nextSynced = lastSynced;
    }
    if (!isBusy) {
      isBusy = true;
      threads.after(NodeThread.SAVER, 0, this::saveBatch);
    }
  }

  @Override
  public synchronized CompletableFuture<?> whenSafe() {
    return lastSynced;
  }

  /** The last that were saved (R5.4). */
  public List<Long> stamps() {
    return stamps;
  }

  /**
   * Saves with the draft's stamps, then writes the draft, and gives its result. A later call may
   * put its own draft in this one's place.
   */
  synchronized CompletableFuture<Boolean> saveAndNote(Supplier<KeeperList.Draft> draft) {
    note = draft;
    save();
    return lastSynced;
  }

  private void saveBatch() {
    Batch batch = closeBatch();
    if (batch == null) {
      return;
    }
    long beganMillis = clock.timerMillis();
    KeeperList.Draft draft = batch.note == null ? null : batch.note.get();
    if (draft != null) {
      stamps = draft.stamps();
    }
    int appended;
    try {
      appended = write(accepted.takeUnsaved(), draft != null);
    } catch (IOException e) {
      throw new LocalFault("cannot save clients' transactions in " + file.disk() + ": " + e, e);
    }
    boolean result = draft == null || draft.write().getAsBoolean();
    long tookMillis = clock.timerMillis() - beganMillis;
    long leastMillis = appended < BUSY_CHANGES ? 0 : BUSY_REST_MILLIS;
    long restMillis = Math.clamp(REST_FACTOR * tookMillis, leastMillis, MAX_REST_MILLIS);
    threads.after(NodeThread.SAVER, restMillis, this::saveBatch);
    batch.synced.complete(result);
  }

  private synchronized @Nullable Batch closeBatch() {
    Batch batch = nextSynced == null ? null : new Batch(nextSynced, note);
    nextSynced = null;
    note = null;
    isBusy = batch != null;
    return batch;
  }

  /** Says how many it has appended, which is none if it has written the file anew. */
  private int write(List<SavedTransaction> changes, boolean areStampsNew) throws IOException {
    if (writtenBytes > 2 * accepted.bytes() + SLACK_BYTES) {
      List<SavedTransaction> all = accepted.toSave();
      file.replace(all, stamps);
      writtenBytes = bytesOf(all);
      return 0;
    }
    file.append(changes, areStampsNew ? stamps : List.of());
    writtenBytes += bytesOf(changes);
    return changes.size();
  }

  private static long bytesOf(List<SavedTransaction> transactions) {
    return transactions.stream().mapToLong(saved -> saved.transaction().encodedLength()).sum();
  }
}
