package kestrel.engine.consensus;

import static java.util.Objects.requireNonNull;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.Test;

/**
 * T is a whole slot, as on the fast preset. Member 3 casts no vote, and seals two blocks a turn.
 */
class SplitRoundsTest {
  private static final int LIAR = 3;

  /** Finality may lag by 2U. */
  private static final int MAX_LAG_SLOTS = 4;

  private final Story story =
      new Story(
          EngineLimits.NODE, new ChainParams.Timings(Story.SLOT, Story.SLOT, 2 * Story.SLOT), 4, 0);

  @Test
  void finalityKeepsUpThoughOneRoundIsSplit() {
    assertThat(lagAfterSplitting(1)).isLessThanOrEqualTo(MAX_LAG_SLOTS);
  }

  @Test
  @KnownBug(value = "split-rounds-on-short-slots", failsWith = "the lag")
  void orTwoRunning() {
    assertThat(lagAfterSplitting(2)).as("the lag").isLessThanOrEqualTo(MAX_LAG_SLOTS);
  }

  /** In slots, when the node prevotes in the next round. */
  private long lagAfterSplitting(int rounds) {
    story.slowDown(Effect.Build.class::isInstance);
    long slot = story.slotWhere(LIAR, 0, 2);
    while (story.slotWhere(LIAR, 0, slot) != slot + 1) {
      slot = story.slotWhere(LIAR, 0, slot);
    }
    story.atSlot(slot - 1);
    Header last = story.valid(story.block(story.genesis, slot - 1));
    story.finalizeBy(last, 1, 2, LIAR);

    story.at(Story.PARAMS.slotStartMillis(slot) + Story.T);
    for (int round = 0; round < rounds; round++) {
      split(last);
    }
    long round = story.node.position().round();
    while (story.cast.getLast().ballot().position().round() < round) {
      story.at(story.now + Story.T);
    }
    return story.node.clock().slot() - story.finalized().slot();
  }

  /** Member 2 is shown a rival of the block that the node and member 1 prevote. */
  private void split(Header last) {
    long slot = story.node.clock().slot();
    long round = story.node.position().round();
    Header rival = story.block(last, slot);
    story.valid(story.block(story.node.head(), slot));
    story.prevote(requireNonNull(story.node.findHeader(story.own(PREVOTE).getLast().hash())), 1);
    story.prevote(story.valid(rival), 2);
    story.at(story.now + Story.SLOT);
    story.precommit(last, 1, 2);
    assertThat(story.node.position().round()).isEqualTo(round + 1);
  }
}
