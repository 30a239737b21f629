package kestrel.engine.consensus;

import static kestrel.engine.consensus.Original.positionsOf;
import static kestrel.protocol.vote.VoteKind.PREVOTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.crypto.KnownBug;
import kestrel.engine.api.Effect;
import kestrel.engine.consensus.Original.Disk;
import kestrel.engine.validator.Tenure;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.Beat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** S13 to S15 with two real processes of one key, which hear only what the test passes between. */
class TakeoverTest {
  private final Original original = new Original();
  private final Story old = original.story;

  /** A liar that is its only peer leaves out the standby's votes, so it never misses a round. */
  @ParameterizedTest
  @EnumSource
  void aKeyThatIsGivenOldRoundsOneByOneDoesNotVoteWhereItsStandbyHas(Disk disk) {
    Story standby = original.startAnother(disk);
    List<Header> missed = standby.work(12);
    old.slowDown(Effect.Build.class::isInstance);
    old.idle(40);

    for (Header block : missed) {
      old.valid(block);
      old.idle(1);
      old.finalizeBy(block, 1, 2, 3);
    }

    assertThat(old.node.position()).isEqualTo(standby.node.position());
    assertThat(positionsOf(standby)).isNotEmpty().doesNotContainAnyElementsOf(positionsOf(old));
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.OVERTAKEN);
    assertThat(old.keyState().trusted()).isFalse();
  }

  /** The liar also hides that the claim is final, by a precommit of its own for the block below. */
  @Test
  void itStopsOnceTheClaimIsInAnEstimateThoughItSeesNothingFinalized() {
    Story standby = original.startAnother(Disk.COPY);
    Header claiming = standby.work(1).getFirst();
    standby.work(3);
    old.slowDown(Effect.Build.class::isInstance);
    old.at(standby.now);

    old.valid(claiming);
    old.precommit(old.finalized(), 3);
    old.prevote(claiming, 1, 2, 3);
    old.precommit(claiming, 1);
    old.idle(3);

    assertThat(old.finalized()).isEqualTo(original.chain.getLast());
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.FENCED);
    assertThat(positionsOf(standby))
        .contains(old.node.position())
        .doesNotContainAnyElementsOf(positionsOf(old));
  }

  @Test
  void aStandbyWithACopyOfLogAndMirrorSealsNothingWithinTheLease() {
    Story standby = original.startAnother(Disk.COPY);

    standby.work(24);
    old.idle(24);

    assertSealApart(standby);
  }

  @Test
  void norDoesItInAStall() {
    Story standby = original.startAnother(Disk.COPY);

    standby.idle(24, 1, 2, 3);
    old.idle(24);

    assertSealApart(standby);
  }

  @Test
  void aCopyThatHearsTheKeyAtWorkClaimsNothing() {
    Story copy = original.startAnother(Disk.COPY);

    for (int slot = 0; slot < 10; slot++) {
      copy.prevote(copy.finalized(), 0);
      copy.finalizeNextSlot();
    }

    assertThat(copy.logOf(0).term().later()).isEmpty();
    assertThat(copy.cast).isEmpty();
  }

  @Test
  void aProcessThatHeardItsStandbysVoteFirstIsStillOvertaken() {
    List<Header> missed = original.startAnother(Disk.COPY).work(3);
    old.slowDown(Effect.Build.class::isInstance);
    old.precommit(old.finalized(), 0);
    assertThat(old.keyState().trusted()).isFalse();

    old.atSlot(missed.getLast().slot() + 1);
    missed.forEach(block -> old.finalizeBy(old.valid(block), 1, 2, 3));

    assertThat(old.keyState().tenure()).isEqualTo(Tenure.OVERTAKEN);
  }

  @Test
  void theOldProcessTakesTheKeyBackOnceTheStandbyHasLongBeenSilent() {
    List<Header> missed = original.startAnother(Disk.COPY).work(3);
    old.slowDown(Effect.Build.class::isInstance);
    old.atSlot(missed.getLast().slot() + 1);
    missed.forEach(block -> old.finalizeBy(old.valid(block), 1, 2, 3));

    old.work(15);
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.OVERTAKEN);
    assertThat(old.keyState().claim()).isNull();

    old.work(3);
    assertThat(old.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
    assertThat(old.keyState().trusted()).isTrue();
  }

  /** Member 3 prevotes the claim, precommits below it, and falls silent. */
  private Header stallBeforeAdmitting(Story standby) {
    old.slowDown(Effect.Build.class::isInstance);
    while (standby.keyState().claim() == null) {
      Header block = standby.finalizeNextSlot();
      old.at(standby.now);
      old.finalizeBy(old.valid(block), 1, 2, 3);
    }
    Header claiming = standby.nextBlock();
    old.at(standby.now);
    old.slowDown(Effect.Execute.class::isInstance);
    old.valid(claiming);
    for (Story process : List.of(old, standby)) {
      process.precommit(process.finalized(), 3);
      process.prevote(claiming, 1, 2, 3);
      process.precommit(claiming, 1, 2);
    }
    return claiming;
  }

  @Test
  @KnownBug(value = "restarted-standby-keeps-claim", failsWith = "its withdrawals")
  void aStandbyThatRestartsInSuchAStallGivesTheKeyBack() {
    Story standby = original.startAnother(Disk.EMPTY);
    stallBeforeAdmitting(standby);

    standby.restart();
    standby.idle(17, 1, 2);

    assertThat(standby.node.unechoedClaims()).as("its withdrawals").isNotEmpty();
  }

  @Test
  @KnownBug(value = "standby-lost-after-claim", failsWith = "votes again")
  void theOldProcessGetsTheKeyBackIfTheStandbyIsLostInSuchAStall() {
    stallBeforeAdmitting(original.startAnother(Disk.EMPTY));

    old.idle(100, 1, 2);

    assertThat(old.isVoting()).as("votes again").isTrue();
  }

  @Test
  void aStandbyGivesTheKeyBackIfFinalityStopsBetweenTheTwo() {
    Story standby = original.startAnother(Disk.EMPTY);
    Header claiming = stallBeforeAdmitting(standby);
    old.idle(15, 1, 2);
    standby.idle(17, 1, 2);
    assertThat(old.isVoting()).isFalse();
    assertThat(standby.isVoting()).isFalse();

    Challenge withdrawal = standby.node.unechoedClaims().getFirst();
    old.node.heartbeats(List.of(old.heartbeatOf(1, old.node.clock().slot() + 1, withdrawal)));
    old.idle(2, 1, 2);
    assertThat(old.isVoting()).isTrue();

    standby.finalizeBy(claiming, 1, 2, 3);
    standby.idle(5);
    assertThat(standby.isVoting()).isFalse();
  }

  /** Others that have restarted can then resume on its word. */
  @Test
  void anAdmittedKeyVouchesAgainOnceAClaimInItsHeadIsWithdrawn() {
    Claim claim = old.claimElsewhere();
    old.nextBlock();
    old.idle(17, 1, 2);

    Challenge withdrawal = old.secretOf(0).withdrawalOf(claim);
    old.node.heartbeats(List.of(old.heartbeatOf(1, old.node.clock().slot() + 1, withdrawal)));
    old.idle(4, 1, 2);

    assertThat(old.beats.getLast().beat().standing()).isEqualTo(Beat.Standing.VOTING);
  }

  @Test
  void soItDoesInAStallIfThatClaimIsOfItsOwnLastRun() {
    Claim earlier = old.secretOf(0).claim(old.finalized().number() + 4, 7);
    SigningLog log = old.logOf(0);
    Story next = old.secondMachine(log.withTerm(log.term().logging(earlier)));
    original.chain.forEach(next::valid);
    next.endRound(old.node.position().round() - 1, original.chain.getLast());
    next.work(4);
    assertThat(next.keyState().tenure()).isEqualTo(Tenure.ADMITTED);
    next.echoOnce(earlier.toChallenge());
    next.nextBlock();

    next.idle(8, 1, 2);

    assertThat(next.beats.getLast().beat().standing()).isEqualTo(Beat.Standing.VOTING);
  }

  @Test
  void anEmptyStandbyVotesWithinFiveSlotsAndMaySealWithinTwentyOne() {
    Story standby = original.startAnother(Disk.EMPTY);
    long first = standby.node.clock().slot();

    standby.work(5);

    assertThat(standby.own(PREVOTE)).isNotEmpty();
    assertThat(standby.logOf(0).slotFloor()).isLessThan(first + 21);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyThatIsStartedInAStallCostsTheOldMachineNothing(boolean restarts) {
    Story standby = original.startAnother(Disk.EMPTY);
    standby.idle(10, 1, 2);
    old.now = standby.now;
    if (restarts) {
      original.restart();
    }

    Story.beside(old, standby, 4, 1, 2);

    assertThat(old.keyState().trusted()).isTrue();
    assertThat(old.cast.getLast().ballot().position()).isEqualTo(standby.node.position());
    assertThat(standby.cast).isEmpty();
  }

  @Test
  void aBackupThatCatchesUpByOldRoundsInAStallClaimsNothing() {
    Story backup = original.startAnother(Disk.EMPTY);
    List<Header> missed = old.work(2);
    backup.now = old.now;
    backup.restart();
    backup.endRound(old.node.position().round() - 2, backup.valid(missed.getFirst()));
    backup.finalizeBy(backup.valid(missed.getLast()), 1, 2, 3);

    backup.idle(10, 1, 2);

    assertThat(backup.keyState().claim()).isNull();
  }

  /** The old machine is back, and finalizes the claim before it hears of the withdrawal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWithdrawalGivesBackTheTrustThatItsClaimAloneTook(boolean isThereAThird) {
    Story standby = original.startAnother(Disk.EMPTY);
    List<Header> missed = new ArrayList<>();
    while (standby.keyState().claim() == null) {
      missed.add(standby.finalizeNextSlot());
    }
    if (isThereAThird) {
      standby.echoOnce(standby.secretOf(0).claim(old.finalized().number(), 3).toChallenge());
    }
    missed.add(standby.nextBlock());
    standby.idle(17, 1, 2);
    old.now = standby.now;
    missed.forEach(block -> old.finalizeBy(old.valid(block), 1, 2, 3));
    standby.finalizeBy(missed.getLast(), 1, 2, 3);
    assertThat(old.keyState().trusted()).isFalse();

    Story.beside(old, standby, 4, 1, 2);

    assertThat(old.isVoting()).isNotEqualTo(isThereAThird);
    assertThat(standby.isVoting()).isFalse();
  }

  @Test
  @KnownBug(value = "restart-misses-withdrawal", failsWith = "trusted again")
  void soItDoesIfTheOldMachineHasRestartedSinceItFinalizedTheClaim() {
    Claim claim = old.claimElsewhere();
    old.finalizeBy(old.nextBlock(), 1, 2, 3);
    old.restart();

    Challenge withdrawal = old.secretOf(0).withdrawalOf(claim);
    old.node.heartbeats(List.of(old.heartbeatOf(1, old.node.clock().slot(), withdrawal)));
    old.idle(4, 1, 2);

    assertThat(old.keyState().trusted()).as("trusted again").isTrue();
  }

  /** After the restart, nothing tells why its log is untrusted. */
  @Test
  void butNotIfItsLogAlsoLackedAVote() {
    Claim claim = old.claimElsewhere();
    old.finalizeBy(old.nextBlock(), 1, 2, 3);
    old.prevote(old.finalized(), 0);
    old.restart();

    Challenge withdrawal = old.secretOf(0).withdrawalOf(claim);
    old.node.heartbeats(List.of(old.heartbeatOf(1, old.node.clock().slot(), withdrawal)));
    old.idle(4, 1, 2);

    assertThat(old.keyState().trusted()).isFalse();
  }

  /** So no rule that reads the log can give one of them its trust back, and not the other. */
  @Test
  void theTwoLeaveTheSameLog() {
    Story deaf = new Original().story;
    old.claimElsewhere();
    deaf.claimElsewhere();
    Header claiming = old.nextBlock();
    old.justify(old.node.position().round(), claiming);
    deaf.justify(deaf.node.position().round(), deaf.headerOnly(claiming));
    deaf.now = old.now;
    deaf.valid(claiming);
    assertThat(old.own(PREVOTE)).contains(claiming.id());
    assertThat(deaf.own(PREVOTE)).doesNotContain(claiming.id());

    deaf.prevote(claiming, 0);

    assertThat(deaf.logOf(0)).isEqualTo(old.logOf(0));
    assertThat(old.logOf(0).trusted()).isFalse();
  }

  /** Its mirror keeps the log whole. Member 3 is down, and no other has heard its precommit. */
  @Test
  void aKeyThatIsRestoredAfterItVotedInTheNextSetStillEndsTheLast() {
    Story story = new Story(4, 0);
    story.slowDown(Effect.Build.class::isInstance);
    story.atSlot(story.slotWhere(1, 0, 0));
    Header change =
        story.valid(story.block(story.genesis, story.node.clock().slot(), 0, story.set));
    story.finalizeBy(change, 1, 2);
    Header next = story.nextBlock();
    assertThat(story.own(PREVOTE)).endsWith(next.id());
    story.restartFromGenesis(null);

    story.finalizeBy(story.valid(change), 1, 2);
    story.idle(20, 1, 2);

    assertThat(story.finalized()).as("the finalized block").isEqualTo(change);
  }

  @Test
  @KnownBug(value = "lacked-vote-halts-the-chain", failsWith = "votes again")
  void aKeyWhoseLogLacksAVoteThatPeersHoldComesBackInAStall() {
    original.restart();
    old.prevote(old.finalized(), 0);
    assertThat(old.keyState().trusted()).isFalse();

    old.idle(40, 1, 2);

    assertThat(old.isVoting()).as("votes again").isTrue();
  }

  @Test
  @KnownBug(value = "backup-takes-working-key", failsWith = "the backup's claims")
  void aCopyClaimsNothingThoughTheKeyHasMissedTheOneRoundThatItSees() {
    Story copy = original.startAnother(Disk.COPY);
    copy.finalizeNextSlot();
    copy.at(copy.now + 2 * Story.T);

    copy.prevote(copy.finalized(), 0);

    assertThat(copy.logOf(0).term()).as("the backup's claims").isEqualTo(old.logOf(0).term());
  }

  @Test
  @KnownBug(value = "backup-takes-working-key", failsWith = "the replaced process")
  void aReplacedProcessDoesNotWinTheKeyBackByAClaimFromBeforeItKnew() {
    Header base = old.finalized();
    original.restart();
    old.beat(1, 2, 3);
    old.at(old.now + 2 * Story.T);
    old.echoOnce(old.secretOf(0).claim(base.number(), 1).toChallenge());

    old.work(3);

    assertThat(old.keyState().tenure()).as("the replaced process").isNotEqualTo(Tenure.ADMITTED);
  }

  @Test
  void aKeyThatOnlyPassesIsNotReportedAsVoting() {
    original.restart();
    old.idle(10, 1, 2);
    assertThat(old.cast.getLast().ballot().kind().isPass()).isTrue();
    assertThat(old.keyState().votesInEarnest()).isFalse();

    old.work(3);
    assertThat(old.keyState().votesInEarnest()).isTrue();
  }

  @Test
  @KnownBug(value = "lost-logs-author-nothing", failsWith = "its seals")
  void aKeyThatHasJustLostItsLogAuthorsIfNobodyElseDoes() {
    Story standby = original.startAnother(Disk.EMPTY);
    standby.work(5);
    assertThat(standby.isVoting()).isTrue();

    standby.idle(12, 1, 2, 3);

    assertThat(standby.sealed).as("its seals").isNotEmpty();
  }

  @Test
  void butNotOnceAVoteHasShownThatTheKeyWasUsed() {
    Claim claim = old.claimElsewhere();
    old.finalizeBy(old.nextBlock(), 1, 2, 3);
    old.prevote(old.finalized(), 0);

    Challenge withdrawal = old.secretOf(0).withdrawalOf(claim);
    old.node.heartbeats(List.of(old.heartbeatOf(1, old.node.clock().slot(), withdrawal)));
    old.idle(4, 1, 2);

    assertThat(old.keyState().trusted()).isFalse();
  }

  private void assertSealApart(Story standby) {
    assertThat(old.sealed).isNotEmpty();
    assertThat(standby.sealed.getFirst().slot()).isGreaterThan(old.sealed.getLast().slot());
  }
}
