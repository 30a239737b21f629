package kestrel.signer;

import static java.util.Objects.requireNonNull;
import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.SEED;
import static kestrel.signer.Machine.ballot;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.Disk;
import kestrel.files.FileDisk;
import kestrel.files.MemoryDisk;
import kestrel.files.RecordFile;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SignerTest {
  private static List<SigningRequest> seal(long slot, int rank) {
    return List.of(
        new SigningRequest.Seal(
            KEY, new UnsealedHeader(GENESIS, 1, Hash.ZERO, Hash.ZERO, slot, rank, null), 0));
  }

  @Test
  void itRefusesASecondVoteAnEarlierRoundAndASecondBlockEvenAfterAPowerCut() throws Exception {
    Machine machine = Machine.trusted();
    Signer before = machine.start();
    assertThat(before.carryOut(prevote(5, 1)).cast().getFirst().isValidlySigned()).isTrue();
    assertThat(before.carryOut(seal(9, 0)).sealed().getFirst().isSealedBy(KEY)).isTrue();

    Signer signer = machine.start();
    List<SigningRequest> neverSigned =
        List.of(new SigningRequest.Repeat(KEY, ballot(5, VoteKind.PREVOTE, 2)));
    for (List<SigningRequest> orders :
        List.of(prevote(5, 2), prevote(4, 1), seal(9, 1), neverSigned)) {
      assertThatThrownBy(() -> signer.carryOut(orders)).hasMessageContaining("refused");
    }
    assertThat(signer.carryOut(prevote(6, 2)).cast()).hasSize(1);
  }

  @Test
  void aSlotSealedFarAheadBarsOnlyItself() throws Exception {
    Signer signer = Machine.trusted().start();
    signer.carryOut(seal(600, 0));
    assertThat(signer.carryOut(seal(9, 0)).sealed()).hasSize(1);
  }

  @Test
  void aSlotAtOrBelowTheFloorIsRefusedAfterAPowerCutToo() throws Exception {
    Machine machine = Machine.trusted();
    machine.start().carryOut(List.of(new SigningRequest.Trust(KEY, Position.ZERO, 9)));

    Signer signer = machine.start();
    for (long slot : List.of(8, 9)) {
      assertThatThrownBy(() -> signer.carryOut(seal(slot, 0))).hasMessageContaining("(S4)");
    }
    assertThat(signer.carryOut(seal(10, 0)).sealed()).hasSize(1);
  }

  @Test
  void anOldLogThatLacksOnlyASealGetsItBack() throws Exception {
    Machine machine = Machine.trusted();
    MemoryDisk old = machine.logDisk.copy();
    machine.start().carryOut(seal(9, 0));

    SigningLog log =
        Signer.open(GENESIS, List.of(SEED), old, machine.mirrorDisk, true).logs().getFirst();
    assertThat(log.maySeal(9)).isFalse();
  }

  @Test
  void itRefusesAVoteAtTheFloorOrOfAnEarlierRoundButNotAnotherKindInTheSameRound()
      throws Exception {
    Signer signer = Machine.trusted().start();
    signer.carryOut(List.of(new SigningRequest.Trust(KEY, new Position(7, 3), 0)));
    assertThatThrownBy(() -> signer.carryOut(prevote(3, 1))).hasMessageContaining("(S3)");

    signer.carryOut(List.of(new SigningRequest.Cast(KEY, ballot(5, VoteKind.PRECOMMIT, 1))));
    assertThatThrownBy(() -> signer.carryOut(prevote(4, 1))).hasMessageContaining("(S3)");
    assertThat(signer.carryOut(prevote(5, 1)).cast()).hasSize(1);
    assertThatThrownBy(() -> signer.carryOut(prevote(5, 2))).hasMessageContaining("(S3)");
  }

  @Test
  void aBatchThatConflictsWithItselfChangesNothing() throws Exception {
    Signer signer = Machine.trusted().start();
    List<SigningRequest> both = List.of(prevote(1, 1).getFirst(), prevote(1, 2).getFirst());

    assertThatThrownBy(() -> signer.carryOut(both)).hasMessageContaining("refused");
    assertThat(signer.logs().getFirst().votes()).isEmpty();
  }

  @Test
  void aMissingLogIsUntrustedUntilConsensusRejoins() throws Exception {
    Machine machine = new Machine();
    Signer signer = machine.start();
    assertThatThrownBy(() -> signer.carryOut(prevote(9, 1))).hasMessageContaining("untrusted");

    signer.carryOut(List.of(new SigningRequest.Trust(KEY, new Position(7, 8), 0)));
    assertThat(machine.logAtStart())
        .isEqualTo(
            new SigningLog(KEY, true, 0, List.of(), new Position(7, 8), List.of(), Term.NONE));
  }

  @Test
  void whereverPowerFailsNeitherASignatureNorTrustIsLost() throws Exception {
    for (int operations = 0; operations < 10; operations++) {
      for (int torn : List.of(0, 5, 60, 1000)) {
        crashAndCheck(true, operations, torn);
        crashAndCheck(false, operations, torn);
      }
    }
  }

  private static void crashAndCheck(boolean inLog, int operations, int torn) throws Exception {
    Machine machine = Machine.trusted();
    (inLog ? machine.logDisk : machine.mirrorDisk).failAfter(operations);
    List<Vote> letOut = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              Signer signer =
                  Signer.open(GENESIS, List.of(SEED), machine.logDisk, machine.mirrorDisk, true);
              for (int round = 1; round < 9; round++) {
                letOut.addAll(signer.carryOut(prevote(round, 1)).cast());
              }
            })
        .isInstanceOf(SignerException.class);
    machine.cutPower(torn);

    SigningLog log = machine.logAtStart();
    assertThat(log.trusted()).isTrue();
    assertThat(letOut).noneMatch(vote -> log.maySign(vote.ballot().position(), VoteKind.PREVOTE));
  }

  @Test
  void aPowerCutCostsNoTrustIfTheMirrorIsAheadAndAnotherNodesIsTorn() throws Exception {
    Machine machine = Machine.trusted();
    byte[] otherSeed = new Hash(0, 0, 0, 99).toBytes();
    Signer other =
        Signer.open(GENESIS, List.of(otherSeed), new MemoryDisk(), machine.mirrorDisk, true);
    Signer signer = machine.start();
    machine.logDisk.failAfter(0);
    assertThatThrownBy(() -> signer.carryOut(prevote(1, 1))).hasMessageContaining("cannot write");
    machine.mirrorDisk.failAfter(1);
    SigningRequest trust = new SigningRequest.Trust(Signer.keyOf(otherSeed), Position.ZERO, 0);
    assertThatThrownBy(() -> other.carryOut(List.of(trust))).hasMessageContaining("cannot write");

    machine.cutPower(5);

    assertThat(machine.logAtStart().trusted()).isTrue();
  }

  @Test
  void afterAFailedWriteItRefusesEverythingAndSaysWhy() throws Exception {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();
    machine.logDisk.failAfter(1);
    assertThatThrownBy(() -> signer.carryOut(prevote(1, 1))).hasMessageContaining("cannot write");

    machine.logDisk.failAfter(100);
    List<SigningRequest> beat =
        List.of(
            new SigningRequest.SignBeat(
                KEY,
                new Beat(new Position(7, 1), 3, GENESIS, Challenge.NONE, Beat.Standing.SILENT)));
    assertThatThrownBy(() -> signer.carryOut(beat)).hasMessageContaining("the disk has failed");
    assertThatThrownBy(() -> signer.peerProofs(KEY)).hasMessageContaining("signing has stopped");
  }

  @Test
  void twentyKeysCostOneAppendAndOneSyncOnEachDisk() throws Exception {
    Machine machine = new Machine();
    List<byte[]> seeds =
        IntStream.range(0, 20).mapToObj(i -> new Hash(0, 0, 0, i).toBytes()).toList();
    Signer signer = Signer.open(GENESIS, seeds, machine.logDisk, machine.mirrorDisk, true);
    List<Key> keys = seeds.stream().map(Signer::keyOf).toList();
    signer.carryOut(
        keys.stream()
            .<SigningRequest>map(key -> new SigningRequest.Trust(key, Position.ZERO, 0))
            .toList());
    machine.logDisk.failAfter(2);
    machine.mirrorDisk.failAfter(2);

    Ballot ballot = ballot(1, VoteKind.PREVOTE, 1);
    assertThat(
            signer
                .carryOut(
                    keys.stream()
                        .<SigningRequest>map(key -> new SigningRequest.Cast(key, ballot))
                        .toList())
                .cast())
        .hasSize(20);
  }

  @Test
  void anOldLogTakesUpItsMirrorAndIsAsGoodAsTheLatest() throws Exception {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    machine.start().carryOut(prevote(3, 1));
    SigningLog latest = machine.logAtStart();
    machine.logDisk = backup;
    assertThat(machine.start().warnings()).singleElement().asString().contains("old copy");

    Signer signer = machine.start();
    assertThat(signer.logs()).containsExactly(latest);
    assertThatThrownBy(() -> signer.carryOut(prevote(3, 2))).hasMessageContaining("(S3)");
  }

  @Test
  void aMissingMirrorOrAutoResumeOffTakesTrustAwayForGood() throws Exception {
    Machine unmirrored = Machine.trusted();
    unmirrored.mirrorDisk = new MemoryDisk();
    unmirrored.start();
    assertThat(unmirrored.logAtStart().trusted()).isFalse();

    Machine cautious = Machine.trusted();
    Signer.open(GENESIS, List.of(SEED), cautious.logDisk, cautious.mirrorDisk, false).close();
    assertThat(cautious.logAtStart().trusted()).isFalse();
  }

  @Test
  void aStartOnANewMachineMakesNoMirrorThatWouldVouchForABackup() throws Exception {
    MemoryDisk backup = Machine.trusted().logDisk;
    Machine machine = new Machine();
    machine.start();
    machine.logDisk = backup.copy();
    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  @Test
  void addingAKeyKeepsTheOthersMirror() throws Exception {
    Machine machine = Machine.trusted();
    List<byte[]> seeds = List.of(SEED, GENESIS.toBytes());
    Signer signer = Signer.open(GENESIS, seeds, machine.logDisk, machine.mirrorDisk, true);

    assertThat(signer.logs())
        .filteredOn(SigningLog::trusted)
        .extracting(SigningLog::key)
        .containsExactly(KEY);
  }

  @Test
  void noFlippedByteLeavesATrustedLogThatHasForgottenAVote() throws Exception {
    Machine original = Machine.trusted();
    Signer signer = original.start();
    signer.carryOut(prevote(1, 1));
    signer.carryOut(prevote(2, 1));
    byte[] file = requireNonNull(original.logDisk.read(SlashingProtection.FILE));
    for (int i = 0; i < file.length; i++) {
      Machine machine = new Machine();
      machine.mirrorDisk = original.mirrorDisk.copy();
      byte[] damaged = file.clone();
      damaged[i] ^= 4;
      machine.logDisk.write(SlashingProtection.FILE, damaged);
      machine.logDisk = machine.logDisk.copy();
      try {
        assertThat(machine.logAtStart()).isEqualTo(signer.logs().getFirst());
      } catch (SignerException refusal) {
        assertThat(refusal).hasMessageContaining("is damaged");
      }
    }
  }

  @Test
  void noFlippedByteMakesTheMirrorVouchForAnOldLog() throws Exception {
    Machine original = Machine.trusted();
    MemoryDisk oldLog = original.logDisk.copy();
    Signer signer = original.start();
    signer.carryOut(prevote(1, 1));
    signer.carryOut(prevote(2, 1));
    String name = original.mirrorDisk.names().getFirst();
    byte[] file = requireNonNull(original.mirrorDisk.read(name));
    for (int i = 0; i < file.length; i++) {
      Machine machine = new Machine();
      machine.logDisk = oldLog.copy();
      byte[] damaged = file.clone();
      damaged[i] ^= 4;
      machine.mirrorDisk.write(name, damaged);
      machine.mirrorDisk = machine.mirrorDisk.copy();
      assertThat(machine.logAtStart().trusted()).as("byte %d", i).isFalse();
    }
  }

  @Test
  void theLogStaysSmall() throws Exception {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();
    for (int round = 1; round <= 3000; round++) {
      signer.carryOut(prevote(round, 1));
    }

    assertThat(machine.logDisk.read(SlashingProtection.FILE))
        .hasSizeLessThan(RecordFile.MAX_CHANGE_BYTES * 9 / 8);
    assertThat(machine.logAtStart().floor()).isEqualTo(new Position(7, 2998));
  }

  @Test
  void realFilesAreLockedKeptAndTiedToTheirChain(@TempDir Path folder) throws Exception {
    try (Signer first = open(folder, GENESIS)) {
      first.carryOut(List.of(new SigningRequest.Trust(KEY, Position.ZERO, 0)));
      first.carryOut(prevote(1, 1));
      assertThat(first.peerProofs(KEY).getFirst().isValidlySigned(GENESIS, KEY)).isTrue();
      assertThatThrownBy(() -> open(folder, GENESIS)).hasMessageContaining("another process");
    }
    assertThatThrownBy(() -> open(folder, Hash.ZERO)).hasMessageContaining("another chain");
    try (Signer second = open(folder, GENESIS)) {
      assertThat(second.logs().getFirst().trusted()).isTrue();
      assertThat(second.logs().getFirst().votes()).containsExactly(ballot(1, VoteKind.PREVOTE, 1));
    }
  }

  private static Signer open(Path folder, Hash genesis) throws SignerException {
    Disk logDisk = new FileDisk(folder.resolve("data/signing"));
    return Signer.open(
        genesis, List.of(SEED), logDisk, new FileDisk(folder.resolve("mirror")), true);
  }
}
