package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PASSED_PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.pair.partner.RemoteKeys;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.Heard;
import kestrel.protocol.pair.SignerMessage.Sign;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules for twins, passes and expiry, on a node whose keys a signer holds. */
class BehindSignerTest {
  @ParameterizedTest
  @CsvSource({"19, true", "20, false"})
  void behindASignerANodeAnswersItsPartnerOnlyUntilTheLockHasPassed(long slot, boolean answers) {
    Story story = new Story(4, 0);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    story.node.expiry().setRules(new StakeRules(0, 20));
    story.atSlot(slot);
    story.effects.clear();

    Ballot ballot = new Ballot(story.node.position(), VoteKind.PROPOSAL, story.genesis.id());
    story.fromSigner(new Wish.ToVote(ballot, List.of()));

    assertThat(story.toSigner(Answer.class)).hasSize(answers ? 1 : 0);
  }

  @Test
  void aPairAtWorkAnswersAHeartbeatOnceItsSignerDisownsIt() {
    Story story = new Story(4);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    for (int block = 0; block < 4; block++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    story.effects.clear();
    story.beat(0);
    assertThat(story.toSigner(Sign.class)).isEmpty();

    story.fromSigner(story.toSigner(Heard.class).getFirst());
    assertThat(story.toSigner(Sign.class)).hasSize(1);
    assertThat(story.isVoting()).isTrue();
  }

  @Test
  void aPairThatWasCutOffFromItsSignerGivesWayToTheStandby() {
    Story story = new Story(4);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    for (int block = 0; block < 4; block++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    story.connectToSigner(0);
    story.effects.clear();
    story.beat(0);
    story.fromSigner(story.toSigner(Heard.class).getFirst());
    story.nextBlock();

    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
    assertThat(story.toSigner(Wish.class)).allMatch(Wish::isKeyless);
  }

  @Test
  void aPairThatStartsGivesWayToATwinButNotToItself() {
    Story story = new Story(4);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    story.nextBlock();
    story.beat(0);
    assertThat(story.node.status().keys().getFirst().contested()).isFalse();

    story.fromSigner(story.toSigner(Heard.class).getFirst());
    assertThat(story.node.status().keys().getFirst().contested()).isTrue();
  }

  @Test
  void aPairsNodeConsentsToAPassOnlyOnceItsOwnVoteHasHadItsChance() {
    Story story = new Story(4);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    assertThat(answerToAPass(story, story.genesis)).isEqualTo(Reply.CONSENT);

    story.workUntilVoting();

    assertThat(answerToAPass(story, story.finalized())).isEqualTo(Reply.Wait.BETTER);
    story.at(story.now + 3 * Story.T);
    assertThat(lastAnswer(story)).isEqualTo(Reply.CONSENT);
  }

  @Test
  void itConsentsToAPassForAnEstimateOfAFutureSlot() {
    Story story = new Story(4);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    story.atSlot(1);
    Header early = story.valid(story.block(story.genesis, story.slotWhere(1, 0, 50)));
    story.prevote(early, 1, 2, 3);
    story.precommit(early, 1, 2);
    story.precommit(story.genesis, 3);

    assertThat(answerToAPass(story, early)).isEqualTo(Reply.CONSENT);
  }

  private static Reply answerToAPass(Story story, Header target) {
    Ballot pass = new Ballot(story.node.position(), PASSED_PREVOTE, target.id());
    story.fromSigner(new Wish.ToVote(pass, List.of(story.set.member(0))));
    return lastAnswer(story);
  }

  private static Reply lastAnswer(Story story) {
    return story.toSigner(SignerMessage.Answer.class).getLast().reply();
  }
}
