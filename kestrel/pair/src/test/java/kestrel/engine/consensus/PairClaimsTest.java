package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static kestrel.protocol.vote.VoteKind.PROPOSAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.validator.Tenure;
import kestrel.pair.partner.RemoteKeys;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.pair.ClaimMessage;
import kestrel.protocol.pair.ClaimMessage.Admitted;
import kestrel.protocol.pair.ClaimMessage.Overtaken;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.SignerMessage.Answer;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Keys;
import kestrel.protocol.pair.SignerMessage.Pair;
import kestrel.protocol.pair.SignerMessage.Partner;
import kestrel.protocol.pair.SignerMessage.Voted;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.Commitment;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node makes and reads claims through a signer, which the test plays (G13). */
class PairClaimsTest {

  private final Story story = new Story(4);
  private final Key key = story.set.member(0);
  private final ClaimSecret secret = story.secretOf(0);

  PairClaimsTest() {
    story.atSlot(1);
    story.restartBehindSigner(0, RemoteKeys::forNode);
  }

  @Test
  void aKeyVotesOnceTheClaimThatItsSignerDrewIsFinal() {
    story.signer().isFrozen = true;
    story.finalizeNextSlot();
    story.finalizeNextSlot();
    assertThat(story.isVoting()).isFalse();

    story.signer().isFrozen = false;
    story.work(4);

    assertThat(story.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
    assertThat(story.toSigner(Admitted.class))
        .map(Admitted::claim)
        .isEqualTo(story.signer().term.later());
  }

  @Test
  void aKeyThatComesInTheSameRunDoesNotResumeButIsAdmitted() {
    tellKeys();
    story.work(3);
    tellKeys(key);
    story.signer().tellTerms(Claim.ZERO);
    story.idle(8, 1, 2, 3);
    assertThat(story.isVoting()).isFalse();

    story.workUntilVoting();
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
  }

  @Test
  void theBlocksAboveTheFinalizedOneAreReadAgainForAKeyThatComes() {
    beAdmitted();
    story.claimElsewhere();
    story.prevote(story.nextBlock(), 1, 2, 3);
    ClaimMessage.Read answered = story.toSigner(ClaimMessage.Read.class).getLast();

    tellKeys(key, story.set.member(1));

    assertThat(story.toSigner(ClaimMessage.Read.class))
        .filteredOn(read -> read.values().equals(answered.values()))
        .hasSize(2);
  }

  private void tellKeys(Key... held) {
    story.fromSigner(
        new SignerMessage.Keys(
            story.genesis.hash(),
            new Challenge(4, 4),
            Stream.of(held).map(each -> new SignerMessage.Keys.Trust(each, true)).toList()));
  }

  @Test
  void itWishesNothingOnAnUnreadBlockThoughFinalityGoesOn() {
    beAdmitted();
    Claim standbys = story.claimElsewhere();
    Position before = story.node.position();
    story.signer().isFrozen = true;

    story.finalizeNextSlot();
    Header last = story.finalizeNextSlot();
    assertThat(story.finalized()).isEqualTo(last);
    story.signer().isFrozen = false;
    story.work(2);

    assertThat(wishedPositions()).isNotEmpty().noneMatch(position -> position.isAfter(before));
    assertThat(story.toSigner(Overtaken.class)).containsExactly(new Overtaken(key, standbys));
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.OVERTAKEN);
  }

  @Test
  void itNeitherWishesNorConsentsOnceAForeignClaimIsInTheEstimate() {
    beAdmitted();
    Header claiming = fenceTheEstimate();

    Ballot next = new Ballot(story.node.position(), PROPOSAL, claiming.id());
    story.fromSigner(new Wish.ToVote(next, List.of(key)));

    assertThat(story.keyState().tenure()).isEqualTo(Tenure.FENCED);
    assertThat(story.toSigner(Answer.class).getLast().reply()).isEqualTo(Reply.Wait.BETTER);
    assertThat(wishedPositions()).doesNotContain(next.position());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itHasItsSignerReadWhatItsBackersPrecommittedBeforeItDrafts(boolean isReplaced) {
    beAdmitted();
    story.slowDown(Effect.Build.class::isInstance);
    story.at(story.now + 20 * Story.SLOT);
    long base = story.finalized().number();
    story.echoOnce(story.secretOf(isReplaced ? 0 : 3).claim(base, 7).toChallenge());
    Header block = story.headerOnly(story.block(story.finalized(), story.finalized().slot() + 1));
    Challenge value = Commitment.to(block.hash()).toChallenge(0);
    story.prevote(block, 1, 2, 3);
    story.effects.clear();

    for (int step = 0; step < 6 * 12; step++) {
      story.at(story.now + Story.T);
      long slot = story.node.clock().slot();
      Beat beat = new Beat(story.node.position(), slot, block.hash(), value, Beat.Standing.VOTING);
      story.node.heartbeats(
          Stream.of(1, 2, 3)
              .map(member -> story.heartbeat(story.set.member(member), beat))
              .toList());
    }

    assertThat(story.effects(Effect.Build.class).isEmpty()).isEqualTo(isReplaced);
  }

  @Test
  void aWithdrawalThatAMemberCarriesLiftsTheFence() {
    beAdmitted();
    Claim standbys =
        Claim.of(
            fenceTheEstimate().echo().stream()
                .filter(story.signer()::isClaim)
                .findAny()
                .orElseThrow());

    Challenge withdrawal = secret.withdrawalOf(standbys);
    story.node.heartbeats(List.of(story.heartbeatOf(1, story.node.clock().slot(), withdrawal)));
    story.settle();

    assertThat(story.keyState().tenure()).isEqualTo(Tenure.UNADMITTED);
  }

  @Test
  void soDoesOneThatComesOnceTheClaimIsFinalAndTheNodeHasStartedAnew() {
    beAdmitted();
    Claim standbys = story.claimElsewhere();
    story.finalizeBy(story.nextBlock(), 1, 2, 3);
    distrust();
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.OVERTAKEN);

    Challenge withdrawal = secret.withdrawalOf(standbys);
    story.node.heartbeats(List.of(story.heartbeatOf(1, story.node.clock().slot(), withdrawal)));
    story.settle();

    assertThat(story.signer().term.knows(standbys)).isTrue();
    assertThat(story.keyState().tenure()).isEqualTo(Tenure.UNADMITTED);
  }

  @Test
  void aStandbyWhoseClaimIsNeverFinalWithdrawsIt() {
    distrust();
    story.echoOnce(story.node.freshness().challenge());
    for (int slot = 0; slot < 8 && story.keyState().claim() == null; slot++) {
      story.work(1);
    }

    story.atSlot(story.node.clock().slot() + 17);
    story.at(story.now + 3 * Story.T);

    assertThat(story.node.unechoedClaims())
        .containsExactly(secret.withdrawalOf(story.signer().term.later().getLast()));
  }

  @Test
  void aNodeThatLosesItsSignerMustBeAdmittedAgain() {
    beAdmitted();

    story.node.arrived(story.node.showHolder(new Event.SignerLost()));

    assertThat(story.isVoting()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSignerIsToldOfAClaimThatWasFinalizedWhileItWasAway(boolean isLostFirst) {
    beAdmitted();
    Claim standbys = story.claimElsewhere();
    story.signer().isFrozen = true;
    story.work(isLostFirst ? 0 : 2);
    story.node.arrived(story.node.showHolder(new Event.SignerLost()));
    story.work(4);

    story.signer().isFrozen = false;
    story.connectToSigner(0);
    story.work(1);

    assertThat(story.toSigner(Overtaken.class)).containsExactly(new Overtaken(key, standbys));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 100})
  void soIsOneWhoseNodeHasRestartedSince(int slots) {
    beAdmitted();
    Claim standbys = story.claimElsewhere();
    story.signer().isFrozen = true;
    story.node.arrived(story.node.showHolder(new Event.SignerLost()));
    story.work(slots);
    story.restart();

    story.signer().isFrozen = false;
    story.connectToSigner(0);
    story.work(1);

    assertThat(story.toSigner(Overtaken.class)).containsExactly(new Overtaken(key, standbys));
  }

  @Test
  void soIsOneThatRanWithoutItsKeyMeanwhile() {
    beAdmitted();
    story.fromSigner(new Keys(story.genesis.hash(), new Challenge(4, 6), List.of()));
    Claim standbys = story.claimElsewhere();
    story.work(4);

    story.connectToSigner(0);
    story.work(1);

    assertThat(story.toSigner(Overtaken.class)).containsExactly(new Overtaken(key, standbys));
  }

  @Test
  void soItIsHoweverManyOtherClaimsCameBeforeAndAfter() {
    beAdmitted();
    story.node.arrived(story.node.showHolder(new Event.SignerLost()));
    finalizeOtherKeysClaims();
    Claim standbys = story.claimElsewhere();
    finalizeOtherKeysClaims();

    story.connectToSigner(0);
    for (int step = 0; step < 24; step++) {
      story.at(story.now + Story.T);
    }

    assertThat(story.toSigner(Overtaken.class)).containsExactly(new Overtaken(key, standbys));
  }

  @Test
  void aNodeThatLacksBlocksWhichTheLogMissedTrustsItOnlyOnceAdmitted() {
    beAdmitted();
    story.node.arrived(story.node.showHolder(new Event.SignerLost()));
    story.oldestHeader = story.work(4).getLast().number();

    story.connectToSigner(0);
    assertThat(story.keyState().trusted()).isFalse();

    beAdmitted();
    assertThat(story.keyState().trusted()).isTrue();
  }

  @Test
  void aLogThatComesToBeTrustedIsReadForThen() {
    beAdmitted();
    story.node.arrived(story.node.showHolder(new Event.SignerLost()));
    Claim standbys = story.claimElsewhere();
    story.work(2);
    distrust();

    story.fromSigner(
        new Keys(story.genesis.hash(), new Challenge(4, 5), List.of(new Keys.Trust(key, true))));

    assertThat(story.toSigner(Overtaken.class)).containsExactly(new Overtaken(key, standbys));
  }

  @Test
  void aRestartedNodeTakesNoClaimOfItsOwnLogForAStandbys() {
    beAdmitted();
    story.restart();

    story.connectToSigner(0);
    story.work(4);

    assertThat(story.toSigner(Overtaken.class)).isEmpty();
    assertThat(story.isVoting()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyDraftsAtOnceOnlyIfItsPartnerHeldItAllAlong(boolean isCovered) {
    story.slowDown(Effect.Build.class::isInstance);
    beAdmitted();
    story.signer().tellTerms(isCovered ? story.signer().term.later().getLast() : Claim.ZERO);
    story.fromSigner(new Pair(Partner.ALONE, true, List.of(), ""));

    for (int step = 0; step < 6 * 4; step++) {
      story.at(story.now + Story.T);
    }

    assertThat(story.effects(Effect.Build.class).isEmpty()).isNotEqualTo(isCovered);
  }

  @Test
  void aNodeConsentsToADraftPastTheLeaseOnlyOnceMembersBackTheKey() {
    story.slowDown(Effect.Build.class::isInstance);
    beAdmitted();
    long slot = story.slotWhere(0, 0, story.finalized().slot() + Story.LEASE_SLOTS);
    story.atSlot(slot);
    Header header =
        Wish.ToSeal.draftOf(
            new UnsealedHeader(
                story.finalized().hash(),
                story.finalized().number() + 1,
                Hash.ZERO,
                Body.EMPTY.root(),
                slot,
                0,
                null));
    Wish.ToSeal draft = new Wish.ToSeal(key, new Block(header, Body.EMPTY));
    story.node.arrived(story.node.showHolder(new Event.DraftTried(draft.id(), Reply.CONSENT)));

    story.fromSigner(draft);
    assertThat(story.toSigner(Answer.class).getLast().reply()).isEqualTo(Reply.Wait.BETTER);
    story.at(story.now + Story.T / 4);
    assertThat(story.toSigner(AskVotes.class)).as("since its F may be behind").isNotEmpty();

    story.beat(1, 2);
    assertThat(story.toSigner(Answer.class).getLast().reply()).isEqualTo(Reply.CONSENT);
  }

  @Test
  void aKeyEndsARoundWhoseGhostItsPartnerHasSinceRefused() {
    story.slowDown(Effect.Build.class::isInstance);
    beAdmitted();
    Header block = story.nextBlock();
    story.fromSigner(
        new Voted(story.vote(key, new Ballot(story.node.position(), PREVOTE, block.id()))));
    story.fromSigner(new Pair(Partner.PRESENT, false, List.of(block.hash()), "a dispute"));
    story.prevote(block, 1, 2);

    story.idle(20, 1, 2);

    assertThat(story.toSigner(Wish.ToVote.class))
        .map(Wish.ToVote::ballot)
        .as("a wish to end the round")
        .filteredOn(vote ->
            vote.position().equals(story.node.position()) && vote.kind().stage() == PRECOMMIT)
        .containsOnly(
            new Ballot(story.node.position(), PRECOMMIT.passed(), story.finalized().id()));
  }

  /** Member 3 is down, and the others precommitted the block before the partner came back. */
  @Test
  @KnownBug(value = "returning-node-bans-prevoted-block", failsWith = "a wish in the next round")
  void soItDoesTheNextRoundIfThatBlockIsTheEstimate() {
    story.slowDown(Effect.Build.class::isInstance);
    beAdmitted();
    Header block = story.nextBlock();
    Position before = story.node.position();
    story.fromSigner(new Voted(story.vote(key, new Ballot(before, PREVOTE, block.id()))));
    story.fromSigner(new Pair(Partner.PRESENT, false, List.of(block.hash()), "a dispute"));
    story.finalizeBy(block, 1, 2);
    Ballot pass = new Ballot(before, PRECOMMIT.passed(), story.finalized().id());
    story.fromSigner(new Voted(story.vote(key, pass)));
    assertThat(story.node.position().isAfter(before)).isTrue();

    story.idle(20, 1, 2);

    assertThat(wishedPositions()).as("a wish in the next round").contains(story.node.position());
  }

  /** Member 3 prevotes a standby's claim, and precommits below it. */
  private Header fenceTheEstimate() {
    story.claimElsewhere();
    Header claiming = story.nextBlock();
    story.precommit(story.finalized(), 3);
    story.prevote(claiming, 1, 2, 3);
    story.precommit(claiming, 1, 2);
    return claiming;
  }

  private void beAdmitted() {
    story.workUntilVoting();
    story.work(1);
  }

  private List<Position> wishedPositions() {
    return story.toSigner(Wish.ToVote.class).stream()
        .filter(wish -> !wish.isKeyless() && wish.ballot().kind() == PREVOTE)
        .map(wish -> wish.ballot().position())
        .toList();
  }

  private void distrust() {
    story.fromSigner(
        new Keys(story.genesis.hash(), new Challenge(4, 5), List.of(new Keys.Trust(key, false))));
  }

  private void finalizeOtherKeysClaims() {
    for (int block = 0; block < 3; block++) {
      for (int run = 1; run <= 1000; run++) {
        story.echoOnce(new Claim(story.finalized().number(), run, 0).toChallenge());
      }
      story.work(1);
    }
  }
}
