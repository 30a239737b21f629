package kestrel.engine.consensus;

import static kestrel.protocol.vote.VoteKind.PRECOMMIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.Commitment;
import kestrel.protocol.vote.Beat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * S4 and S7.1: members 1 and 2 precommit a block in a round of which member 0 hears no vote. With
 * member 3's precommit, that block may be final.
 */
class CommitmentsTest {
  private final Story away = new Story(4, 0);
  private final Story first = new Story(4, 1);
  private final Story second = new Story(4, 2);

  @BeforeEach
  void finalizeABlock() {
    Header block = away.block(away.genesis, 1);
    for (Story each : List.of(first, second)) {
      each.slowDown(Effect.Build.class::isInstance);
    }
    for (Story each : List.of(away, first, second)) {
      each.now = Story.PARAMS.slotStartMillis(1);
      each.finalizeBy(each.valid(block), 0, 1, 2, 3);
    }
    away.idle(10);
  }

  @Test
  void aQuorumThatHasPrecommittedAStandbysClaimDoesNotKeepUpTheLease() {
    away.claimElsewhere();
    Header claiming = precommitABlock();

    assertThat(sealsBackedBy(first, second)).isEmpty();
    away.headerOnly(claiming);
    assertThat(sealsBackedBy(first, second)).isEmpty();
  }

  @Test
  void norDoesOneThatHasFinalizedTheClaimAndIsStillInThatRound() {
    away.claimElsewhere();
    Header claiming = precommitABlock();
    List.of(first, second).forEach(each -> each.justify(2, claiming));

    assertThat(sealsBackedBy(first, second)).isEmpty();
  }

  /** Its F is so recent that its own lease has not run out, but the replaced machine's has. */
  @Test
  void norOneThatRestartsThereWithFarMoreFinalized() {
    away.claimElsewhere();
    Header claiming = away.headerOnly(precommitABlock());
    Header later = away.headerOnly(away.block(claiming, away.node.clock().slot()));
    first.now = away.now;
    first.justify(9, first.valid(later));
    first.restart();
    first.beats.clear();

    assertThat(sealsBackedBy(first)).isEmpty();
  }

  @Test
  void norDoesOneOfThemWhoseHeadHasMovedToTheReplacedMachinesFork() {
    away.claimElsewhere();
    Header claiming = precommitABlock();
    moveToTheOtherFork(first);

    assertThat(sealsBackedBy(first)).isEmpty();
    away.headerOnly(claiming);
    assertThat(sealsBackedBy(first)).isEmpty();
  }

  @Test
  void aQuorumDoesOnceTheBlockIsTheGhostAndHasNoSuchClaim() {
    Header block = away.headerOnly(precommitABlock());
    assertThat(sealsBackedBy(first, second)).isEmpty();

    away.prevote(block, 1, 2, 3);

    assertThat(sealsBackedBy(first, second)).isNotEmpty();
  }

  /** The node cannot tell another key's claim, so it takes the backers' word that there is none. */
  @Test
  void fewerDoOnlyOnceItIsTheGhostAndOnTheirChains() {
    moveToTheOtherFork(first);
    Header block = away.valid(away.block(away.node.head(), away.node.clock().slot()));
    first.prevote(first.valid(block), 0, 2, 3);
    assertThat(first.own(PRECOMMIT)).endsWith(block.id());
    first.beats.clear();
    assertThat(sealsBackedBy(first)).isEmpty();

    away.prevote(block, 1, 2, 3);
    assertThat(sealsBackedBy(first)).isNotEmpty();
  }

  @Test
  @KnownBug(value = "side-off-its-ghost", failsWith = "the side's seals")
  void aSideGoesOnSealingThoughItsBestForkLacksTheGhost() {
    Header block = precommitABlock();
    away.prevote(away.valid(block), 1, 2, 3);
    moveToTheOtherFork(first);

    assertThat(sealsBackedBy(first)).as("the side's seals").isNotEmpty();
  }

  /**
   * Of seven members, all but 0 and 3 precommit a change block with the claim of member 3's
   * standby. That and two newcomers are a quorum of the next set, and can replace member 0.
   */
  @Test
  void aMemberThatItsSetsLastBlockHasReplacedKeepsUpNoLease() {
    Story story = new Story(7, 0);
    story.now = Story.PARAMS.slotStartMillis(1);
    story.finalizeBy(story.valid(story.block(story.genesis, 1)), 1, 2, 4, 5, 6);
    story.idle(10);
    List<Key> next =
        List.of(
            story.set.member(0),
            story.set.member(3),
            story.strangers(0).member(0),
            story.strangers(1).member(0));
    story.echoOnce(story.secretOf(3).claim(1, 7).toChallenge());
    Header change = story.headerOnly(story.block(story.finalized(), 2, 0, new ValidatorSet(next)));
    Challenge commitment = Commitment.to(change.hash()).toChallenge(0);
    story.sealed.clear();

    for (int step = 0; step < 6 * 30; step++) {
      story.at(story.now + Story.T);
      long slot = story.node.clock().slot();
      story.node.heartbeats(
          Stream.of(1, 2, 4).map(member -> story.heartbeatOf(member, slot, commitment)).toList());
      story.beat(3);
    }

    assertThat(story.sealed).isEmpty();
  }

  @Test
  void aKeyThatHasPrecommittedItsOwnStandbysClaimBacksNobodyFromAnotherFork() {
    away.echoOnce(away.secretOf(1).claim(1, 7).toChallenge());
    precommitABlock();
    moveToTheOtherFork(first);

    first.idle(8);

    assertThat(first.beats.getLast().beat().standing()).isEqualTo(Beat.Standing.UNTRUSTED);
  }

  /** Its commitment names the ghost, so that alone does not show that a key has read the ghost. */
  @Test
  void norDoesOneThatHasSinceLostThatBlock() {
    away.echoOnce(away.secretOf(1).claim(1, 7).toChallenge());
    Header block = precommitABlock();
    away.prevote(away.valid(block), 1, 2, 3);
    first.restartFromGenesis(null);
    first.finalizeBy(first.valid(away.finalized()), 0, 1, 2, 3);

    assertThat(sealsBackedBy(first)).isEmpty();
    Beat last = first.beats.getLast().beat();
    assertThat(last.standing()).isEqualTo(Beat.Standing.SILENT);
    assertThat(Commitment.in(last.challenge())).isEqualTo(Commitment.to(block.hash()));
  }

  @Test
  void aCommittedKeyThatRestartsResumesByAnEchoOfItsCommitment() {
    Header block = precommitABlock();
    first.idle(10);
    first.restart();
    first.idle(2);
    first.beatIn(first.node.clock().slot(), 0, 2, 3);
    assertThat(first.isVoting()).isFalse();

    away.echoOnce(first.beats.getLast().beat().challenge());
    first.valid(away.block(block, first.node.clock().slot()));
    first.idle(1);
    first.beatIn(first.node.clock().slot(), 2, 3);

    assertThat(first.isVoting()).isTrue();
  }

  @Test
  void noPeerCanHaveAKeyCarryACommitment() {
    first.node.carry(new Challenge(-1, 1));

    first.idle(3);

    assertThat(first.beats).map(each -> each.beat().challenge()).containsOnly(Challenge.NONE);
  }

  private Header precommitABlock() {
    return precommit(away.block(away.finalized(), 2));
  }

  private Header precommit(Header block) {
    for (Story each : List.of(first, second)) {
      each.now = Story.PARAMS.slotStartMillis(2);
      each.prevote(each.valid(block), each.equals(first) ? 2 : 1, 3);
      assertThat(each.own(PRECOMMIT)).endsWith(block.id());
    }
    return block;
  }

  private void moveToTheOtherFork(Story member) {
    member.at(away.now);
    away.sealed.forEach(member::valid);
    assertThat(member.node.head()).isEqualTo(away.node.head());
  }

  private List<Header> sealsBackedBy(Story... backers) {
    away.sealed.clear();
    for (int step = 0; step < 6 * 12; step++) {
      away.at(away.now + Story.T);
      for (Story backer : backers) {
        backer.at(away.now);
        away.node.heartbeats(backer.beats);
      }
    }
    return away.sealed;
  }
}
