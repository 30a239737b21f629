package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.News;
import kestrel.engine.api.ShadowVote;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.Vote;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FinalityTest {
  @Test
  void aValidatorPrevotesOnImportAndPrecommitsOnAQuorum() {
    Story story = new Story(4, 0);
    Header block = story.nextBlock();
    assertThat(story.own(PREVOTE)).containsExactly(block.id());

    story.prevote(block, 1);
    assertThat(story.own(PRECOMMIT)).isEmpty();
    story.prevote(block, 2);
    assertThat(story.own(PRECOMMIT)).containsExactly(block.id());

    story.precommit(block, 1, 2);
    assertThat(story.finalized()).isEqualTo(block);
    assertThat(story.node.position().round()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 3", "4, 3", "5, 4", "6, 5", "600, 401"})
  void finalityTakesExactlyTheThreshold(int members, int threshold) {
    Story story = new Story(members);
    Header block = story.nextBlock();
    story.precommit(block, IntStream.range(1, threshold).toArray());
    assertThat(story.finalized()).isEqualTo(story.genesis);

    story.precommit(block, 0);
    assertThat(story.finalized()).isEqualTo(block);
  }

  @Test
  void precommitsOnOneChainFinalizeWhatTheyShareWithAValidJustification() {
    Story story = new Story(4);
    Header shared = story.nextBlock();
    story.atSlot(4);
    Header left = story.valid(story.block(shared, 2));
    Header right = story.valid(story.block(story.valid(story.block(shared, 3)), 4));
    story.precommit(shared, 0);
    story.precommit(left, 1);
    story.precommit(right, 2);
    assertThat(story.finalized()).as("by votes for two forks").isEqualTo(story.genesis);

    story.precommit(right, 3);
    assertThat(story.finalized()).isEqualTo(shared);
    Effect.Finalize done = story.effects(Effect.Finalize.class).getFirst();
    assertThat(done.justification().ancestry()).hasSize(2);
    assertThat(ValidJustification.check(done.justification(), done.signedBySetId(), story.set))
        .isPresent();
    assertThat(ValidJustification.check(done.justification(), done.signedBySetId() + 1, story.set))
        .isEmpty();
  }

  @Test
  void anEquivocatorSupportsEveryBlockButJustifiesOnlyThoseThatItNamed() {
    Story story = new Story(4, 0);
    Header block = story.nextBlock();
    Header unknown = story.block(story.genesis, 50);
    story.prevote(block, 1);
    story.prevote(unknown, 2);
    story.prevote(story.genesis, 2);
    assertThat(story.own(PRECOMMIT)).containsExactly(block.id());
    assertThat(story.effects(Effect.Equivocated.class)).hasSize(1);

    story.precommit(block, 1);
    story.precommit(unknown, 2);
    story.precommit(story.genesis, 2);
    assertThat(story.finalized()).isEqualTo(story.genesis);
  }

  @Test
  void aVoteForADeadForkStandsForTheFinalizedBlock() {
    Story story = new Story(4);
    Header winner = story.nextBlock();
    story.atSlot(3);
    Header loser = story.valid(story.block(story.valid(story.block(story.genesis, 2)), 3));
    story.finalizeBy(winner, 0, 1, 2);
    assertThat(story.node.statusOf(loser.hash())).isEqualTo(BlockStatus.DEAD);

    story.finalizeBy(loser, 0, 1, 2);
    assertThat(story.node.position().round()).isEqualTo(3);
    assertThat(story.finalized()).isEqualTo(winner);
  }

  @Test
  void whenFinalityHasStoppedAPrevoteWaitsForItsTimer() {
    Story story = new Story(4, 0);
    for (int round = 1; round <= 2; round++) {
      story.finalizeBy(story.genesis, 1, 2, 3);
    }
    story.cast.clear();
    Header block = story.nextBlock();
    story.at(story.now + 2 * Story.T - 1);
    assertThat(story.own(PREVOTE)).isEmpty();

    story.at(story.node.wakeMillis());
    assertThat(story.own(PREVOTE)).containsExactly(block.id());
  }

  @Test
  void votesStopAtAChangeBlockWhoseSetThenTakesOver() {
    Story story = new Story(4);
    story.atSlot(2);
    ValidatorSet next = new ValidatorSet(story.set.members().subList(0, 1));
    Header change = story.valid(story.block(story.genesis, 1, 0, next));
    Header beyond = story.valid(story.block(change, 2));
    long firstSet = story.node.position().setId();
    assertThat(story.node.announcedSets()).containsExactly(next);

    story.precommit(beyond, 0, 1, 2);
    assertThat(story.finalized()).isEqualTo(story.genesis);

    story.precommit(change, 0, 1, 2);
    assertThat(story.node.checkpoint()).isEqualTo(new Checkpoint(change, firstSet + 1, next));
    assertThat(Checkpoint.decode(story.node.checkpoint().encode()))
        .isEqualTo(story.node.checkpoint());

    story.precommit(beyond, 0);
    assertThat(story.finalized()).isEqualTo(beyond);
  }

  @Test
  void aLaggingNodeJumpsPastACompletableRound() {
    Story story = new Story(4);
    story.send(story.votes(PREVOTE, 9, story.genesis, 0, 1, 2));
    story.send(story.votes(PRECOMMIT, 9, story.genesis, 0, 1, 2));

    assertThat(story.node.position().round()).isEqualTo(10);
  }

  @Test
  void futureRoundsAreBoundedAndTheBestAttendedStays() {
    Story story = new Story(new EngineLimits(4000, 4, 4), 4);
    story.send(story.votes(PREVOTE, 5, story.genesis, 0, 1));
    LongStream.range(6, 100).forEach(q -> story.send(story.votes(PREVOTE, q, story.genesis, 3)));
    assertThat(story.node.allHeldRounds().votes()).hasSize(2 + 3);

    story.node.dropRoundsUnless(round -> round == 5);
    assertThat(story.node.allHeldRounds().votes()).hasSize(2);
  }

  @Test
  void aMarkedBlockWaitsForItsVerdict() {
    Story story = new Story(4);
    story.atSlot(1);
    Header block = story.whole(story.block(story.genesis, 1));
    story.finalizeBy(block, 0, 1, 2);
    assertThat(story.finalized()).isEqualTo(story.genesis);

    story.valid(block);
    assertThat(story.finalized()).isEqualTo(block);
  }

  @Test
  void votesForARejectedChainRaiseAnAlarmAndItsJustificationStopsTheNode() {
    Story story = new Story(4);
    story.atSlot(3);
    Header bad = story.rejected(story.block(story.genesis, 1));
    Header child = story.headerOnly(story.block(bad, 2));
    story.prevote(child, 0);
    assertThat(story.effects(Effect.Alarm.class)).isEmpty();

    story.prevote(bad, 1, 2);
    assertThat(story.effects(Effect.Alarm.class))
        .extracting(Effect.Alarm::rejected)
        .containsExactly(bad);
    assertThat(story.node.isDiverged()).isFalse();

    story.precommit(child, 0, 1, 2);
    assertThat(story.effects(Effect.Diverged.class))
        .extracting(Effect.Diverged::rejected)
        .containsExactly(bad);
    story.valid(story.block(story.genesis, 3));
    assertThat(story.node.head()).isEqualTo(story.genesis);
  }

  @Test
  void aLongStallIsFinalizedInStepsOfAVotesReach() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(5000);
    List<Header> chain = story.chainOn(story.genesis, 150);
    story.beat(1, 2, 3); // As in any long stall.
    story.finalizeBy(chain.get(1), 1, 2, 3);

    for (int number : List.of(65, 129, 150)) {
      assertThat(story.own(PREVOTE)).last().isEqualTo(chain.get(number).id());
      story.finalizeBy(chain.get(number), 1, 2);
      assertThat(story.finalized()).isEqualTo(chain.get(number));
    }
  }

  @Test
  void aVoteBeyondReachCountsOnlyOnceFinalityHasMoved() {
    Story story = new Story(4);
    story.atSlot(5000);
    List<Header> chain = story.chainOn(story.genesis, 2000);
    story.send(story.votes(PRECOMMIT, 2, chain.get(65), 0, 1, 2));
    assertThat(story.finalized()).isEqualTo(story.genesis);

    story.precommit(chain.get(1), 0, 1, 2);
    assertThat(story.finalized()).isEqualTo(chain.get(65));
    assertThat(story.node.headChainAt(1500)).isEqualTo(chain.get(1500));
  }

  @Test
  void aJustificationReachesAnyHeightButCarriesAShortChainOnly() {
    Story story = new Story(4);
    story.atSlot(5000);
    List<Header> chain = story.chainOn(story.genesis, 400);
    assertThat(justifying(story, chain.subList(300, 366))).isEmpty();

    story.node.justification(justifying(story, chain.subList(300, 365)).orElseThrow());
    story.settle();
    assertThat(story.finalized()).isEqualTo(chain.get(300));
  }

  /** Of the first block, by precommits for the last. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aJustifiedHeaderThatDoesNotPassStopsANodeButNoConformanceTarget(boolean isNode) {
    Story story = new Story(4);
    if (!isNode) {
      story.startAsScriptedNode();
    }
    Header ofNoLaterSlot = story.block(story.genesis, 0);

    story.node.await(justifying(story, List.of(ofNoLaterSlot)).orElseThrow());
    story.headerOnly(ofNoLaterSlot);

    assertThat(story.node.isDiverged()).isEqualTo(isNode);
  }

  private static Optional<ValidJustification> justifying(Story story, List<Header> chain) {
    List<Justification.Precommit> precommits =
        story.votes(PRECOMMIT, 1, chain.getLast(), 0, 1, 2).stream()
            .map(Justification.Precommit::of)
            .toList();
    return ValidJustification.check(
        new Justification(1, chain.getFirst().id(), precommits, chain.subList(1, chain.size())),
        story.node.position().setId(),
        story.set);
  }

  @ParameterizedTest
  @CsvSource({"64, 2", "65, 1"})
  void aVoteForADeadForkCountsWithinReachWhateverTheBudget(int length, long round) {
    Story story = new Story(new EngineLimits(1000, 4, 4), 4);
    story.send(story.votes(PRECOMMIT, 9, story.nextBlock(), 0, 1, 2));
    List<Header> fork = new ArrayList<>(List.of(story.block(story.genesis, 2)));
    while (fork.size() <= length) {
      fork.add(story.block(fork.getLast(), fork.getLast().slot() + 1));
    }

    story.finalizeBy(fork.getLast(), 0, 1, 2);
    fork.reversed().forEach(story::headerOnly);
    assertThat(story.node.position().round()).isEqualTo(round);
  }

  @ParameterizedTest
  @CsvSource({"false, 4, 2", "false, 5, 1", "true, 4, 2", "true, 5, 1"})
  void aVoteCountsOnlyIfItsChainIsLightEnough(boolean isDead, int length, long round) {
    Story story = new Story(new EngineLimits(1000, 4, 4), 4);
    if (isDead) {
      story.send(story.votes(PRECOMMIT, 9, story.nextBlock(), 0, 1, 2));
    }
    story.echoFromNowOn(2000);
    List<Header> chain = new ArrayList<>(List.of(story.genesis));
    while (chain.size() <= length + (isDead ? 1 : 0)) {
      chain.add(story.block(chain.getLast(), 1000 + chain.size()));
    }

    story.finalizeBy(chain.getLast(), 0, 1, 2);
    chain.reversed().forEach(story::headerOnly);
    assertThat(story.node.position().round()).isEqualTo(round);
  }

  @Test
  void aVoteWithAFalseNumberBringsInNoChain() {
    Story story = new Story(new EngineLimits(1000, 4, 4), 4);
    List<Header> chain = new ArrayList<>(List.of(story.genesis));
    while (chain.size() <= 100) {
      chain.add(story.block(chain.getLast(), 1000 + chain.size()));
    }
    BlockId lie = new BlockId(chain.getLast().hash(), 1);
    story.send(
        List.of(story.vote(story.set.member(1), new Ballot(story.node.position(), PREVOTE, lie))));
    chain.forEach(story::headerOnly);

    assertThat(story.node.liveAndDeadHeaders()).hasSizeLessThan(10);
  }

  @Test
  void aShadowNotesWhatAKeyWouldVoteBesideWhatItDidAndCountsForNothing() {
    Story story = new Story(4);
    Key key = story.set.member(0);
    story.node.shadow(key);
    Header block = story.nextBlock();
    Position first = story.node.position();
    story.prevote(block, 1, 2);
    assertThat(story.node.status().tallies().getFirst().missing()).contains(key);

    story.prevote(story.genesis, 0);
    story.finalizeBy(block, 1, 2, 3);
    assertThat(story.node.takeShadowVotes()).isEmpty();

    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    assertThat(story.node.takeShadowVotes())
        .containsExactly(
            new ShadowVote(key, first, PREVOTE, block.id(), story.genesis.id()),
            new ShadowVote(key, first, PRECOMMIT, block.id(), null));
    assertThat(story.effects(Effect.Sign.class)).isEmpty();
  }

  @Test
  void theStatusSaysWhoHasNotVoted() {
    Story story = new Story(4);
    Header block = story.nextBlock();
    story.prevote(story.genesis, 3);
    story.prevote(block, 0, 1);

    ConsensusStatus.RoundTally prevotes = story.node.status().tallies().getFirst();
    assertThat(prevotes.targets())
        .extracting(ConsensusStatus.Backing::target)
        .containsExactly(block.id(), story.genesis.id());
    assertThat(prevotes.missing()).containsExactly(story.set.member(2));
  }

  @Test
  void aJustificationHasTheLowestQuorumOfVotesAtOrAboveItsBlock() {
    Story story = new Story(4);
    story.atSlot(9);
    Header block = story.valid(story.block(story.genesis, 1));
    Header child = story.valid(story.block(block, 2));
    Header grandchild = story.valid(story.block(child, 3));
    Header rival = story.valid(story.block(story.genesis, 4));
    List<Vote> votes = new ArrayList<>(story.votes(PRECOMMIT, 1, grandchild, 0));
    votes.addAll(story.votes(PRECOMMIT, 1, child, 1));
    votes.addAll(story.votes(PRECOMMIT, 1, rival, 1));
    votes.addAll(story.votes(PRECOMMIT, 1, block, 2, 3));
    votes.addAll(story.votes(PRECOMMIT, 1, story.block(story.genesis, 6), 0));

    story.send(votes);

    Justification justification = story.effects(Effect.Finalize.class).getFirst().justification();
    assertThat(justification.precommits())
        .map(Justification.Precommit::target)
        .containsExactly(block.id(), block.id(), child.id());
    assertThat(justification.ancestry()).containsExactly(child);
    assertThat(story.node.takeNews())
        .contains(new News.Finalized(story.node.checkpoint(), justification));
  }

  @Test
  void anEquivocatorsSecondVoteAddsNoAncestryToAJustification() {
    Story story = new Story(4);
    story.atSlot(9);
    Header block = story.valid(story.block(story.genesis, 1));
    story.precommit(story.valid(story.block(block, 2)), 0);
    story.precommit(block, 0, 1);

    story.precommit(story.valid(story.block(block, 3)), 2);

    Effect.Finalize write = story.effects(Effect.Finalize.class).getFirst();
    assertThat(ValidJustification.check(write.justification(), write.signedBySetId(), story.set))
        .isPresent();
  }

  @Test
  void aRejectedForkRaisesOneAlarmWhateverTheKindOfVoteAndStopsNoOtherFinality() {
    Story story = new Story(4);
    story.atSlot(9);
    Header base = story.valid(story.block(story.genesis, 1));
    Header rejected = story.rejected(story.block(base, 2));
    story.prevote(base, 0, 1, 2);
    story.send(story.votes(PRECOMMIT, 2, rejected, 0, 1));
    story.send(story.votes(PRECOMMIT, 2, story.block(base, 3), 2));
    assertThat(story.effects(Effect.Alarm.class))
        .map(Effect.Alarm::rejected)
        .containsExactly(rejected);

    story.precommit(base, 0, 1, 2);

    assertThat(story.finalized()).isEqualTo(base);
    assertThat(story.effects(Effect.Alarm.class)).hasSize(1);
  }

  @Test
  void aMarkMakesTheBodiesOfItsOwnChainWantedAndNoOthers() {
    Story story = new Story(4);
    story.atSlot(1);
    Header early = story.headerOnly(story.block(story.genesis, 50));

    story.precommit(story.headerOnly(story.block(story.genesis, 1)), 0, 1, 2);

    assertThat(story.node.wantsBody(early.hash())).isFalse();
  }

  @Test
  void aJustificationThatWasCheckedForAnotherSetMarksNothing() {
    Story story = new Story(4);
    story.atSlot(1);
    Header block = story.valid(story.block(story.genesis, 1));
    List<Justification.Precommit> precommits =
        story.votes(PRECOMMIT, 1, block, 0, 1, 2).stream()
            .map(Justification.Precommit::of)
            .toList();
    Justification justification = new Justification(1, block.id(), precommits, List.of());

    story.node.justification(
        ValidJustification.check(justification, 7, story.set, _ -> true).orElseThrow());
    story.settle();

    assertThat(story.node.bestMarked()).isEqualTo(story.genesis);
  }

  @Test
  void aPrecommitBelowTheDecidedBlockIsLeftOutOfItsJustification() {
    Story story = new Story(4);
    Header parent = story.nextBlock();
    Header block = story.nextBlock();
    story.node.votes(story.votes(PRECOMMIT, 1, parent, 3));

    story.precommit(block, 0, 1, 2);

    assertThat(story.effects(Effect.Finalize.class).getFirst().justification().precommits())
        .map(Justification.Precommit::target)
        .containsExactly(block.id(), block.id(), block.id());
  }

  @Test
  void aSetCannotJustifyABlockBeyondItsChangeBlock() {
    Story story = new Story(4);
    story.atSlot(2);
    Header change = story.valid(story.block(story.genesis, 1, 0, story.set));
    Header beyond = story.valid(story.block(change, 2));

    story.node.justification(justifying(story, List.of(beyond)).orElseThrow());
    story.settle();

    assertThat(story.node.bestMarked()).isEqualTo(story.genesis);
  }

  @Test
  void aVoteIsHeldOnceAndItsRoundIsNotTakenForAnotherSets() {
    Story story = new Story(4);
    VotePool pool = story.parts.votes();
    Vote vote = story.votes(PREVOTE, 1, story.genesis, 1).getFirst();
    Position earlierSet = new Position(story.node.position().setId() - 1, 1);

    assertThat(pool.hold(vote, false)).isTrue();
    assertThat(pool.hold(vote, false)).isFalse();
    assertThat(pool.holdsRoundOf(vote.ballot())).isTrue();
    assertThat(pool.holdsRoundOf(new Ballot(earlierSet, PREVOTE, story.genesis.id()))).isFalse();
  }

  @Test
  void aNodeThatHasDivergedSaysThatItDoesNotSign() {
    Story story = new Story(4, 0);
    assertThat(story.node.status().signing()).isTrue();

    story.node.stayDiverged();

    assertThat(story.node.status().signing()).isFalse();
  }

  @Test
  void aJustificationOfABlockThatIsNotHeldIsIgnored() {
    Story story = new Story(4);

    story.node.justification(
        justifying(story, List.of(story.block(story.genesis, 1))).orElseThrow());

    assertThat(story.node.bestMarked()).isEqualTo(story.genesis);
  }

  @Test
  void aVoteBringsInASurplusRivalOnceAJustificationHasPutItWithinReach() {
    Story story = new Story(4);
    story.atSlot(5000);
    List<Header> chain = story.chainOn(story.genesis, 64);
    for (int rival = 0; rival < EngineLimits.NODE.blocksPerAuthor(); rival++) {
      story.valid(story.block(chain.getLast(), 65));
    }
    Header surplus = story.valid(story.block(chain.getLast(), 65));
    story.prevote(surplus, 1);
    assertThat(story.node.statusOf(surplus.hash())).isEqualTo(BlockStatus.WAITING);

    story.node.justification(justifying(story, chain.subList(1, 2)).orElseThrow());
    story.settle();

    assertThat(story.node.statusOf(surplus.hash())).isEqualTo(BlockStatus.VALID);
  }
}
