package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Signature;
import kestrel.engine.api.Effect;
import kestrel.engine.api.News;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.junit.jupiter.api.Test;

/** S3 and F11, with a disk that takes its time. */
class SigningOrderTest {
  private static boolean isWrite(Effect effect) {
    return effect instanceof Effect.Persist
        || effect instanceof Effect.Sign
        || effect instanceof Effect.Finalize;
  }

  @Test
  void aVoteIsPersistedThenSignedAndOnlyThenHeld() {
    Story story = new Story(4, 0);
    story.slowDown(SigningOrderTest::isWrite);
    Header block = story.nextBlock();
    assertThat(story.unanswered()).singleElement().isInstanceOf(Effect.Persist.class);
    assertThat(story.effects(Effect.Persist.class).getFirst().headers()).containsExactly(block);

    story.finishOne();
    assertThat(story.unanswered()).singleElement().isInstanceOf(Effect.Sign.class);
    assertThat(story.node.heldVotes(1)).isEmpty();

    story.finishOne();
    assertThat(story.node.takeNews()).contains(new News.VoteHeld(story.cast.getFirst(), true));
  }

  @Test
  void blocksAreImportedWhileTheDiskIsBusy() {
    Story story = new Story(4, 0);
    story.slowDown(SigningOrderTest::isWrite);
    story.nextBlock();
    Header second = story.nextBlock();

    assertThat(story.node.head()).isEqualTo(second);
    assertThat(story.unanswered()).hasSize(1);
  }

  @Test
  void nobodyHearsOfFinalityBeforeItIsDurable() {
    Story story = new Story(4);
    story.slowDown(SigningOrderTest::isWrite);
    Header block = story.nextBlock();
    story.finalizeBy(block, 0, 1, 2);
    assertThat(story.node.status().finalized().header()).isEqualTo(story.genesis);
    assertThat(story.node.takeNews()).noneMatch(News.Finalized.class::isInstance);

    story.finishOne();
    assertThat(story.finalized()).isEqualTo(block);
  }

  @Test
  void theNextRoundIsVotedInWhileFinalityIsBeingStored() {
    Story story = new Story(4, 0);
    story.finalizeNextSlot();
    Header stored = story.finalizeNextSlot();
    story.slowDown(Effect.Finalize.class::isInstance);
    story.finalizeNextSlot();

    Header second = story.finalizeNextSlot();

    assertThat(story.finalized()).isEqualTo(stored);
    assertThat(story.cast.getLast().ballot().target()).isEqualTo(second.id());
    assertThat(story.effects(Effect.Persist.class).getLast().spare()).isEmpty();
    int cast = story.cast.size();
    story.at(story.now + 3 * Story.T);
    assertThat(story.cast).as("votes for what is as good as final").hasSize(cast);
  }

  @Test
  void butNotWhileAChangeOfSetIs() {
    Story story = new Story(4, 0);
    story.finalizeNextSlot();
    story.finalizeNextSlot();
    story.slowDown(Effect.Finalize.class::isInstance);
    story.changeSet(story.set);
    int cast = story.cast.size();

    story.nextBlock();
    story.at(story.now + 4 * Story.T);

    assertThat(story.cast).hasSize(cast);
  }

  @Test
  void norWhileALostChainIsFinalizedAgainSinceNoRoundsCouldBeSaved() {
    Story story = new Story(4, 0);
    story.finalizeNextSlot();
    story.finalizeNextSlot();
    Header voted = story.nextBlock();
    story.slowDown(Effect.Finalize.class::isInstance);
    story.restartWithoutChain();
    assertThat(story.unanswered()).singleElement().isInstanceOf(Effect.Finalize.class);
    story.effects.clear();

    Ballot precommit = new Ballot(story.node.position(), PRECOMMIT, voted.id());
    story.parts.writes().queue(new SigningRequest.Cast(story.set.member(0), precommit));
    story.settle();
    assertThat(story.effects).noneMatch(SigningOrderTest::isWrite);

    story.finishOne();
    assertThat(story.effects.stream().filter(SigningOrderTest::isWrite).limit(2))
        .hasExactlyElementsOfTypes(Effect.Persist.class, Effect.Sign.class);
  }

  @Test
  void twentyKeysShareOneBatchInAscendingOrder() {
    Story story = new Story(40, IntStream.range(0, 20).toArray());
    story.nextBlock();

    assertThat(story.effects(Effect.Persist.class)).hasSize(1);
    assertThat(story.cast.stream().map(Vote::voter).toList()).hasSize(20).isSorted();
  }

  @Test
  void aPrecommitPersistsTheOthersVotesAndWhatCameLateOfTheirBlocks() {
    Story story = new Story(7, 0);
    Header parent = story.block(story.genesis, 70);
    Header orphan = story.headerOnly(story.block(parent, 71));
    story.prevote(orphan, 6);
    Header block = story.nextBlock();
    assertThat(story.effects(Effect.Persist.class).getLast().headers())
        .as("a vote for an orphan stands for nothing")
        .containsExactly(block);

    story.headerOnly(parent);
    story.whole(orphan);
    story.prevote(block, 1, 2, 3, 4);
    Effect.Persist second = story.effects(Effect.Persist.class).getLast();
    assertThat(story.own(PRECOMMIT)).hasSize(1);
    assertThat(second.headers()).containsExactly(parent, orphan);
    assertThat(second.rounds().votes()).hasSize(6);
  }

  @Test
  void aMadeUpHeaderIsSavedOnlyWhileAVoteStandsOnIt() {
    Story story = new Story(7, 0);
    List<BlockId> dead = new ArrayList<>();
    for (int round = 1; round <= 30; round++) {
      Header stands = story.headerOnly(madeUp(story.finalized().number() + 1));
      Header orphan = story.headerOnly(madeUp(story.finalized().number() + 60));
      dead.add(stands.id());
      story.effects.clear();
      story.prevote(stands, 6);
      story.precommit(orphan, 6);
      Header block = story.nextBlock();
      story.finalizeBy(block, 1, 2, 3, 4, 5);

      List<Effect.Persist> saves = story.effects(Effect.Persist.class);
      assertThat(saves)
          .flatExtracting(Effect.Persist::headers)
          .containsExactlyInAnyOrder(block, stands);
      saves.forEach(save -> dead.removeAll(save.spare()));
      assertThat(dead).containsExactly(stands.id());
    }
  }

  @Test
  void aVoteIsWithdrawnIfATwinSignsWhileTheDiskIsBusy() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Persist.class::isInstance);
    story.nextBlock();
    story.prevote(story.genesis, 0);
    story.finishOne();

    assertThat(story.own(PREVOTE)).isEmpty();
    assertThat(story.effects(Effect.Sign.class))
        .flatMap(Effect.Sign::orders)
        .hasExactlyElementsOfTypes(SigningRequest.Distrust.class, SigningRequest.SignBeat.class);
  }

  @Test
  void afterAFailedWriteTheNodeSignsNothingButStillFinalizes() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Persist.class::isInstance);
    Header block = story.nextBlock();
    story.node.signingFailed();
    story.finalizeBy(block, 1, 2, 3);
    story.atSlot(story.slotWhere(0, 0, 20));

    assertThat(story.finalized()).isEqualTo(block);
    assertThat(story.effects(Effect.Sign.class)).isEmpty();
    assertThat(story.node.status().signing()).isFalse();
  }

  @Test
  void aHeaderOrABodyThatASavedVoteLackedIsSavedWithTheNextVoteAfterItComes() {
    Story story = new Story(4, 0);
    Header first = story.nextBlock();
    Header absent = story.block(first, first.slot() + 40);
    Header orphan = story.headerOnly(story.block(absent, absent.slot() + 1));
    story.prevote(orphan, 3);
    story.prevote(first, 1, 2);
    assertThat(story.effects(Effect.Persist.class).getLast().headers()).doesNotContain(orphan);
    story.precommit(first, 1, 2);

    story.headerOnly(absent);
    story.whole(orphan);
    story.effects.clear();
    story.finalizeBy(story.nextBlock(), 1, 2);

    assertThat(story.effects(Effect.Persist.class))
        .flatMap(Effect.Persist::headers)
        .containsOnlyOnce(absent, orphan);
  }

  @Test
  void aRejoinSavesTheRoundsFirstAndIsCarriedOutThoughTheKeyThenFallsSilent() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Persist.class::isInstance);
    SigningRequest trust = new SigningRequest.Trust(story.set.member(0), Position.ZERO, 0);
    SigningRequest distrust = new SigningRequest.Distrust(story.set.member(0), null);
    story.parts.writes().queue(trust);
    story.settle();
    assertThat(story.effects).hasExactlyElementsOfTypes(Effect.Persist.class);

    story.parts.writes().queue(distrust);
    story.finishOne();
    assertThat(story.effects(Effect.Sign.class))
        .flatMap(Effect.Sign::orders)
        .containsExactly(trust, distrust);
  }

  @Test
  void aFailureDropsTheOrdersThatWaitButNotAFinalizationInFlight() {
    Story story = new Story(4, 0);
    Header block = story.nextBlock();
    story.slowDown(SigningOrderTest::isWrite);
    story.precommit(block, 1, 2, 3);
    story.prevote(story.genesis, 0);
    story.effects.clear();

    story.node.signingFailed();
    story.finishOne();

    assertThat(story.finalized()).isEqualTo(block);
    assertThat(story.effects).isEmpty();
  }

  @Test
  void anAnswerToNoWriteIsAFault() {
    assertThatThrownBy(new Story(4, 0).node::persisted).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void afterAFailedWriteNoLogIsTouchedEvenToRepeatOrToDistrust() {
    Story story = new Story(4, 0);
    Header block = story.nextBlock();
    story.node.signingFailed();
    story.effects.clear();

    story.parts.keys().repeatLoggedVotes();
    story.precommit(block, 0);

    assertThat(story.effects).isEmpty();
  }

  @Test
  void aKeyAtWorkIsNotMadeToRejoinOrToRepeatAnEndedSetsVotes() {
    Story story = new Story(4, 0);
    story.restart();
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.effects.clear();

    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    long slot = story.slotWhere(1, 0, story.node.head().slot());
    story.now = Story.PARAMS.slotStartMillis(slot);
    story.finalizeBy(story.valid(story.block(story.node.head(), slot, 0, story.set)), 1, 2, 3);

    assertThat(story.effects(Effect.Sign.class))
        .flatMap(Effect.Sign::orders)
        .hasAtLeastOneElementOfType(SigningRequest.Cast.class)
        .doesNotHaveAnyElementsOfTypes(SigningRequest.Trust.class, SigningRequest.Repeat.class);
  }

  @Test
  void ordersThatWaitGoBeforeAFinalizationThatIsDueAtTheSameTime() {
    Story story = new Story(4, 0);
    long slot = story.slotWhere(1, 0, 0);
    story.atSlot(slot);
    Header block = story.whole(story.block(story.genesis, slot));
    story.precommit(block, 1, 2, 3);
    story.slowDown(SigningOrderTest::isWrite);

    story.node.executed(block.hash(), true);
    story.prevote(story.genesis, 0);

    assertThat(story.unanswered()).hasExactlyElementsOfTypes(Effect.Sign.class);
  }

  private static Header madeUp(long number) {
    return new UnsealedHeader(Hash.ZERO, number, Hash.ZERO, Hash.ZERO, number, 0, null)
        .seal(Signature.fromBytes(new byte[Signature.BYTES]));
  }
}
