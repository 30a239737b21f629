package kestrel.signer;

import static java.util.Objects.requireNonNull;
import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.SEED;
import static kestrel.signer.Machine.ballot;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.files.MemoryDisk;
import kestrel.files.RecordFile;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.stake.Statement;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** S3, S10 and S11: each reason for which a log is not trusted, alone, and what it then signs. */
class GuardTest {
  private static final Key STRANGER = Key.fromBytes(new byte[Key.BYTES]);
  private static final Ballot VOTE = ballot(5, VoteKind.PREVOTE, 1);
  private static final SigningRequest CAST = new SigningRequest.Cast(KEY, VOTE);
  private static final SigningRequest SEAL =
      new SigningRequest.Seal(
          KEY, new UnsealedHeader(GENESIS, 1, Hash.ZERO, Hash.ZERO, 9, 0, null), 0);

  @Test
  void anUntrustedLogSignsNothingButAHeartbeatThatSaysSo() throws SignerException {
    Signer signer = new Machine().start();

    assertThat(List.of(CAST, SEAL, beat(Beat.Standing.VOTING))).noneMatch(signer::allows);
    assertThat(signer.allows(beat(Beat.Standing.UNTRUSTED))).isTrue();
    assertThat(signer.hasEverSigned()).isFalse();
  }

  @Test
  void aKeyThatItDoesNotHoldSignsNothing() throws SignerException {
    Signer signer = Machine.trusted().start();
    Statement secret = new Statement.Secret(1);

    assertThat(signer.allows(new SigningRequest.Cast(STRANGER, VOTE))).isFalse();
    assertThat(signer.sign(STRANGER, secret)).isEmpty();
    assertThat(KEY.verifies(secret.message(GENESIS), signer.sign(KEY, secret).orElseThrow()))
        .isTrue();
  }

  @Test
  void aVoteOrASealIsRememberedByTheMirrorAlone() throws SignerException {
    for (SigningRequest order : List.of(CAST, SEAL)) {
      Machine machine = Machine.trusted();
      machine.start().carryOut(List.of(order));
      machine.logDisk = new MemoryDisk();

      assertThat(machine.start().hasEverSigned()).isTrue();
    }
  }

  @Test
  void aLossOfTrustIsNeverTakenForATornWrite() throws Exception {
    Machine machine = Machine.trusted();
    machine.start().carryOut(List.of(new SigningRequest.Distrust(KEY, null)));

    damage(machine.logDisk, SlashingProtection.FILE, 1);

    assertThatThrownBy(machine::start).hasMessageContaining("damaged");
  }

  @Test
  void aTwinsVoteDoesNotJoinOrReplaceTheKeysOwnInThatPlace() throws SignerException {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();

    signer.carryOut(
        List.of(CAST, new SigningRequest.Distrust(KEY, ballot(5, VoteKind.PREVOTE, 2))));

    assertThat(machine.logAtStart().votes()).containsExactly(VOTE);
  }

  @Test
  void damageBeforeTheLastChangeIsNoTornWrite() throws Exception {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();
    signer.carryOut(prevote(5, 1));
    signer.carryOut(prevote(6, 1));
    MemoryDisk log = machine.logDisk;
    String mirror = machine.mirrorDisk.names().getFirst();

    damage(machine.mirrorDisk, mirror, requireNonNull(machine.mirrorDisk.read(mirror)).length / 2);
    Signer doubting = machine.start();
    assertThat(doubting.warnings())
        .singleElement()
        .asString()
        .contains("mirror is missing or unreadable");

    doubting.carryOut(List.of(new SigningRequest.Trust(KEY, Position.ZERO, 0)));
    doubting.carryOut(prevote(7, 1));
    damage(
        log, SlashingProtection.FILE, requireNonNull(log.read(SlashingProtection.FILE)).length / 2);
    assertThatThrownBy(machine::start).hasMessageContaining("damaged");
  }

  @Test
  void theMirrorOfAnEarlierListOfKeysDoesNotStandInForOneThatIsUnreadable() throws Exception {
    Machine machine = Machine.trusted();
    List<String> earlier = machine.mirrorDisk.names();
    List<byte[]> seeds = List.of(SEED, GENESIS.toBytes());
    machine.cutPower(0);
    Signer.open(GENESIS, seeds, machine.logDisk, machine.mirrorDisk, true).close();
    for (String name : machine.mirrorDisk.names()) {
      if (name.endsWith(".mirror") && !earlier.contains(name)) {
        damage(machine.mirrorDisk, name, 1);
      }
    }

    Signer signer = Signer.open(GENESIS, seeds, machine.logDisk, machine.mirrorDisk, true);

    assertThat(signer.logs()).noneMatch(SigningLog::trusted);
  }

  @Test
  void aMirrorKnowsOnlyItsOwnChainAndStillDoesOnceItHasBeenCompacted() throws SignerException {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();
    for (int round = 1; round <= 6000; round++) {
      signer.carryOut(prevote(round, 1));
    }

    assertThat(machine.logAtStart().trusted()).isTrue();
    Signer ofOtherChain =
        Signer.open(Hash.ZERO, List.of(SEED), new MemoryDisk(), machine.mirrorDisk, true);
    assertThat(ofOtherChain.hasEverSigned()).isFalse();
  }

  enum Doubt {
    NONE,
    IT_WAS_UNTRUSTED,
    IT_WAS_NOT_RETIRED,
    THIS_LOG_IS_AHEAD,
    THE_MIRROR_HAS_A_LATER_VOTE,
    THE_MIRROR_HAS_A_SEAL
  }

  @ParameterizedTest
  @EnumSource
  void anImportedLogIsTrustedOnlyIfNothingCastsDoubtOnIt(Doubt doubt) throws SignerException {
    Machine machine = Machine.trusted();
    List<SigningRequest> later =
        switch (doubt) {
          case THIS_LOG_IS_AHEAD -> List.of(new SigningRequest.Trust(KEY, new Position(7, 6), 0));
          case THE_MIRROR_HAS_A_LATER_VOTE -> prevote(6, 1);
          case THE_MIRROR_HAS_A_SEAL -> List.of(SEAL);
          default -> List.of();
        };
    Signer signer = machine.start();
    signer.carryOut(List.of(CAST));
    signer.carryOut(later);
    if (doubt == Doubt.THE_MIRROR_HAS_A_LATER_VOTE) {
      machine.logDisk = new MemoryDisk();
    }
    SigningLog theirs = SigningLog.empty(KEY, doubt != Doubt.IT_WAS_UNTRUSTED).after(CAST);
    if (doubt == Doubt.THIS_LOG_IS_AHEAD || doubt == Doubt.THE_MIRROR_HAS_A_SEAL) {
      // A file that added nothing would be a repeated import.
      theirs = theirs.withSlots(0, List.of(999L));
    }

    try (SlashingProtection logs = machine.openLogs()) {
      logs.importHistory(historyOf(theirs, doubt != Doubt.IT_WAS_NOT_RETIRED));

      assertThat(logs.active().getFirst().trusted()).isEqualTo(doubt == Doubt.NONE);
      assertThatThrownBy(
              () -> logs.importHistory(historyOf(SigningLog.empty(STRANGER, true), true)))
          .hasMessageContaining("does not have the key");
    }
  }

  @Test
  void aMirrorThatIsOnlyOneStageAheadGivesThatVoteBack() throws Exception {
    Machine machine = Machine.trusted();
    Signer signer = machine.start();
    signer.carryOut(List.of(CAST));
    byte[] old = requireNonNull(machine.logDisk.read(SlashingProtection.FILE)).clone();
    signer.carryOut(List.of(new SigningRequest.Cast(KEY, ballot(5, VoteKind.PRECOMMIT, 1))));

    machine.logDisk.write(SlashingProtection.FILE, old);
    machine.logDisk.sync(SlashingProtection.FILE);

    assertThat(machine.logAtStart()).isEqualTo(signer.logs().getFirst());
  }

  @Test
  void aPassAndAVoteTakeTheSamePlace() throws SignerException {
    SigningRequest pass = new SigningRequest.Cast(KEY, ballot(5, VoteKind.PASSED_PREVOTE, 1));
    for (List<SigningRequest> both : List.of(List.of(CAST, pass), List.of(pass, CAST))) {
      Signer signer = Machine.trusted().start();
      signer.carryOut(List.of(both.getFirst()));

      assertThat(signer.allows(both.getLast())).isFalse();
    }
  }

  @Test
  void aNodeThatIsBehindTheLogGetsNoHeartbeatThatVouches() throws SignerException {
    Signer signer = Machine.trusted().start();
    signer.carryOut(prevote(6, 1));

    for (Beat.Standing standing : Beat.Standing.values()) {
      Beat beat = new Beat(VOTE.position(), 1, GENESIS, Challenge.NONE, standing);
      assertThat(signer.signStatement(KEY, beat.message(GENESIS)) != null)
          .isEqualTo(standing == Beat.Standing.UNTRUSTED);
    }
  }

  @Test
  void aFloorNeverGoesDownAndTakesTheVotesBelowItAlong() {
    SigningLog log = SigningLog.empty(KEY, true).after(CAST).withFloor(VOTE.position());

    assertThat(log.votes()).isEmpty();
    assertThat(log.after(new SigningRequest.Trust(KEY, Position.ZERO, 0))).isEqualTo(log);
  }

  @Test
  void anExportedFileHoldsEveryVoteAndSealedSlot() throws SignerException {
    SigningHistory history = historyOf(SigningLog.empty(KEY, true).after(CAST).after(SEAL), true);

    assertThat(SigningHistory.fromJson(history.toJson())).isEqualTo(history);
  }

  @ParameterizedTest
  @CsvSource({
    "format, '\"other\"'",
    "slots, 9",
    "votes, 0",
    "last_slot, -1",
    "last_slot, 281474976710656"
  })
  void aFileWithAFieldThatMakesNoSenseIsNotImported(String field, String value) {
    String file = historyOf(SigningLog.empty(KEY, true), true).toJson();
    String changed = file.replaceFirst("(\"" + field + "\" ?: )(\\[ ?]|[^,\n]+)", "$1" + value);

    assertThatThrownBy(() -> SigningHistory.fromJson(changed)).isInstanceOf(SignerException.class);
  }

  @Test
  void aTornMirrorIsToldOf() throws Exception {
    Machine machine = Machine.trusted();
    machine.start().carryOut(List.of(CAST));

    damage(machine.mirrorDisk, machine.mirrorDisk.names().getFirst(), 1);

    assertThat(machine.start().warnings()).singleElement().asString().contains("half written");
  }

  @Test
  void aMirrorOfAnotherFormatVouchesForNothing() throws Exception {
    Machine machine = Machine.trusted();

    new RecordFile(machine.mirrorDisk, machine.mirrorDisk.names().getFirst())
        .append(new byte[] {-1});

    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  private static SigningHistory historyOf(SigningLog log, boolean retired) {
    return new SigningHistory(GENESIS, List.of(new SigningHistory.Entry(log, retired)));
  }

  private static SigningRequest beat(Beat.Standing standing) {
    return new SigningRequest.SignBeat(
        KEY, new Beat(VOTE.position(), 1, GENESIS, Challenge.NONE, standing));
  }

  private static void damage(MemoryDisk disk, String name, int fromEnd) throws IOException {
    byte[] bytes = requireNonNull(disk.read(name)).clone();
    bytes[bytes.length - fromEnd] ^= 1;
    disk.write(name, bytes);
    disk.sync(name);
    disk.syncFolder();
  }
}
