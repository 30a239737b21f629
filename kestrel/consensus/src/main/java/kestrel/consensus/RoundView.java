package kestrel.consensus;

import kestrel.codec.ValidatorSet;
import org.jspecify.annotations.Nullable;

/**
 * F4: what one round's held votes say, given the tree.
 *
 * @param justified the best votable block that t members back with precommits
 * @param splitIsEvident whether more than f members' prevotes oppose each votable child of the
 *     ghost
 */
record RoundView(
    @Nullable LiveBlock ghost,
    LiveBlock estimate,
    @Nullable LiveBlock justified,
    boolean prevotesSettled,
    boolean splitIsEvident,
    boolean completable) {

  static RoundView withoutGhost(LiveBlock finalized, @Nullable LiveBlock justified) {
    return new RoundView(null, finalized, justified, false, false, false);
  }

  static RoundView of(Count prevotes, Count precommits, LiveBlock finalized, ValidatorSet set) {
    LiveBlock ghost = prevotes.bestSupported();
    if (ghost == null) {
      return withoutGhost(finalized, precommits.bestBacked());
    }
    return new RoundView(
        ghost,
        precommits.highestPossibleBelow(ghost),
        precommits.bestBacked(),
        areSettled(prevotes, ghost),
        ghost.votableChildren().stream().allMatch(c -> prevotes.opposing(c) > set.tolerated()),
        areSettled(precommits, ghost));
  }

  private static boolean areSettled(Count votes, LiveBlock ghost) {
    return votes.hasSeenQuorum() && ghost.votableChildren().stream().noneMatch(votes::isPossible);
  }
}
