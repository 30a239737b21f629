package kestrel.txpool;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.crypto.Hash;
import kestrel.execution.Validity;
import kestrel.protocol.block.Transaction;
import kestrel.txpool.SavedTransaction.Claim;
import org.jspecify.annotations.Nullable;

/** A client's transaction that this node has promised to keep (R5), and those who watch it. */
final class AcceptedTransaction {
  /** Why it cannot run at the head, and for how many finalized blocks that may last. */
  enum Obstacle {
    NONE(Integer.MAX_VALUE),
    GAP(Integer.MAX_VALUE),
    /** The limit is only for one that lacks more than funds, and is overdue or has no sender. */
    REFUSED(64),
    /** Short, or senders who sign again at each new price would use up their address's share. */
    REPLACED(10);

    final int patienceBlocks;

    Obstacle(int patienceBlocks) {
      this.patienceBlocks = patienceBlocks;
    }
  }

  /** A block of the head's chain that has used the nonce, and what its finality will mean. */
  record Ending(Hash block, TransactionStatus fate) {}

  /** Longer than any era. One that has waited for this long is overdue (R5.1). */
  static final int LIFETIME_BLOCKS = 8_192;

  final Transaction transaction;

  final AcceptedRoom.Place place;

  @Nullable Claim claim;
  @Nullable Ending ending;
  Obstacle obstacle = Obstacle.NONE;

  /** Unsigned. */
  long lastBlock = Validity.Valid.NO_EXPIRY;

  /**
   * Whether the program last refused it for more than a lack of funds, which frees its nonce
   * (R1.1).
   */
  boolean isDead;

  /** How many reorgs and upgrades there had been when the program was last asked about it. */
  long examinedAfterUpsets = -1;

  /** As it was in the pool, so that rivals are held to it while it is outside. */
  Bid bid = Bid.NONE;

  /** If so, it only holds its room, or replacements would be a way to write without end (R4). */
  boolean isReplaced;

  /** Whether it was submitted again after it was replaced, which is saved too, and so bounded. */
  boolean isRevived;

  /**
   * It was restored, and its nonce has not been seen unused since. So it may be in a block from
   * before the start, and nobody may watch it: a used nonce would be taken for a rival's.
   */
  boolean mayBeFinal;

  /** Whether it was new to this node. Anyone can send again what others have paid for. */
  boolean earnsCredit;

  private final List<Consumer<TransactionStatus>> watchers = new ArrayList<>(1);
  private @Nullable TransactionStatus told;
  private int blocksKept;
  private int blocksAtObstacle;

  AcceptedTransaction(Transaction transaction, AcceptedRoom.Place place) {
    this.transaction = transaction;
    this.place = place;
  }

  /** The block of the head's chain that holds it, if one does. */
  @Nullable Hash holder() {
    return ending != null && ending.fate instanceof TransactionStatus.Finalized
        ? ending.block
        : null;
  }

  void meet(Obstacle found) {
    if (found != obstacle) {
      obstacle = found;
      blocksAtObstacle = 0;
    }
    if (found == Obstacle.NONE) {
      place.leaveGap();
    }
  }

  /** Whether no block above this one can hold it. */
  boolean hasExpiredAt(long number) {
    return Long.compareUnsigned(number, lastBlock) >= 0;
  }

  /** Counts one more finalized block, and says whether the promise has run out. */
  boolean age() {
    boolean isOverdue = ++blocksKept > LIFETIME_BLOCKS;
    if (isOverdue) {
      place.vacate();
    }
    // One with no claim may be final, which the program would never tell.
    return ++blocksAtObstacle > obstacle.patienceBlocks
        && (isReplaced || (isDead && (claim == null || isOverdue)));
  }

  /** The watcher hears at once what the others were last told, if that still stands. */
  void watch(Consumer<TransactionStatus> watcher) {
    watchers.add(watcher);
    if (told != null && !told.isLast() && !(told instanceof TransactionStatus.Retracted)) {
      watcher.accept(told);
    }
  }

  void unwatch(Consumer<TransactionStatus> watcher) {
    watchers.remove(watcher);
  }

  /** Leaving the pool and coming back is no news. */
  void tell(TransactionStatus status) {
    if (!status.equals(told)) {
      told = status;
      List<Consumer<TransactionStatus>> present = List.copyOf(watchers);
      if (status.isLast()) {
        watchers.clear();
      }
      present.forEach(watcher -> watcher.accept(status));
    }
  }

  /** Ends its watches, which may not end while they say that a block holds it (R2). */
  void dismissWatchers() {
    if (told instanceof TransactionStatus.InBlock(Hash block)) {
      tell(new TransactionStatus.Retracted(block));
    }
    tell(new TransactionStatus.Dropped());
  }

  SavedTransaction saved() {
    return new SavedTransaction(transaction, claim, lastBlock, bid);
  }
}
