package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Word;
import org.junit.jupiter.api.Test;

/** B8.1: a laden node's words. As on the fast preset, U is two and a half slots. */
class GivingWayToAuthorsTest {
  private static final long U = 5 * Story.SLOT / 2;

  private final Story story =
      new Story(
          EngineLimits.NODE, new ChainParams.Timings((int) U / 2, (int) Story.SLOT, (int) U), 4, 0);

  @Test
  void aLadenNodeIsNotAbleOnceAnotherIs() {
    importUpTo(8, _ -> true);

    assertThat(wordAfterAnothersFor(10)).containsExactly(false);
  }

  @Test
  void ifNoOtherIsAbleItIsSoItselfAtTheLastMoment() {
    importUpTo(8, _ -> true);

    story.at(startOf(10) - U / 4 - 1);
    assertThat(wordsFor(10)).isEmpty();
    story.at(story.now + 1);
    assertThat(wordsFor(10)).containsExactly(true);
  }

  @Test
  void itNeverGivesWayInAnOpenSlot() {
    importUpTo(10, _ -> true);

    assertThat(wordAfterAnothersFor(12)).containsExactly(true);
  }

  @Test
  void heavyBlocksInAllButTheOpenSlotsDoNotMakeItLaden() {
    importUpTo(8, slot -> slot % 4 != 0);

    assertThat(wordAfterAnothersFor(10)).containsExactly(true);
  }

  @Test
  void norDoFiveHeavyBlocksInEight() {
    importUpTo(8, slot -> slot > 3);

    assertThat(wordAfterAnothersFor(10)).containsExactly(true);
  }

  private void importUpTo(long last, LongPredicate isHeavy) {
    story.slowDown(Effect.Build.class::isInstance);
    for (long slot = 1; slot <= last; slot++) {
      story.atSlot(slot);
      Header block = story.whole(story.block(story.node.head(), slot));
      story.at(story.now + Story.SLOT / 8 + (isHeavy.test(slot) ? 1 : 0));
      story.finalizeBy(story.valid(block), 1, 2, 3);
    }
  }

  private List<Boolean> wordAfterAnothersFor(long slot) {
    story.node.words(List.of(story.word(story.set.member(1), slot, true)));
    story.at(startOf(slot) - U / 3);
    return wordsFor(slot);
  }

  private List<Boolean> wordsFor(long slot) {
    return story.words.stream().filter(word -> word.slot() == slot).map(Word::isAble).toList();
  }

  private static long startOf(long slot) {
    return Story.PARAMS.slotStartMillis(slot);
  }
}
