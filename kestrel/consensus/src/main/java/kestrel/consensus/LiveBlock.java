package kestrel.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import kestrel.codec.Header;
import kestrel.codec.ValidatorSet;
import org.jspecify.annotations.Nullable;

/** F, or a live block (B4). There is one object for each, so they compare by identity. */
final class LiveBlock {
  /** B6. */
  static final Comparator<LiveBlock> BEST_FIRST =
      Comparator.<LiveBlock>comparingLong(block -> -block.number())
          .thenComparingLong(block -> block.header.slot())
          .thenComparingInt(block -> block.header.rank())
          .thenComparing(block -> block.header.hash());

  final Header header;

  /** B2: the set that the authors of its children come from. */
  final ValidatorSet nextAuthors;

  final List<LiveBlock> children = new ArrayList<>(1);
  BlockStatus status = BlockStatus.HEADER;

  /** S2: it, or an ancestor, echoes this process's challenge. */
  boolean isFresh;

  /** The rejected block on its chain, which may be itself. */
  @Nullable LiveBlock rejected;

  /** F is its own parent. */
  private LiveBlock parent = this;

  /** An ancestor at a skew-binary distance, by which any other is O(log n) steps away. */
  private LiveBlock skip = this;

  private LiveBlock highestVotable = this;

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
    highestVotable = parent.hasVotableChildren() ? this : parent.highestVotable;
  }

  void becomeFinalized() {
    parent = this;
    skip = this;
    highestVotable = this;
  }

  long number() {
    return header.number();
  }

  LiveBlock parent() {
    return parent;
  }

  boolean isFinalized() {
    return parent == this;
  }

  boolean isValid() {
    return status == BlockStatus.VALID;
  }

  /** B5. */
  boolean isReady() {
    LiveBlock block = this;
    while (block.status == BlockStatus.WHOLE) {
      block = block.parent;
    }
    return block.isValid();
  }

  /** F3: votes stop at the first change block above F. */
  LiveBlock highestVotable() {
    return highestVotable;
  }

  boolean isVotable() {
    return highestVotable == this;
  }

  List<LiveBlock> votableChildren() {
    return hasVotableChildren() ? children : List.of();
  }

  /** The highest block on its chain whose number is at most this, or F if there is none. */
  LiveBlock ancestorAt(long number) {
    LiveBlock block = this;
    while (block.number() > number && !block.isFinalized()) {
      block = block.skip.number() >= number ? block.skip : block.parent;
    }
    return block;
  }

  /** The spec's "this ≥ other". */
  boolean isAtOrAbove(LiveBlock other) {
    return ancestorAt(other.number()) == other;
  }

  boolean isBetterThan(LiveBlock other) {
    return BEST_FIRST.compare(this, other) < 0;
  }

  /** The headers from F's child up to this block. */
  List<Header> chain() {
    List<Header> chain = new ArrayList<>();
    for (LiveBlock block = this; !block.isFinalized(); block = block.parent) {
      chain.add(block.header);
    }
    return List.copyOf(chain.reversed());
  }

  private boolean hasVotableChildren() {
    return isFinalized() || (isVotable() && header.announcement() == null);
  }
}
