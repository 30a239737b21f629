package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import kestrel.engine.api.Effect;
import kestrel.engine.validator.BlockAuthor;
import kestrel.protocol.block.UnsealedHeader;
import org.junit.jupiter.api.Test;

/** B7 and N13: when an author may begin. */
class AuthoringTest {
  private final Story story = new Story(4, 0);
  private final BlockAuthor author = story.parts.author();
  private final long slot = story.slotWhere(0, 1, 1);

  @Test
  void theNodeWakesForEachWindowUntilTheSlotHasItsBlock() {
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(slot);
    for (int turn = 0; turn < 3; turn++) {
      assertThat(author.nextWindowMillis(window(turn))).isEqualTo(window(turn + 1));
    }
    assertThat(author.nextWindowMillis(window(3))).isEqualTo(window(0) + Story.SLOT);

    story.valid(story.block(story.genesis, slot));
    assertThat(author.nextWindowMillis(window(0))).isEqualTo(window(0) + Story.SLOT);
  }

  @Test
  void aBareHeaderOfAnotherSlotOrOfNoEarlierTurnDelaysNobody() {
    Story watcher = new Story(4);
    watcher.atSlot(slot);
    watcher.headerOnly(watcher.block(watcher.genesis, slot - 1));
    watcher.headerOnly(watcher.block(watcher.genesis, slot, 1, null));

    assertThat(watcher.parts.author().nextWindowMillis(window(0))).isEqualTo(window(1));
  }

  @Test
  void whileBlocksAreKeptSmallABackupWaitsHalfASlot() {
    story.slowDown(Effect.Build.class::isInstance);
    story.node.limitBlocks(10);
    story.at(window(0) + Story.SLOT / 2 - 1);
    assertThat(author.isBuilding()).isFalse();

    story.at(story.now + 1);
    assertThat(author.isBuilding()).isTrue();
    assertThat(author.transactionsAfter(story.parts.tree().head())).isEqualTo(10);
    assertThat(story.effects(Effect.Build.class))
        .map(Effect.Build::maxTransactions)
        .containsExactly(10);
  }

  @Test
  void aFailedBuildDoesNotHoldUpTheNextSlots() {
    story.slowDown(Effect.Build.class::isInstance);
    story.at(window(1));
    story.node.buildFailed();
    story.at(Story.PARAMS.windowMillis(story.slotWhere(0, 1, slot), 1));
    story.beat(1, 2, 3);

    assertThat(story.effects(Effect.Build.class)).hasSize(2);
  }

  @Test
  void aBlockThatWasNeverAskedForIsAFault() {
    UnsealedHeader built = story.block(story.genesis, slot).unsealed();

    assertThatThrownBy(() -> story.node.built(built)).isInstanceOf(IllegalStateException.class);
  }

  private long window(int turn) {
    return Story.PARAMS.windowMillis(slot, turn);
  }
}
