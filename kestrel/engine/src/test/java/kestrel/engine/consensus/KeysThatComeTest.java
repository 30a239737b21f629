package kestrel.engine.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.engine.api.Effect;
import kestrel.engine.validator.Tenure;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.SigningLog;
import org.junit.jupiter.api.Test;

/** S11.1: member 0's key comes to a node that has long been caught up. */
class KeysThatComeTest {
  private final Story story = new Story(4);
  private final SigningLog log = SigningLog.empty(story.set.member(0), true);

  KeysThatComeTest() {
    story.atSlot(1);
    story.restart();
    story.work(3);
  }

  @Test
  void itResumesOnlyOnWhatWasSignedAfterItCameAndThenPasses() {
    Challenge own = story.bring(0, log);
    story.idle(8, 1, 2, 3);
    assertThat(story.node.isCaughtUp()).isTrue();
    assertThat(story.isVoting()).isFalse();

    story.echoOnce(own);
    story.nextBlock();
    story.idle(2, 1, 2, 3);

    assertThat(story.keyState().passing()).isTrue();
    assertThat(story.cast).isNotEmpty().allMatch(vote -> vote.ballot().kind().isPass());
  }

  @Test
  void aVoteThatTheNodeHeldBeforeAndThatTheLogLacksTakesItsTrust() {
    story.prevote(story.nextBlock(), 0);

    story.bring(0, log);

    assertThat(story.logOf(0).trusted()).isFalse();
  }

  @Test
  void aClaimInABlockThatCameBeforeItFencesIt() {
    story.claimElsewhere();
    story.nextBlock();

    story.bring(0, log);

    assertThat(story.keyState().tenure()).isEqualTo(Tenure.FENCED);
  }

  @Test
  void theKeysDoNotChangeWhileTheFinalizedBlockIsMovingNorThatWhileTheyDo() {
    story.slowDown(Effect.Finalize.class::isInstance);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.node.wantKeyChange();
    story.settle();
    assertThat(story.effects(Effect.ChangeKeys.class)).isEmpty();

    story.finishOne();
    story.finalizeBy(story.nextBlock(), 1, 2, 3);

    assertThat(story.effects(Effect.ChangeKeys.class)).hasSize(1);
    assertThat(story.unanswered()).isEmpty();
  }
}
