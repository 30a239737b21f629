package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static kestrel.protocol.vote.VoteKind.PROPOSAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.pair.partner.RemoteKeys;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.protocol.pair.SignerMessage.Sealed;
import kestrel.protocol.pair.SignerMessage.ShowVotes;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node behind a signer tells its partner, and takes from it (G3, G5). */
class PartnerTest {
  private static final BlockId UNKNOWN = new BlockId(new Hash(1, 2, 3, 4), 5000);

  private final Story story = new Story(4);

  @Test
  void aNodeThatStartsFarBehindIsNotWaitedForButStillAsks() {
    story.atSlot(17);
    story.restartBehindSigner(0, RemoteKeys::forNode);

    assertThat(answerTo(story.node.position(), UNKNOWN)).isEqualTo(Reply.Wait.WORK);
    story.at(story.now + Story.T);
    assertThat(story.toSigner(AskBlock.class)).contains(new AskBlock(UNKNOWN.hash()));
  }

  @Test
  void aNodeThatIsFarBehindStillDisagreesOnVotes() {
    story.atSlot(17);
    story.restartBehindSigner(0, RemoteKeys::forNode);

    Position later = new Position(story.node.position().setId(), 9);
    assertThat(answerTo(later, story.genesis.id())).isEqualTo(Reply.Wait.VOTES);
  }

  @Test
  void noStallMakesANodeFarBehindUntilItHasBeenAbsent() {
    story.atSlot(16);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    story.atSlot(100);
    assertThat(answerTo(story.node.position(), UNKNOWN)).isEqualTo(Reply.Wait.BLOCK);

    story.fromSigner(new Pair(Partner.ALONE, false, List.of(), ""));
    story.fromSigner(new Pair(Partner.PRESENT, false, List.of(), ""));
    assertThat(answerTo(story.node.position(), UNKNOWN)).isEqualTo(Reply.Wait.WORK);

    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    assertThat(answerTo(story.node.position(), UNKNOWN)).isEqualTo(Reply.Wait.BLOCK);
  }

  @Test
  void aNodeThatRestartsInALongStallIsStillWaitedFor() {
    story.atSlot(17);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    story.beat(1, 2, 3);

    assertThat(answerTo(story.node.position(), new BlockId(UNKNOWN.hash(), 1)))
        .isEqualTo(Reply.Wait.BLOCK);
  }

  @Test
  void membersThatAreFewOrFurtherOnOrUntrustedLeaveANodeFarBehind() {
    story.atSlot(17);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    Position here = story.node.position();
    Position later = new Position(here.setId(), 9);

    story.beat(1);
    beat(2, later, Beat.Standing.VOTING);
    beat(3, here, Beat.Standing.UNTRUSTED);

    assertThat(answerTo(here, UNKNOWN)).isEqualTo(Reply.Wait.WORK);
  }

  /** Its partner and their signer would go on without it. */
  @Test
  void aSignersQuorumDoesNotSpareANodeItsCopies() {
    Story alone = new Story(1);
    alone.restartBehindSigner(0, RemoteKeys::forNode);
    for (int block = 0; block < 3; block++) {
      alone.finalizeBy(alone.nextBlock(), 0);
    }
    alone.fromSigner(new Pair(Partner.PRESENT, false, List.of(), ""));
    assertThat(alone.node.keyStates()).allMatch(key -> key.member() && key.voting()).hasSize(1);
    assertThat(alone.node.isSufficient()).isFalse();
  }

  @Test
  void aNodesOwnKeysAreNotLevelWithIt() {
    story.atSlot(17);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    story.beat(0, 1);

    assertThat(answerTo(story.node.position(), UNKNOWN)).isEqualTo(Reply.Wait.WORK);
  }

  @Test
  void aNodeIsNotWaitedForWhileOverAThirdVoteBeyondItsReach() {
    story.atSlot(100);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    List<Header> chain = story.chainOn(story.genesis, 65);
    Position later = new Position(story.node.position().setId(), 40);

    story.send(story.votes(PREVOTE, 40, chain.get(64), 1));
    story.send(story.votes(PREVOTE, 40, chain.get(65), 2));
    assertThat(answerTo(later, chain.get(65).id())).isEqualTo(Reply.Wait.VOTES);

    story.send(story.votes(PREVOTE, 40, chain.get(65), 3));
    assertThat(answerTo(later, chain.get(65).id())).isEqualTo(Reply.Wait.WORK);

    story.finalizeBy(chain.get(1), 1, 2, 3);
    Position furtherOn = new Position(later.setId(), 50);
    assertThat(answerTo(furtherOn, chain.get(65).id())).isEqualTo(Reply.Wait.VOTES);
  }

  @Test
  void aShowMakesANodeCheckOnlyAFewVotesOfEachMember() {
    story.restartBehindSigner(0, RemoteKeys::forNode);
    List<Vote> shown = new ArrayList<>();
    for (int round = 1; round <= 100; round++) {
      shown.addAll(story.votes(PREVOTE, round, story.genesis, 1, 1));
    }
    shown.addAll(story.votes(PREVOTE, 1, story.genesis, 2));

    story.fromSigner(new ShowVotes(shown));

    assertThat(story.effects(Effect.CheckShown.class).getFirst().votes())
        .hasSize(11)
        .endsWith(shown.getLast());
  }

  /** The same root stands for the inherent in the header, or at the end of the body (E6). */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSealedHeaderTakesADraftsBodyOnlyIfItsInherentAgrees(boolean agrees) {
    long slot = story.slotWhere(0, 0, 0);
    story.atSlot(slot);
    story.restartBehindSigner(0, RemoteKeys::forNode);
    Key key = story.set.member(0);
    Transaction time = Transaction.ofContent(new byte[] {4, 9, 0});
    UnsealedHeader real = story.block(story.genesis, slot).unsealed().over(Body.EMPTY, time);
    Body body = agrees ? Body.EMPTY : new Body(List.of(time));
    Header draft = Wish.ToSeal.draftOf(agrees ? real : real.over(body, null));
    assertThat(draft.bodyRoot()).isEqualTo(real.bodyRoot());
    Header sealed = story.seal(key, real);

    story.fromSigner(new Wish.ToSeal(key, new Block(draft, body)));
    story.fromSigner(new Sealed(sealed));

    assertThat(story.effects(Effect.Execute.class).contains(new Effect.Execute(sealed)))
        .isEqualTo(agrees);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 20})
  void aNodeThatWasFrozenDraftsOnceItIsAlone(int slots) {
    workBehindSigner(4);
    freezeFor(slots);

    assertThat(draftsOnceAlone()).isNotEmpty();
  }

  @Test
  void butNotIfAStandbyHasClaimedTheKeyMeanwhile() {
    workBehindSigner(4);
    story.claimElsewhere();
    freezeFor(20);

    assertThat(draftsOnceAlone()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 20})
  void aKeyWhoseSignerWasAwayWaitsOutAStandbysLease(int slots) {
    workBehindSigner(4);
    story.node.arrived(story.node.showHolder(new Event.SignerLost()));
    for (long last = story.node.clock().slot() + slots; story.node.clock().slot() < last; ) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
    story.connectToSigner(0);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);

    long lastLeased = story.finalized().slot() + Story.LEASE_SLOTS;
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    story.finalizeBy(story.nextBlock(), 1, 2, 3);

    assertThat(draftsOnceAlone()).isNotEmpty().allMatch(draft -> draft.slot() > lastLeased);
  }

  private void workBehindSigner(int blocks) {
    story.restartBehindSigner(0, RemoteKeys::forNode);
    for (int block = 0; block < blocks; block++) {
      story.finalizeBy(story.nextBlock(), 1, 2, 3);
    }
  }

  private void freezeFor(int slots) {
    long slot = story.slotWhere(1, 0, story.node.clock().slot() + slots);
    story.atSlot(slot + 1);
    Header recent = story.valid(story.block(story.finalized(), slot));
    long later = story.node.position().round() + 9;
    story.send(story.votes(PREVOTE, later, recent, 0, 1, 2));
    story.send(story.votes(PRECOMMIT, later, recent, 0, 1, 2));
    assertThat(story.finalized()).isEqualTo(recent);
  }

  private List<Effect.Build> draftsOnceAlone() {
    story.slowDown(Effect.Build.class::isInstance);
    story.effects.clear();
    story.fromSigner(new Pair(Partner.ALONE, true, List.of(), ""));
    for (int step = 0; step < 6 * 8; step++) {
      story.at(story.now + Story.T);
    }
    return story.effects(Effect.Build.class);
  }

  private void beat(int member, Position position, Beat.Standing standing) {
    Beat beat = new Beat(position, story.node.clock().slot(), Hash.ZERO, Challenge.NONE, standing);
    story.node.heartbeats(List.of(story.heartbeat(story.set.member(member), beat)));
  }

  private Reply answerTo(Position position, BlockId target) {
    story.fromSigner(new Wish.ToVote(new Ballot(position, PROPOSAL, target), List.of()));
    return story.toSigner(Answer.class).getLast().reply();
  }
}
