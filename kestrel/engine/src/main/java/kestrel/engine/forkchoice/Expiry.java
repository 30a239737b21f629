package kestrel.engine.forkchoice;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.crypto.Hash;
import kestrel.protocol.block.Header;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.OperatorCheckpoint;
import org.jspecify.annotations.Nullable;

/**
 * F12 and F13: whether the current set's signatures are still worth anything. Once its stake may be
 * free it can sign any history, and only the hash of an operator's checkpoint shows the true one.
 */
public final class Expiry {
  /** One block in so many is remembered on the way down, so years of them fit in memory. */
  private static final int LANDMARK_SPAN = 128;

  /** Where a node stands. */
  public enum Standing {
    /** F has not expired. */
    TRUSTED,
    /** There is no checkpoint, or its time is up. */
    NEEDS_CHECKPOINT,
    /** The headers below the checkpoint have not all come yet. */
    SEEKING_CHECKPOINT,
    /** They have come, and do not lead to F. */
    WRONG_CHECKPOINT,
    /** They lead to F, and the blocks among them may be finalized. */
    ON_THE_WAY
  }

  private final BlockTree tree;
  private final SlotClock clock;

  /** Ancestors of the checkpoint's block, by number. */
  private final NavigableMap<Long, Hash> landmarks = new TreeMap<>();

  private @Nullable StakeRules rules;
  private @Nullable OperatorCheckpoint checkpoint;
  private boolean isCovered;

  /** The lowest header that has come on the way down. */
  private @Nullable Header lowest;

  private Standing search = Standing.SEEKING_CHECKPOINT;

  public Expiry(BlockTree tree, SlotClock clock) {
    this.tree = tree;
    this.clock = clock;
  }

  /** What F's own state holds (X12), or null if it has no lock. */
  public void setRules(@Nullable StakeRules rules) {
    this.rules = rules;
  }

  /**
   * @param isFinal whether its block is known to be F or an ancestor of F
   */
  public void setCheckpoint(OperatorCheckpoint checkpoint, boolean isFinal) {
    this.checkpoint = checkpoint;
    this.isCovered = isFinal;
  }

  public Standing standing() {
    if (rules == null || clock.latestSlot() < rules.lockEnd(tree.finalized().header.slot())) {
      return Standing.TRUSTED;
    }
    if (checkpoint == null || clock.latestSlot() >= checkpoint.endSlot()) {
      return Standing.NEEDS_CHECKPOINT;
    }
    return isCovered ? Standing.TRUSTED : search;
  }

  public boolean hasExpired() {
    return standing() != Standing.TRUSTED;
  }

  /** Whether the current set's word on this live block counts. */
  public boolean allows(LiveBlock block) {
    return switch (standing()) {
      case TRUSTED -> true;
      case NEEDS_CHECKPOINT -> false;
      default -> isOnTheWay(block);
    };
  }

  /** The block that is to come next on the way down, if any is being sought. */
  public @Nullable Hash sought() {
    if (checkpoint == null || standing() != Standing.SEEKING_CHECKPOINT) {
      return null;
    }
    return lowest == null ? checkpoint.block() : lowest.parentHash();
  }

  /** Ignores any header but the {@link #sought} one. */
  public void found(Header header) {
    if (!header.hash().equals(sought())) {
      return;
    }
    if (lowest == null || header.announcement() != null || header.number() % LANDMARK_SPAN == 0) {
      landmarks.put(header.number(), header.hash());
    }
    lowest = header;
    Header finalized = tree.finalized().header;
    if (header.number() <= finalized.number() + 1) {
      boolean leadsHere = header.parentHash().equals(finalized.hash());
      search = leadsHere ? Standing.ON_THE_WAY : Standing.WRONG_CHECKPOINT;
    }
  }

  /** Call before F moves to this block. */
  public void noteFinalizing(LiveBlock block) {
    isCovered |= checkpointBlock() instanceof LiveBlock trusted && block.isAtOrAbove(trusted);
    landmarks.headMap(block.number(), true).clear();
  }

  private boolean isOnTheWay(LiveBlock block) {
    Map.Entry<Long, Hash> next = landmarks.ceilingEntry(block.number());
    LiveBlock above = next == null ? checkpointBlock() : tree.find(next.getValue());
    return above != null && above.isAtOrAbove(block);
  }

  private @Nullable LiveBlock checkpointBlock() {
    return checkpoint == null ? null : tree.find(checkpoint.block());
  }
}
