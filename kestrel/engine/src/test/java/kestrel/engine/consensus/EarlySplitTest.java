package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.crypto.KnownBug;
import kestrel.protocol.block.Header;
import org.junit.jupiter.api.Test;

/** A slow network is split just after its launch. A side with over f members goes on sealing. */
class EarlySplitTest {
  private final Story story = new Story(4, 0);

  @Test
  void aLaunchedKeyThatWasFrozenSealsThoughNoBlockHasEchoedItsChallenge() {
    story.finalizeBy(story.nextBlock(), 1, 2, 3);

    freeze();

    assertThat(lastSlotSealedBesideOneMember()).isGreaterThan(story.finalized().slot() + 50);
  }

  @Test
  void aFirstFinalityThatComesLateDoesNotUndoTheTimeThatAQuorumBoreOut() {
    story.atSlot(0);
    story.beat(1, 2, 3);
    Header first = story.nextBlock();
    story.atSlot(first.slot() + 6);

    story.finalizeBy(first, 1, 2, 3);

    assertThat(lastSlotSealedBesideOneMember()).isGreaterThan(story.finalized().slot() + 50);
  }

  @Test
  @KnownBug(value = "early-split", failsWith = "its last seal")
  void soDoesOneWhoseFirstBlockIsNotYetFinal() {
    story.atSlot(0);
    story.beat(1, 2, 3);

    assertThat(lastSlotSealedBesideOneMember()).as("its last seal").isGreaterThan(50);
  }

  @Test
  @KnownBug(value = "early-split", failsWith = "its last seal")
  void andOneWhoseKeysHaveNotVotedSinceTheyStarted() {
    story.finalizeBy(story.nextBlock(), 1, 2, 3);

    story.restart();

    assertThat(lastSlotSealedBesideOneMember()).as("its last seal").isGreaterThan(50);
  }

  private void freeze() {
    story.now += 3 * Story.SLOT;
    story.node.tick(story.now);
  }

  private long lastSlotSealedBesideOneMember() {
    for (int step = 0; step < 6 * 60; step++) {
      story.at(story.now + Story.T);
      story.beat(1);
    }
    return story.sealed.stream().mapToLong(Header::slot).max().orElse(0);
  }
}
