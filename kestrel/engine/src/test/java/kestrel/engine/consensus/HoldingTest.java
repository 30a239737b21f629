package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static kestrel.protocol.vote.VoteKind.PROPOSAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.News;
import kestrel.engine.grandpa.TargetVotes;
import kestrel.engine.validator.KeyHolder;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** F2, F10 and S7: which votes, heartbeats and headers are held, and for how long. */
class HoldingTest {
  private final Story story = new Story(new EngineLimits(4000, 1, 2), 4);
  private final Header first = story.block(story.genesis, 1);
  private final Header surplus = story.block(story.genesis, 1);

  @BeforeEach
  void openTheirSlot() {
    story.atSlot(1);
  }

  @Test
  void aRoundHasOneProposalAndAMemberTwoVotesOfAKindAndEachDropHasItsReason() {
    story.send(story.votes(PROPOSAL, 1, first, 1, 2));
    story.send(story.votes(PROPOSAL, 1, surplus, 1));
    for (Header target : List.of(first, first, surplus, story.genesis)) {
      story.prevote(target, 3);
    }

    assertThat(story.node.heldVotes(1)).map(TargetVotes::size).containsExactly(1, 1, 1);
    assertThat(story.drops)
        .containsExactly(
            Drop.VOTE_NOT_PRIMARY, Drop.VOTE_SURPLUS, Drop.VOTE_SURPLUS, Drop.VOTE_SURPLUS);
    assertThat(story.effects(Effect.Equivocated.class))
        .map(found -> found.evidence().offender())
        .containsExactly(story.set.member(3));
  }

  @Test
  void onlyRoundsBeyondTheNextCountAgainstTheLimitAndAVoteForAHeldOneDropsNone() {
    LongStream.rangeClosed(1, 4)
        .forEach(round -> story.send(story.votes(PREVOTE, round, first, 0)));
    story.send(story.votes(PREVOTE, 4, first, 1));
    assertThat(story.parts.votes().rounds()).containsExactly(1L, 2L, 3L, 4L);

    story.node.dropRoundsUnless(_ -> false);
    assertThat(story.parts.votes().rounds()).containsExactly(1L, 2L);
    assertThat(story.drops).contains(Drop.ROUND_NO_ROOM);
  }

  @Test
  void savedRoundsAreKeptThoughTheNodeComesBackFarBelowThem() {
    List<Vote> saved =
        LongStream.rangeClosed(8, 10)
            .mapToObj(round -> story.votes(PREVOTE, round, first, 0).getFirst())
            .toList();
    story.restartFromGenesis(
        new SavedRounds(
            5, new Position(story.node.position().setId(), 9), saved, FinalityProof.GENESIS));
    assertThat(story.node.missingHeaders()).containsExactly(first.id());
    LongStream.of(7, 11).forEach(round -> story.send(story.votes(PREVOTE, round, first, 1)));

    story.node.dropRoundsUnless(_ -> false);

    assertThat(story.parts.votes().rounds()).containsExactly(8L, 9L, 10L);
  }

  @Test
  void roundsThatWereSavedInAnotherSetCountForNothing() {
    Position later = new Position(story.node.position().setId() + 1, 9);
    story.restartFromGenesis(
        new SavedRounds(0, later, story.votes(PREVOTE, 9, first, 0), FinalityProof.GENESIS));

    assertThat(story.node.position().round()).isOne();
    assertThat(story.parts.votes().rounds()).isEmpty();
  }

  @Test
  void aLoneVoteOfTheNextRoundNamesABlockButNotOneOfALaterRoundOrBelowF() {
    story.finalizeBy(story.valid(first), 0, 1, 2);
    Header second = story.block(first, 2);

    story.send(story.votes(PREVOTE, 2, surplus, 3));
    story.send(story.votes(PREVOTE, 3, second, 3));
    story.send(story.votes(PREVOTE, 4, story.block(first, 3), 3));

    assertThat(story.node.position().round()).isEqualTo(2);
    assertThat(story.node.missingHeaders()).containsExactly(second.id());
  }

  enum End {
    ROUND_DROPPED,
    ROUND_LEFT,
    SET_ENDED
  }

  @ParameterizedTest
  @EnumSource
  void aBlockIsExemptFromTheLimitsOnlyWhileAHeldVoteNamesIt(End end) {
    Header base =
        story.valid(story.block(story.genesis, 1, 0, end == End.SET_ENDED ? story.set : null));
    story.valid(story.block(base, 2));
    Header named = story.block(base, 2);
    switch (end) {
      case ROUND_DROPPED -> {
        story.send(story.votes(PREVOTE, 9, named, 2, 3));
        story.node.dropRoundsUnless(_ -> false);
      }
      case ROUND_LEFT -> {
        story.prevote(named, 3);
        story.finalizeBy(base, 0, 1, 2);
        story.finalizeBy(base, 0, 1, 2);
      }
      case SET_ENDED -> {
        story.prevote(named, 3);
        story.finalizeBy(base, 0, 1, 2);
      }
    }

    assertThat(story.node.statusOf(story.headerOnly(named).hash())).isEqualTo(BlockStatus.WAITING);
  }

  @Test
  void aHeaderFromTheDiskIsExemptFromTheLimitsAndNeverFresh() {
    story.restart();
    story.valid(first);
    Header saved = story.block(story.genesis, 1);

    story.node.reload(saved);
    story.settle();

    assertThat(story.node.statusOf(saved.hash())).isEqualTo(BlockStatus.HEADER);
    assertThat(story.isFresh(saved)).isFalse();
  }

  @Test
  void votesForOtherBlocksDoNotBackAnEarlyOne() {
    Header early = story.headerOnly(story.block(story.genesis, 50));

    story.prevote(early, 0);
    story.prevote(story.valid(first), 1);
    story.prevote(surplus, 2);

    assertThat(story.node.wantsBody(early.hash())).isFalse();
  }

  @Test
  void aMembersLatestHeartbeatsAreHeldAndPassedOnUntilTheSetEnds() {
    story.atSlot(5);
    story.restart(); // In a stall it would hold those of far slots too.
    story.node.takeNews();
    story.beatIn(5, 0);
    story.beatIn(4, 0, 1);
    story.beatIn(3, 2);
    story.beatIn(2, 3);

    assertThat(story.drops).containsExactly(Drop.HEARTBEAT_SURPLUS, Drop.HEARTBEAT_FAR_SLOT);
    assertThat(story.node.takeNews()).filteredOn(News.HeartbeatHeld.class::isInstance).hasSize(3);
    assertThat(story.parts.heartbeats().beating())
        .containsExactly(story.set.member(0), story.set.member(1));

    story.finalizeBy(story.valid(story.block(story.genesis, 5, 0, story.strangers())), 0, 1, 2);
    assertThat(story.node.heldHeartbeats()).isEmpty();
  }

  @Test
  void whatComesByWayOfASignerIsTakenInButOnlyVotesOfNearRoundsAreKeptAsOwn() {
    story.valid(first);
    KeyHolder.Arrivals arrivals = KeyHolder.Arrivals.collecting();
    Header whole = story.block(story.genesis, 1);
    arrivals.headers().add(surplus);
    arrivals.blocks().add(new Block(whole, Body.EMPTY));
    arrivals.votes().addAll(story.votes(PREVOTE, 1, first, 1));
    LongStream.of(2, 3)
        .forEach(round -> arrivals.cast().addAll(story.votes(PREVOTE, round, first, 0)));
    story.node.takeNews();

    story.node.arrived(arrivals);
    story.settle();

    assertThat(story.node.statusOf(surplus.hash())).isEqualTo(BlockStatus.HEADER);
    assertThat(story.node.statusOf(whole.hash())).isEqualTo(BlockStatus.WHOLE);
    assertThat(story.node.takeNews())
        .filteredOn(News.VoteHeld.class::isInstance)
        .containsExactly(
            new News.VoteHeld(arrivals.cast().getFirst(), true),
            new News.VoteHeld(arrivals.cast().getLast(), false),
            new News.VoteHeld(arrivals.votes().getFirst(), false));
  }
}
