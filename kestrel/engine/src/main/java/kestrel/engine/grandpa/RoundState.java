package kestrel.engine.grandpa;

import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.ValidatorSet;
import org.jspecify.annotations.Nullable;

/**
 * F4: what one round's held votes say, given the tree.
 *
 * @param splitIsEvident whether more than f members' prevotes oppose each votable child of the
 *     ghost
 */
public record RoundState(
    @Nullable LiveBlock ghost,
    LiveBlock estimate,
    @Nullable Decision decision,
    boolean prevotesSettled,
    boolean splitIsEvident,
    boolean completable) {

  static RoundState withoutGhost(LiveBlock finalized, @Nullable Decision decision) {
    return new RoundState(null, finalized, decision, false, false, false);
  }

  static RoundState of(
      VoteGraph prevotes,
      VoteGraph precommits,
      @Nullable Decision decision,
      LiveBlock finalized,
      ValidatorSet set) {
    LiveBlock ghost = prevotes.bestSupported();
    if (ghost == null) {
      return withoutGhost(finalized, decision);
    }
    boolean prevotesSettled = areSettled(prevotes, ghost);
    // Settled precommits alone would not last: F may move to a rival of the ghost, whose child a
    // faulty member has precommitted. The prevotes for the old ghost still oppose that child.
    boolean completable =
        precommits.hasSeenQuorum() && (prevotesSettled || areSettled(precommits, ghost));
    return new RoundState(
        ghost,
        precommits.highestPossibleBelow(ghost),
        decision,
        prevotesSettled,
        ghost.votableChildren().stream().allMatch(c -> prevotes.opposing(c) > set.tolerated()),
        completable);
  }

  /** G3.2: a node with fewer precommits has a higher estimate, but none above the ghost. */
  public boolean mayHaveEstimated(LiveBlock block) {
    return block == estimate
        || (ghost != null && ghost.isAtOrAbove(block) && block.isAtOrAbove(estimate));
  }

  private static boolean areSettled(VoteGraph votes, LiveBlock ghost) {
    return votes.hasSeenQuorum() && ghost.votableChildren().stream().noneMatch(votes::isPossible);
  }
}
