package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Position;
import org.junit.jupiter.api.Test;

/** F9: a rule that fires says so, so that the search for the next starts again from the first. */
class OneRuleAtATimeTest {
  private Story story = new Story(4);

  @Test
  void markFinalizeAndJumpFireInThatOrder() {
    Header block = story.nextBlock();
    story.node.votes(story.votes(PREVOTE, 9, block, 0, 1, 2));
    story.node.votes(story.votes(PRECOMMIT, 9, block, 0, 1, 2));

    fireUntil(() -> story.node.bestMarked().equals(block));
    assertThat(story.node.takeEffects()).isEmpty();
    fireUntil(() -> !story.node.takeEffects().isEmpty());
    assertThat(story.node.position().round()).isOne();
    story.node.finalized();
    fireUntil(() -> story.node.position().round() == 10);
  }

  @Test
  void wakeFiresOnce() {
    story.atSlot(1);
    story.node.executed(story.whole(story.block(story.genesis, 1)).hash(), true);

    assertThat(story.node.fireRule()).isTrue();
    assertThat(story.node.fireRule()).isFalse();
  }

  @Test
  void divergeFires() {
    story.atSlot(1);
    Header block = story.whole(story.block(story.genesis, 1));
    story.precommit(block, 0, 1, 2);
    story.node.executed(block.hash(), false);

    fireUntil(story.node::isDiverged);
  }

  @Test
  void theJumpToASavedRoundFires() {
    story.slowDown(Effect.Finalize.class::isInstance);
    story.restartFromGenesis(
        new SavedRounds(1, new Position(setId(), 7), List.of(), FinalityProof.GENESIS));
    story.precommit(story.nextBlock(), 0, 1, 2);
    story.node.finalized();

    fireUntil(() -> story.node.position().round() == 7);
  }

  @Test
  void theMarkOfASavedJustificationFires() {
    story = new Story(4, 0);
    Header lost = story.nextBlock();
    story.finalizeBy(lost, 1, 2, 3);
    story.prevote(story.nextBlock(), 1, 2, 3);
    story.at(story.now + 4 * Story.T);
    SavedRounds saved = story.effects(Effect.Persist.class).getLast().rounds();
    story.restartFromGenesis(new SavedRounds(1, saved.position(), List.of(), saved.proof()));
    story.node.header(lost);

    fireUntil(() -> story.node.bestMarked().equals(lost));
  }

  @Test
  void rejoinFires() {
    story = new Story(4, 0);
    story.restart();
    story.slowDown(Effect.Finalize.class::isInstance);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.node.finalized();
    story.node.votes(story.votes(PREVOTE, 2, story.finalized(), 1, 2, 3));
    story.node.votes(story.votes(PRECOMMIT, 2, story.finalized(), 1, 2, 3));

    fireUntil(story::isVoting);
  }

  @Test
  void resumeFires() {
    story = new Story(4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.restart();
    story.nextBlock();
    story.beat(1, 2, 3);
    story.node.tick(story.now + 2 * Story.T);

    fireUntil(story::isVoting);
    assertThat(story.node.takeEffects()).isEmpty();
  }

  @Test
  void aMoveOfTheClockFires() {
    story.atSlot(1);
    story.node.wallClockMoved(10 * Story.SLOT);
    fireUntil(() -> story.node.clock().slot() == 11);

    story.finalizeBy(story.valid(story.block(story.genesis, 600)), 0, 1, 2);
    story.beatIn(605, 0);
    story.node.heartbeats(List.of(story.heartbeatOf(1, 605, Challenge.NONE)));
    fireUntil(() -> story.node.clock().slot() == 605);
  }

  @Test
  void aStepBackToTheTimeOfFFires() {
    story.atSlot(5);
    story.finalizeBy(story.valid(story.block(story.genesis, 1)), 0, 1, 2);
    story.node.wallClockMoved(-4 * Story.SLOT);

    fireUntil(() -> story.node.clock().slot() == 1);
  }

  @Test
  void everyBlockThatIsReadyIsAskedAboutInOneSettling() {
    story.atSlot(2);
    for (Header block : List.of(story.block(story.genesis, 1), story.block(story.genesis, 2))) {
      story.node.header(block);
      story.node.body(block.hash());
    }

    assertThat(story.node.settle(story.now))
        .hasExactlyElementsOfTypes(Effect.Execute.class, Effect.Execute.class);
  }

  private long setId() {
    return story.node.position().setId();
  }

  private void fireUntil(BooleanSupplier isDone) {
    do {
      assertThat(story.node.fireRule()).isTrue();
    } while (!isDone.getAsBoolean());
  }
}
