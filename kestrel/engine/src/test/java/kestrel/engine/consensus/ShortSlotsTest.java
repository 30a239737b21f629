package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.engine.api.EngineLimits;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams.Timings;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;

/** T is longer than a slot, as in the fast preset. */
class ShortSlotsTest {
  private static final Timings TIMINGS = new Timings(2 * Story.SLOT, Story.SLOT, 4 * Story.SLOT);

  private final Story story = new Story(EngineLimits.NODE, TIMINGS, 4, 0);

  @Test
  void splitPrevotesWaitOneSlotForAMemberThatIsDown() {
    Header block = story.nextBlock();
    long wokeMillis = story.now;
    story.prevote(block, 1);
    story.prevote(story.genesis, 2);

    story.at(wokeMillis + Story.SLOT - 1);
    assertThat(precommitted()).isEmpty();
    story.at(wokeMillis + Story.SLOT);
    assertThat(precommitted()).containsExactly(story.genesis.id());
  }

  private List<BlockId> precommitted() {
    return story.node.heldVotes(1).stream()
        .filter(votes -> votes.ballot().kind() == VoteKind.PRECOMMIT)
        .map(votes -> votes.ballot().target())
        .toList();
  }
}
