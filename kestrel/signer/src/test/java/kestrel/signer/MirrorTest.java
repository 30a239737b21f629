package kestrel.signer;

import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.SEED;
import static kestrel.signer.Machine.ballot;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.KnownBug;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** S10: what an old or a lost log gets back from its mirror. */
class MirrorTest {
  @Test
  void aLostLogGetsBackEveryVoteAndSlotInWhateverOrderTheyWereSigned() throws SignerException {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();
    signer.carryOut(prevote(5, 1));
    signer.carryOut(List.of(new SigningRequest.Cast(KEY, ballot(5, VoteKind.PROPOSAL, 1))));
    signer.carryOut(List.of(seal(100)));
    signer.carryOut(List.of(seal(90)));
    SigningLog whole = signer.logs().getFirst();

    machine.logDisk = new MemoryDisk();

    assertThat(machine.logAtStart()).isEqualTo(whole.withTrust(false));
  }

  @Test
  void aMirrorThatWasMadeAgainKnowsTheFloors() throws SignerException {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    machine.mirrorDisk = new MemoryDisk();
    machine.start().carryOut(List.of(new SigningRequest.Trust(KEY, new Position(7, 9), 40)));

    machine.logDisk = backup;

    SigningLog log = machine.logAtStart();
    assertThat(log.floor()).isEqualTo(new Position(7, 9));
    assertThat(log.slotFloor()).isEqualTo(40);
  }

  @Test
  void anOldDataFolderDoesNotBringBackAKeyThatWasExported() throws SignerException {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    machine.openLogs().export();

    machine.logDisk = backup;

    assertThat(machine.start().logs()).isEmpty();
  }

  @Test
  void aFolderThatAKeyHasLeftDoesNotRetireItInAnotherWithTheSameMirror() throws SignerException {
    Machine left = Machine.trusted();
    Machine taken = new Machine();
    taken.mirrorDisk = left.mirrorDisk;
    SigningHistory history = left.openLogs().export();
    taken.openLogs().importHistory(history);

    assertThat(left.start().logs()).isEmpty();

    assertThat(taken.start().logs()).singleElement().matches(SigningLog::trusted);
  }

  @Test
  void anOldDataFolderDoesNotBringBackTrust() throws SignerException {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    machine.start().carryOut(List.of(new SigningRequest.Distrust(KEY, null)));

    machine.logDisk = backup;

    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  @Test
  void aMirrorWithAnotherVoteInTheSamePlaceTakesTrustAway() throws SignerException {
    Machine machine = Machine.trusted();
    Machine twin = Machine.trusted();
    machine.start().carryOut(prevote(5, 1));
    twin.start().carryOut(prevote(5, 2));

    machine.mirrorDisk = twin.mirrorDisk;

    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  @Test
  void ofSeveralListsOfKeysTheLatestSaysWhetherALogIsTrusted() throws SignerException {
    Machine machine = new Machine();
    machine.start().close();
    try (Signer signer = startWith(machine, GENESIS)) {
      signer.carryOut(List.of(new SigningRequest.Trust(KEY, Position.ZERO, 0)));
    }

    assertThat(startWith(machine, Hash.of(SEED)).logs())
        .filteredOn(SigningLog::trusted)
        .extracting(SigningLog::key)
        .containsExactly(KEY);
  }

  private static Signer startWith(Machine machine, Hash secondSeed) throws SignerException {
    List<byte[]> seeds = List.of(SEED, secondSeed.toBytes());
    return Signer.open(GENESIS, seeds, machine.logDisk, machine.mirrorDisk, true);
  }

  private static SigningRequest seal(long slot) {
    return new SigningRequest.Seal(
        KEY, new UnsealedHeader(GENESIS, 1, Hash.ZERO, Hash.ZERO, slot, 0, null), 0);
  }

  @Test
  void aReplacedMachineGetsNoTrustFromAMirrorThatItsStandbyShares() throws SignerException {
    Machine old = Machine.trusted();
    old.start().carryOut(admission(10));

    sharingTheMirrorOf(old).start().carryOut(admission(20));

    assertThat(old.logAtStart().trusted()).isFalse();
  }

  @Test
  void norIfTheirTermsHaveFallenBelowOneThatTheMirrorHad() throws SignerException {
    Machine old = withAFallenTerm();

    Signer standby = sharingTheMirrorOf(old).start();
    standby.carryOut(admission(20));
    standby.carryOut(prevote(7, 1));

    assertThat(old.logAtStart().trusted()).isFalse();
  }

  @Test
  void aTermThatHasFallenStaysSoOnceTheKeyHasVotedAndItsLogStaysTrusted() throws SignerException {
    SigningLog log = withAFallenTerm().logAtStart();

    assertThat(log.trusted()).isTrue();
    assertThat(log.term().claim()).isEqualTo(claim(9));
  }

  @Test
  void aFolderFromBeforeTheFallGetsNoTrustFromTheLesserTerm() throws SignerException {
    Machine machine = Machine.trusted();
    machine.start().carryOut(admission(50));
    MemoryDisk backup = machine.logDisk.copy();
    letATermFall(machine);

    machine.logDisk = backup;

    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  private static Machine withAFallenTerm() throws SignerException {
    return letATermFall(Machine.trusted());
  }

  private static Machine letATermFall(Machine machine) throws SignerException {
    Signer signer = machine.start();
    signer.carryOut(admission(130));
    signer.carryOut(prevote(5, 1));
    signer.carryOut(List.of(new SigningRequest.LowerTerm(KEY, claim(9))));
    signer.carryOut(prevote(6, 1));
    return machine;
  }

  @Test
  void norOnceACopyOfItsLogHasClaimedTheKeyAndVoted() throws SignerException {
    Machine old = Machine.trusted();
    Machine copy = sharingTheMirrorOf(old);
    copy.logDisk = old.logDisk.copy();
    copy.start().carryOut(List.of(new SigningRequest.LogClaim(KEY, claim(20))));
    copy.start().carryOut(prevote(5, 1));

    assertThat(old.logAtStart().trusted()).isFalse();
  }

  @Test
  @KnownBug(value = "restored-folder-stays-retired", failsWith = "logs that may sign")
  void aFolderFromWhileItsKeyWasAwayGetsItBackFromTheMirror() throws SignerException {
    Machine machine = Machine.trusted();
    SigningHistory history = machine.openLogs().export();
    MemoryDisk backup = machine.logDisk.copy();
    machine.openLogs().importHistory(history);

    machine.logDisk = backup;

    assertThat(machine.start().logs()).as("logs that may sign").isNotEmpty();
  }

  enum Bystander {
    EMPTY_BACKUP,
    COPIED_BACKUP,
    REPLACED_AND_RUNNING,
    REPLACED_AND_RESTARTED,
    EXPORTED_AGAIN
  }

  @ParameterizedTest
  @EnumSource
  void noOtherFolderOnTheMirrorCostsTheWorkingOneItsTrust(Bystander bystander)
      throws SignerException {
    Machine other = Machine.trusted();
    Signer running = other.start();
    running.carryOut(admission(10));
    if (bystander == Bystander.EXPORTED_AGAIN) {
      other.openLogs().export();
    }
    Machine working = sharingTheMirrorOf(other);
    Signer signer = working.start();
    signer.carryOut(admission(20));
    List<SigningRequest> givingWay =
        List.of(
            new SigningRequest.LogClaim(KEY, claim(30)), new SigningRequest.Distrust(KEY, null));

    switch (bystander) {
      case EMPTY_BACKUP -> sharingTheMirrorOf(working).start().carryOut(givingWay);
      case COPIED_BACKUP -> {
        other.logDisk = working.logDisk.copy();
        other.start().carryOut(givingWay);
        signer.carryOut(prevote(5, 1));
      }
      case REPLACED_AND_RUNNING -> running.carryOut(givingWay);
      case REPLACED_AND_RESTARTED -> other.start();
      case EXPORTED_AGAIN -> other.openLogs().export();
    }

    assertThat(working.start().logs()).isEqualTo(signer.logs());
  }

  @Test
  void aRewriteThatHangsUndoesNothingThatAStandbyWroteMeanwhile() throws SignerException {
    Machine old = Machine.trusted();
    Machine standby = sharingTheMirrorOf(old);
    Signer signer = standby.start();
    old.mirrorDisk.duringNextSync(() -> assertDoesNotThrow(() -> signer.carryOut(admission(20))));

    old.start().carryOut(List.of(new SigningRequest.Distrust(KEY, null)));

    assertThat(standby.logAtStart().trusted()).isTrue();
  }

  @Test
  void anAdmissionThatTheLogFailsToKeepIsNotInTheMirror() throws SignerException {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();
    machine.logDisk.failAfter(0);

    assertThatThrownBy(() -> signer.carryOut(admission(10))).hasMessageContaining("cannot write");

    assertThat(machine.logAtStart().trusted()).isTrue();
  }

  private static Machine sharingTheMirrorOf(Machine first) {
    Machine second = new Machine();
    second.mirrorDisk = first.mirrorDisk;
    return second;
  }

  private static List<SigningRequest> admission(long base) {
    return List.of(
        new SigningRequest.BeginTerm(KEY, claim(base)),
        new SigningRequest.Trust(KEY, Position.ZERO, 0));
  }

  private static Claim claim(long base) {
    return new Claim(base, base, 0);
  }
}
