package kestrel.engine.forkchoice;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import kestrel.engine.api.BlockStatus;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import org.jspecify.annotations.Nullable;

/** F, or a live block (B4). There is one object for each, so they compare by identity. */
public final class LiveBlock {
  /** B6. */
  public static final Comparator<LiveBlock> BEST_FIRST =
      Comparator.<LiveBlock>comparingLong(block -> -block.number())
          .thenComparingLong(block -> block.header.slot())
          .thenComparingInt(block -> block.header.rank())
          .thenComparing(block -> block.header.hash());

  public final Header header;

  /** B2: the set that the authors of its children come from. */
  public final ValidatorSet nextAuthors;

  public final List<LiveBlock> children = new ArrayList<>(1);
  public BlockStatus status = BlockStatus.HEADER;

  /** S2: the latest generation (see {@link Freshness}) of which it or an ancestor has an echo. */
  public int freshness;

  /** S13.4: the number of the highest block of its chain that the process found on its disks. */
  public long oldHeight;

  /** The rejected block on its chain, which may be itself. */
  public @Nullable LiveBlock rejected;

  /** Its author already had a live block for its slot. */
  boolean isRival;

  /** A second block of its author and slot has been reported. */
  boolean isReported;

  /** It came in beyond its author's allowance for its slot, and has not had its turn. */
  boolean isSurplus;

  /** When, on the timer, it became whole. */
  long wholeMillis;

  /** G4: it, or an ancestor above F, is banned. */
  boolean isBanned;

  /** F is its own parent. */
  private LiveBlock parent = this;

  /** An ancestor at a skew-binary distance, by which any other is O(log n) steps away. */
  private LiveBlock skip = this;

  private LiveBlock highestVotable = this;

  /** The nearest change block below it, or else F: the one that says who may author it. */
  private LiveBlock authorsFrom = this;

  /** The lowest change block above F in its chain, which may be itself. */
  private @Nullable LiveBlock firstChange;

  private int blocksAboveFinalized;
  private long bytesAboveFinalized;

  LiveBlock(Header header, ValidatorSet authors) {
    ValidatorSet announced = header.announcement();
    this.header = header;
    this.nextAuthors = announced == null ? authors : announced;
  }

  /** Sets all that depends on where F is. The parent must have been linked first. */
  void linkTo(LiveBlock newParent) {
    LiveBlock far = newParent.skip;
    parent = newParent;
    skip = parent.number() - far.number() == far.number() - far.skip.number() ? far.skip : parent;
    blocksAboveFinalized = parent.blocksAboveFinalized + 1;
    bytesAboveFinalized = parent.bytesAboveFinalized + header.size();
    authorsFrom =
        parent.isFinalized() || parent.header.announcement() != null ? parent : parent.authorsFrom;
    firstChange = isInCurrentSet() && header.announcement() != null ? this : parent.firstChange;
    boolean isWithinReach = Ballot.isWithinReach(blocksAboveFinalized, bytesAboveFinalized);
    highestVotable = isInCurrentSet() && isWithinReach ? this : parent.highestVotable;
  }

  void becomeFinalized() {
    parent = this;
    skip = this;
    highestVotable = this;
    blocksAboveFinalized = 0;
    bytesAboveFinalized = 0;
    authorsFrom = this;
    firstChange = null;
  }

  /** S2: whether it was made after this process started. */
  public boolean isFresh() {
    return freshness >= Freshness.OF_PROCESS;
  }

  public long number() {
    return header.number();
  }

  public LiveBlock parent() {
    return parent;
  }

  public boolean isFinalized() {
    return parent == this;
  }

  public boolean isValid() {
    return status == BlockStatus.VALID;
  }

  /** Whether its header says that it has transactions. */
  boolean isFilled() {
    return !header.hasEmptyBody();
  }

  boolean isExecutedAndFilled() {
    return (isValid() || status == BlockStatus.REJECTED) && isFilled();
  }

  /** Whether this node may vote for it and build on it (G4). Others may finalize it regardless. */
  public boolean isEligible() {
    return isValid() && !isBanned;
  }

  /** B5. */
  public boolean isReady() {
    LiveBlock block = this;
    while (block.status == BlockStatus.WHOLE) {
      block = block.parent;
    }
    return block.isValid() && !isBanned;
  }

  /** F8: whether it is the current set's to finalize, with no change block between it and F. */
  public boolean isInCurrentSet() {
    return authorsFrom.isFinalized();
  }

  /** The block of its chain that would end the current set. */
  public @Nullable LiveBlock firstChange() {
    return firstChange;
  }

  public boolean areChildrenInCurrentSet() {
    return isFinalized() || (isInCurrentSet() && header.announcement() == null);
  }

  /** A block that has not been executed may announce keys that anyone has made up. */
  public boolean hasProvenAuthor() {
    return authorsFrom.isValid();
  }

  boolean hasProvenNextAuthors() {
    return header.announcement() == null ? hasProvenAuthor() : isValid();
  }

  /** F3: votes stop at the first change block above F, and at the end of their reach. */
  public LiveBlock highestVotable() {
    return highestVotable;
  }

  public boolean isVotable() {
    return highestVotable == this;
  }

  public List<LiveBlock> votableChildren() {
    return children.stream().filter(LiveBlock::isVotable).toList();
  }

  /** The highest block on its chain whose number is at most this, or F if there is none. */
  public LiveBlock ancestorAt(long number) {
    LiveBlock block = this;
    while (block.number() > number && !block.isFinalized()) {
      block = block.skip.number() >= number ? block.skip : block.parent;
    }
    return block;
  }

  /** The spec's "this ≥ other". */
  public boolean isAtOrAbove(LiveBlock other) {
    return ancestorAt(other.number()) == other;
  }

  public boolean isBetterThan(LiveBlock other) {
    return BEST_FIRST.compare(this, other) < 0;
  }

  /**
   * Looks among this block and its descendants, as far as they are of this slot or earlier ones.
   */
  int countAbove(long lastSlot, Predicate<LiveBlock> which, int enough) {
    int count = 0;
    Deque<LiveBlock> unseen = new ArrayDeque<>(1);
    for (LiveBlock block = this; block != null && count < enough; block = unseen.poll()) {
      if (block.header.slot() <= lastSlot) {
        count += which.test(block) ? 1 : 0;
        unseen.addAll(block.children);
      }
    }
    return count;
  }

  /**
   * The one with most first blocks of proven authors above it, and then the best. A block of an
   * honest chain gains one in most slots, and so soon has its turn.
   */
  static LiveBlock mostBuiltOn(Collection<LiveBlock> blocks, long lastSlot) {
    Map<LiveBlock, Integer> counts = new HashMap<>();
    Comparator<LiveBlock> byCount =
        Comparator.comparing(block ->
            counts.computeIfAbsent(
                block,
                _ ->
                    block.countAbove(
                        lastSlot,
                        each -> !each.isRival && each.hasProvenAuthor(),
                        Integer.MAX_VALUE)));
    return Collections.min(blocks, byCount.reversed().thenComparing(BEST_FIRST));
  }

  /** The headers from F's child up to this block. */
  public List<Header> chain() {
    List<Header> chain = new ArrayList<>();
    for (LiveBlock block = this; !block.isFinalized(); block = block.parent) {
      chain.add(block.header);
    }
    return List.copyOf(chain.reversed());
  }
}
