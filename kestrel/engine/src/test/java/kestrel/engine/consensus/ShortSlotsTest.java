package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams.Timings;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** T is longer than a slot, as in the fast preset. */
class ShortSlotsTest {
  private static final Timings TIMINGS = new Timings(2 * Story.SLOT, Story.SLOT, 4 * Story.SLOT);

  private static final long WIDTH = Story.SLOT / 3;
  private static final Timings NARROW = new Timings(Story.SLOT, WIDTH, 2 * Story.SLOT);

  private final Story story = new Story(EngineLimits.NODE, TIMINGS, 4, 0);

  @Test
  void splitPrevotesWaitATenthOfUForAMemberThatIsDown() {
    Header block = story.nextBlock();
    story.at(story.now + Story.SLOT);
    long dueMillis = story.now + story.genesis.params().unitMillis() / 10;
    story.prevote(block, 1);
    story.prevote(story.genesis, 2);

    story.at(dueMillis - 1);
    assertThat(precommitted()).isEmpty();
    story.at(dueMillis);
    assertThat(precommitted()).containsExactly(story.genesis.id());
  }

  @Test
  void aBackupsBlockIsNotPrevotedWhileTheFirstAuthorsMayStillCome() {
    Story story = new Story(EngineLimits.NODE, NARROW, 4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.at(Story.PARAMS.slotStartMillis(1) + WIDTH);
    story.valid(story.block(story.genesis, 1, 1, null));

    story.at(story.now + WIDTH - 1);
    Header late = story.valid(story.block(story.genesis, 1));

    assertThat(story.own(VoteKind.PREVOTE)).containsExactly(late.id());
  }

  @Test
  void norWhileItIsBeingExecuted() {
    Story story = new Story(EngineLimits.NODE, NARROW, 4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(2);
    Header slow = story.whole(story.block(story.genesis, 1));
    story.valid(story.block(story.genesis, 1, 1, null));

    story.valid(slow);

    assertThat(story.own(VoteKind.PREVOTE)).containsExactly(slow.id());
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void aBlockThatPassesAnAuthorOverIsPrevotedOneWidthLate(long slot, int rank) {
    Story story = new Story(EngineLimits.NODE, NARROW, 4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.at(Story.PARAMS.slotStartMillis(slot) + rank * WIDTH);
    Header block = story.valid(story.block(story.genesis, slot, rank, null));

    story.at(story.now + WIDTH - 1);
    assertThat(story.cast).isEmpty();
    assertThat(story.node.wakeMillis()).isEqualTo(story.now + 1);
    story.at(story.now + 1);
    assertThat(story.own(VoteKind.PREVOTE)).containsExactly(block.id());
  }

  @Test
  void andNoLaterThanTheMiddleOfItsSlotIfItFollowsAnEmptyOne() {
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(2);
    Header block = story.valid(story.block(story.genesis, 2));

    story.at(story.now + Story.SLOT / 2 - 1);
    assertThat(story.cast).isEmpty();
    story.at(story.now + 1);
    assertThat(story.own(VoteKind.PREVOTE)).containsExactly(block.id());
  }

  private List<BlockId> precommitted() {
    return story.node.heldVotes(1).stream()
        .filter(votes -> votes.ballot().kind() == VoteKind.PRECOMMIT)
        .map(votes -> votes.ballot().target())
        .toList();
  }
}
