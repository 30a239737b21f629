package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Word;
import org.junit.jupiter.api.Test;

/** B8.1: what a running node's key says. In a set of four it is an author of every slot. */
class WordsTest {
  private static final long LEAD = Story.SLOT / 3;

  private final Story story = new Story(4, 0);

  @Test
  void aKeySaysOnceThatItIsAbleAThirdOfUBeforeTheSlot() {
    story.at(startOf(3) - LEAD - 1);
    assertThat(wordsFor(3)).isEmpty();
    assertThat(story.node.wakeMillis()).isEqualTo(story.now + 1);

    story.at(story.now + 1);
    story.at(story.now + 1);

    assertThat(wordsFor(3)).containsExactly(true);
  }

  @Test
  void oneThatWakesTooLateToBeHeardIsNotAble() {
    story.at(startOf(3) - Story.SLOT / 5 + 1);
    assertThat(wordsFor(3)).containsExactly(false);
  }

  @Test
  void aKeyThatIsSilentSaysNothingAndOneThatMayNotSealYetIsNotAble() {
    story.work(2);
    story.restart();
    story.words.clear();
    story.workUntilVoting();
    assertThat(story.words).hasSizeLessThan(2);

    story.atSlot(story.node.clock().slot() + 1);
    assertThat(nextWord()).containsExactly(false);

    story.work(Story.LEASE_SLOTS + 1);
    story.atSlot(story.node.clock().slot() + 1);
    assertThat(nextWord()).containsExactly(true);
  }

  @Test
  void aNodeThatImportsAfterTheOthersHaveVotedStepsAsideUntilItIsQuickAgain() {
    importSlowly(4, 1, 2);
    assertThat(nextWord()).containsExactly(true);
    importSlowly(1, 1, 2);
    assertThat(nextWord()).containsExactly(false);

    for (int i = 0; i < 4; i++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    assertThat(nextWord()).containsExactly(true);
  }

  /** Or a member that is down, and says nothing, would have the first turn of every slot. */
  @Test
  void orUntilNoBlockHasComeForTwoUnits() {
    importSlowly(5, 1, 2);
    assertThat(nextWord()).containsExactly(false);

    story.at(story.now + 2 * Story.SLOT);

    assertThat(nextWord()).as("its word after a pause").containsExactly(true);
  }

  @Test
  void butNotWhenBlocksAreAsHeavyForAllTheHonest() {
    importSlowly(6, 1);
    assertThat(nextWord()).containsExactly(true);
  }

  @Test
  void oneImportThatHangsIsEnough() {
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(1);
    story.prevote(story.whole(story.block(story.genesis, 1)), 1, 2);
    assertThat(nextWord()).containsExactly(false);
  }

  @Test
  void itSpeaksAgainAfterItsClockHasGoneBack() {
    story.setWallClockAhead(600 * Story.SLOT);
    story.at(startOf(2) - LEAD);
    story.setWallClockAhead(0);
    story.idle(4);
    assertThat(story.words.getLast().slot()).isEqualTo(story.node.clock().slot() + 1);
  }

  /** These members prevote each block while the node is still executing it. */
  private void importSlowly(int blocks, int... quick) {
    story.slowDown(Effect.Build.class::isInstance);
    for (int i = 0; i < blocks; i++) {
      long slot = Math.max(story.node.clock().slot(), 0) + 1;
      story.atSlot(slot);
      Header block = story.whole(story.block(story.node.head(), slot));
      story.prevote(block, quick);
      story.at(story.now + Story.T);
      story.finalizeBy(story.valid(block), 1, 2, 3);
    }
  }

  private List<Boolean> nextWord() {
    long slot = story.node.clock().slot() + 1;
    story.at(Math.max(story.now, startOf(slot) - LEAD));
    return wordsFor(slot);
  }

  private List<Boolean> wordsFor(long slot) {
    return story.words.stream().filter(word -> word.slot() == slot).map(Word::isAble).toList();
  }

  private static long startOf(long slot) {
    return Story.PARAMS.slotStartMillis(slot);
  }
}
