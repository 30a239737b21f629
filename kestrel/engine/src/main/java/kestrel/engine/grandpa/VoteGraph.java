package kestrel.engine.grandpa;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ValidatorSet;
import org.jspecify.annotations.Nullable;

/**
 * F3: tallies of one stage read against the tree. Members are bits, and the work grows with the
 * number of different targets, which is nearly always one or two, not with the number of votes.
 */
final class VoteGraph {
  private final BlockTree tree;
  private final ValidatorSet set;
  private final Map<LiveBlock, BitSet> standing = new LinkedHashMap<>();
  private final BitSet equivocators;
  private final BitSet seen;

  VoteGraph(List<Tally> tallies, HeaderAdmission placement, BlockTree tree, ValidatorSet set) {
    this.tree = tree;
    this.set = set;
    Map<BlockId, BitSet> naming = new LinkedHashMap<>();
    for (Tally tally : tallies) {
      for (TargetVotes votes : tally.targets()) {
        naming.computeIfAbsent(votes.ballot().target(), _ -> new BitSet()).or(votes.members());
      }
    }
    this.equivocators = inSeveral(naming.values());
    this.seen = (BitSet) equivocators.clone();
    naming.forEach((target, members) -> {
      if (placement.standIn(target) instanceof LiveBlock block) {
        seen.or(members);
        standing.computeIfAbsent(block, _ -> new BitSet()).or(members);
      }
    });
  }

  private static BitSet inSeveral(Collection<BitSet> groups) {
    BitSet once = new BitSet();
    BitSet twice = new BitSet();
    for (BitSet group : groups) {
      BitSet again = (BitSet) group.clone();
      again.and(once);
      twice.or(again);
      once.or(group);
    }
    return twice;
  }

  boolean hasSeenQuorum() {
    return seen.cardinality() >= set.threshold();
  }

  int opposing(LiveBlock block) {
    BitSet opposers = (BitSet) seen.clone();
    standing.forEach((other, members) -> {
      if (other.isAtOrAbove(block)) {
        opposers.andNot(members);
      }
    });
    opposers.or(equivocators);
    return opposers.cardinality();
  }

  boolean isPossible(LiveBlock block) {
    return opposing(block) < set.threshold();
  }

  /** F4's ghost: the best votable block that t members support. */
  @Nullable LiveBlock bestSupported() {
    if (equivocators.cardinality() >= set.threshold()) {
      return tree.bestVotable();
    }
    if (!hasSeenQuorum()) {
      return null;
    }
    long top = standing.keySet().stream().mapToLong(LiveBlock::number).max().orElse(0);
    return bestAt(highest(top, at -> bestAt(at) != null));
  }

  /** For Mark: the best block above F that t members' votes on one chain back. */
  @Nullable Decision bestDecided() {
    if (!hasSeenQuorum()) {
      return null;
    }
    return standing.keySet().stream()
        .map(this::decidedBelow)
        .filter(Objects::nonNull)
        .min(Comparator.comparing(Decision::block, LiveBlock.BEST_FIRST))
        .orElse(null);
  }

  /** F4's estimate: the highest block from F to the ghost that is possible, or F. */
  LiveBlock highestPossibleBelow(LiveBlock ghost) {
    return ghost.ancestorAt(highest(ghost.number(), at -> isPossible(ghost.ancestorAt(at))));
  }

  private @Nullable Decision decidedBelow(LiveBlock top) {
    BitSet backers = new BitSet();
    for (LiveBlock block = top; !block.isFinalized(); block = block.parent()) {
      if (standing.get(block) instanceof BitSet members) {
        backers.or(members);
      }
      if (backers.cardinality() >= set.threshold()) {
        return new Decision(block, top);
      }
    }
    return null;
  }

  private @Nullable LiveBlock bestAt(long number) {
    Map<LiveBlock, BitSet> backers = new LinkedHashMap<>();
    standing.forEach((block, members) -> {
      if (block.number() >= number) {
        backers
            .computeIfAbsent(block.ancestorAt(number), _ -> (BitSet) equivocators.clone())
            .or(members);
      }
    });
    return backers.entrySet().stream()
        .filter(entry -> entry.getValue().cardinality() >= set.threshold())
        .map(Map.Entry::getKey)
        .min(LiveBlock.BEST_FIRST)
        .orElse(null);
  }

  /** Bisects: what backs a block backs its parent, so a quorum that fails fails higher up too. */
  private long highest(long top, LongPredicate holds) {
    long low = tree.finalized().number();
    long high = top;
    while (low < high) {
      long middle = (low + high + 1) / 2;
      if (holds.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
