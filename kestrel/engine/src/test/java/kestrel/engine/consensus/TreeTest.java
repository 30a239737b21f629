package kestrel.engine.consensus;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B4 to B6 and G4: what is executed and in which order, and what is left once F has moved. */
class TreeTest {
  private final Story story = new Story(4);
  private final Header first = story.block(story.genesis, 1);
  private final Header second = story.block(first, 2);
  private final Header rival = story.block(story.genesis, 3);

  @BeforeEach
  void openTheirSlots() {
    story.atSlot(9);
  }

  @Test
  void aBlockIsExecutedOnceWhenItIsWholeAndItsParentValidAndNoOtherVerdictCounts() {
    Header third = story.block(second, 3);
    story.whole(first);
    story.whole(second);
    story.headerOnly(third);
    story.node.executed(second.hash(), false);
    story.node.executed(new Hash(1, 2, 3, 4), false);
    assertThat(executed()).containsExactly(first);

    story.valid(first);
    story.valid(second);
    story.node.executed(third.hash(), true);
    story.rejected(first);

    assertThat(executed()).containsExactly(first, second);
    assertThat(story.node.head()).isEqualTo(second);
    assertThat(story.node.statusOf(third.hash())).isEqualTo(BlockStatus.HEADER);
  }

  @Test
  void aBodyThatComesBeforeItsParentsHeaderIsNotForgotten() {
    story.whole(second);
    story.valid(first);

    assertThat(executed()).containsExactly(first, second);
  }

  @Test
  void nothingOfALosingForkOutlastsFinality() {
    story.valid(first);
    Header longer = story.valid(story.block(story.valid(rival), 4, 0, story.strangers()));
    Header bodiless = story.headerOnly(story.block(story.genesis, 5));
    assertThat(story.node.announcedSets()).hasSize(1);
    assertThat(story.node.wantsBody(bodiless.hash())).isTrue();

    story.finalizeBy(first, 0, 1, 2);

    assertThat(story.node.head()).isEqualTo(first);
    assertThat(story.node.announcedSets()).isEmpty();
    assertThat(story.node.missingBodies(Long.MAX_VALUE)).isEmpty();
    assertThat(story.node.liveAndDeadHeaders()).containsExactly(longer);
    assertThat(story.node.headChainAt(2)).isNull();
    assertThat(story.node.authorsAfter(first.hash())).isEqualTo(story.set);
    assertThat(story.node.authorsAfter(longer.hash())).isNull();

    story.valid(story.block(first, rival.slot()));
    assertThat(story.effects(Effect.Equivocated.class)).isEmpty();
    assertThat(story.parts.tree().inSlot(rival.slot())).hasSize(1);
  }

  @Test
  void whileFIsBeingWrittenOnlyItsDescendantsAreExecuted() {
    story.slowDown(Effect.Finalize.class::isInstance);
    story.finalizeBy(story.valid(first), 0, 1, 2);

    story.whole(rival);
    story.whole(second);

    assertThat(executed()).containsExactly(first, second);
  }

  @Test
  void whatWaitedToBeExecutedOnALosingForkIsDroppedWhenFMoves() {
    story.slowDown(Effect.Finalize.class::isInstance);
    story.finalizeBy(story.valid(first), 0, 1, 2);
    for (Header header : List.of(story.headerOnly(rival), story.headerOnly(second))) {
      story.node.body(header.hash());
    }

    story.finishOne();

    assertThat(executed()).containsExactly(first, second);
  }

  @Test
  void aRejectionAboveFStillStopsTheNodeOnceFHasMoved() {
    story.valid(first);
    story.rejected(second);
    story.finalizeBy(first, 0, 1, 2);

    story.precommit(second, 0, 1, 2);

    assertThat(story.node.isDiverged()).isTrue();
  }

  @Test
  void aNodeThatHasDivergedTakesNothingInAndWaitsForNothing() {
    Header early = story.valid(story.block(story.genesis, 20));
    story.whole(rival);
    story.precommit(story.rejected(first), 0, 1, 2);

    story.headerOnly(second);
    story.valid(rival);
    story.prevote(rival, 3);
    assertThat(story.node.wakeMillis()).isEqualTo(Long.MAX_VALUE);
    story.atSlot(early.slot() + 1);

    assertThat(story.node.head()).isEqualTo(story.genesis);
    assertThat(story.node.statusOf(second.hash())).isEqualTo(BlockStatus.UNKNOWN);
    assertThat(story.node.statusOf(rival.hash())).isEqualTo(BlockStatus.WHOLE);
    assertThat(story.node.heldVotes(1)).hasSize(1);
  }

  @Test
  void aDivergenceOfAnEarlierRunStands() {
    story.node.stayDiverged();

    story.finalizeBy(story.valid(first), 0, 1, 2);

    assertThat(story.finalized()).isEqualTo(story.genesis);
  }

  @Test
  void aBodyIsWantedOnlyOfALiveHeaderThatIsAtMostOneSlotEarly() {
    List<Header> headers =
        List.of(
            story.whole(first),
            story.headerOnly(story.block(first, 10)),
            story.headerOnly(story.block(first, 11)),
            rival);

    assertThat(headers)
        .map(header -> story.node.wantsBody(header.hash()))
        .containsExactly(false, true, false, false);
  }

  @Test
  void aBannedBlockAndItsDescendantsAreNotTheHeadUntilTheBanIsLiftedOrFinalityPassesIt() {
    BlockTree tree = story.parts.tree();
    story.valid(rival);
    story.valid(first);
    assertThat(tree.ban(Set.of(first.hash()))).isTrue();
    assertThat(tree.ban(Set.of(first.hash()))).isFalse();
    LiveBlock child = requireNonNull(tree.find(story.valid(second).hash()));
    assertThat(story.node.head()).isEqualTo(rival);
    assertThat(List.of(child.isEligible(), child.isReady())).containsOnly(false);

    tree.ban(Set.of());
    assertThat(story.node.head()).isEqualTo(second);

    tree.ban(Set.of(first.hash()));
    story.finalizeBy(first, 0, 1, 2);
    assertThat(story.node.head()).isEqualTo(second);
  }

  @Test
  void anEarlyTipDoesNotMakeItsShortChainTheHead() {
    story.valid(story.block(story.valid(story.block(story.valid(rival), 50)), 51));
    story.valid(first);
    story.valid(second);
    story.valid(story.block(second, 40));

    assertThat(story.node.head()).isEqualTo(second);
  }

  @Test
  void withAQuorumOfEquivocatorsTheGhostIsTheBestVotableBlock() {
    story.valid(first);
    Header change = story.valid(story.block(first, 2, 0, story.set));
    story.valid(story.block(change, 3));
    story.valid(rival);

    story.prevote(story.genesis, 0, 1, 2);
    story.prevote(rival, 0, 1, 2);

    assertThat(story.parts.votes().view(1).ghost())
        .extracting(block -> block.header)
        .isEqualTo(change);
  }

  @Test
  void noChildOfAChangeBlockIsVotable() {
    Header change = story.headerOnly(story.block(story.genesis, 1, 0, story.set));
    story.headerOnly(story.block(change, 2));

    assertThat(requireNonNull(story.parts.tree().find(change.hash())).votableChildren()).isEmpty();
  }

  @Test
  void aNewChallengeMakesEveryBlockSoFarStale() {
    story.restart();
    Header fresh = story.valid(story.block(story.genesis, 1));
    Header late = story.block(story.genesis, 2);
    assertThat(story.isFresh(fresh)).isTrue();

    story.parts.progress().renewChallenge(new Challenge(7, 7));
    story.valid(late);

    assertThat(List.of(fresh, late)).noneMatch(header -> story.isFresh(header));
  }

  private List<Header> executed() {
    return story.effects(Effect.Execute.class).stream().map(Effect.Execute::header).toList();
  }
}
