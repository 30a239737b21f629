package kestrel.engine.grandpa;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/** The held votes of one round and kind: two at most from each member (F2), grouped by target. */
public final class Tally {
  private final Map<BlockId, TargetVotes> byTarget = new LinkedHashMap<>();
  private final List<Vote> inOrder = new ArrayList<>();
  private final BitSet voters = new BitSet();
  private final BitSet equivocators = new BitSet();

  boolean hasRoomFor(int member, BlockId target) {
    TargetVotes same = byTarget.get(target);
    return !equivocators.get(member) && (same == null || !same.has(member));
  }

  /** Holds a vote that there is room for, and returns the member's earlier one, if any. */
  @Nullable Vote add(int member, Vote vote) {
    Vote earlier = voters.get(member) ? firstVoteOf(member) : null;
    equivocators.set(member, earlier != null);
    voters.set(member);
    inOrder.add(vote);
    byTarget
        .computeIfAbsent(vote.ballot().target(), _ -> new TargetVotes(vote.ballot()))
        .add(member, vote);
    return earlier;
  }

  public Collection<TargetVotes> targets() {
    return byTarget.values();
  }

  /** In order of arrival. */
  public List<Vote> votes() {
    return inOrder;
  }

  public boolean hasVoted(int member) {
    return voters.get(member);
  }

  int voterCount() {
    return voters.cardinality();
  }

  /** The highest number that more than so many members name or pass, or 0. */
  long numberNamedByOver(int members) {
    BitSet named = new BitSet();
    List<TargetVotes> targets = new ArrayList<>(targets());
    targets.sort(Comparator.comparingLong(each -> -each.ballot().target().number()));
    for (TargetVotes target : targets) {
      named.or(target.members());
      if (named.cardinality() > members) {
        return target.ballot().target().number();
      }
    }
    return 0;
  }

  private Vote firstVoteOf(int member) {
    return targets().stream()
        .filter(target -> target.has(member))
        .findFirst()
        .orElseThrow()
        .vote(member);
  }
}
