package kestrel.engine.consensus;

import static java.util.Objects.requireNonNull;
import static kestrel.protocol.vote.VoteKind.PASSED_PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PASSED_PREVOTE;
import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;

/** S8.1, and how passes are counted (F2). */
class PassesTest {
  @Test
  void aResumedKeyPassesTwoRoundsAndThenVotes() {
    Story story = new Story(4, 0);
    Header fresh = resume(story);

    passRound(story, story.genesis);
    passRound(story, story.genesis);
    story.at(story.now + 2 * Story.T);

    assertThat(story.own(PASSED_PREVOTE)).containsExactly(story.genesis.id(), story.genesis.id());
    assertThat(story.own(PASSED_PRECOMMIT)).isEqualTo(story.own(PASSED_PREVOTE));
    assertThat(story.own(PREVOTE)).containsExactly(fresh.id());
    assertThat(story.cast.getLast().ballot().position().round()).isEqualTo(3);
  }

  @Test
  void aPassNamesTheLastRoundsEstimateAndNotThisRoundsGhost() {
    Story story = new Story(4, 0);
    Header fresh = resume(story);

    story.prevote(fresh, 1, 2, 3);
    story.precommit(fresh, 1, 2);

    assertThat(story.own(PASSED_PRECOMMIT)).startsWith(story.genesis.id());
    assertThat(story.own(PASSED_PREVOTE)).containsExactly(story.genesis.id(), fresh.id());
  }

  @Test
  void passesEndARoundButFinalizeNothing() {
    Story story = new Story(4);
    Header block = story.nextBlock();

    story.prevote(block, 0, 1, 2);
    story.precommit(block, 0, 1);
    story.send(story.votes(PASSED_PRECOMMIT, 1, block, 2, 3));

    assertThat(story.node.position().round()).isEqualTo(2);
    assertThat(story.finalized()).isEqualTo(story.genesis);
  }

  @Test
  void aVoteAndAPassForAnotherBlockMakeAnEquivocatorButNoOffence() {
    Story story = new Story(4);
    Header block = story.nextBlock();
    story.prevote(block, 0, 1);
    story.prevote(story.genesis, 2);
    assertThat(requireNonNull(story.parts.votes().view(1).ghost()).isFinalized()).isTrue();

    story.send(story.votes(PASSED_PREVOTE, 1, story.nextBlock(), 2));
    story.send(story.votes(PASSED_PREVOTE, 1, story.genesis, 2));

    assertThat(requireNonNull(story.parts.votes().view(1).ghost()).header).isEqualTo(block);
    assertThat(story.effects(Effect.Equivocated.class)).isEmpty();
  }

  @Test
  void aKeyThatIsAheadOfItsNodeVouchesForNobody() {
    Story story = new Story(4, 0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.nextBlock();

    story.restartFromGenesis(null);

    assertThat(story.beats.getLast().beat().standing()).isEqualTo(Beat.Standing.UNTRUSTED);
  }

  @Test
  void aResumedKeyPassesAgainInASetThatAnEarlierRunMayHaveEntered() {
    Story story = new Story(4, 0);
    Header change = changeBlockOfAnEarlierRun(story);
    resume(story);

    story.precommit(change, 1, 2, 3);

    assertThat(story.finalized()).isEqualTo(change);
    assertThat(castInThisSet(story)).containsExactly(PASSED_PREVOTE);
  }

  @Test
  void itVotesThereIfARoundHasShownThatTheSetHadNotEnded() {
    Story story = new Story(4, 0);
    Header change = changeBlockOfAnEarlierRun(story);
    resume(story);
    passRound(story, story.genesis);

    story.send(story.votes(PRECOMMIT, 3, change, 1, 2, 3));

    assertThat(story.finalized()).isEqualTo(change);
    assertThat(castInThisSet(story)).containsExactly(PREVOTE);
  }

  @Test
  void aRoundWhoseEstimateIsTheChangeBlockDoesNotShowThat() {
    Story story = new Story(4, 0);
    Header change = changeBlockOfAnEarlierRun(story);
    resume(story);
    story.prevote(change, 1, 2, 3);
    story.precommit(change, 1, 2);
    assertThat(story.node.position().round()).isEqualTo(2);

    story.precommit(change, 1, 2, 3);

    assertThat(story.finalized()).isEqualTo(change);
    assertThat(castInThisSet(story)).containsExactly(PASSED_PREVOTE);
  }

  /** Once it has had the time to listen again (S6.2). */
  private static List<VoteKind> castInThisSet(Story story) {
    story.nextBlock();
    story.at(story.now + 2 * Story.T);
    return story.cast.stream()
        .map(Vote::ballot)
        .filter(ballot -> ballot.position().setId() == story.node.position().setId())
        .map(Ballot::kind)
        .toList();
  }

  /** It is not fresh after the next restart, and the key does not hear of it before. */
  private static Header changeBlockOfAnEarlierRun(Story story) {
    Header change = story.block(story.genesis, story.slotWhere(1, 0, 0), 0, story.set);
    story.now = Story.PARAMS.slotStartMillis(change.slot());
    story.restart();
    return story.valid(change);
  }

  /** Restarts in a stall, resumes, and listens. Gives the fresh head. */
  private static Header resume(Story story) {
    Header old = story.node.head();
    story.slowDown(Effect.Build.class::isInstance);
    story.restart();
    if (old.number() > 0) {
      story.valid(old);
    }
    story.nextBlock();
    Header fresh = story.nextBlock();
    story.beat(1, 2, 3);
    story.at(story.now + 2 * Story.T);
    assertThat(story.isVoting()).isTrue();
    return fresh;
  }

  private static void passRound(Story story, Header estimate) {
    long round = story.node.position().round();
    story.send(story.votes(PASSED_PREVOTE, round, estimate, 1, 2));
    story.send(story.votes(PASSED_PRECOMMIT, round, estimate, 1, 2));
  }
}
