package kestrel.signer;

import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.files.MemoryDisk;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MovingAKeyTest {
  private static SigningHistory exportAfter(Machine machine, List<SigningRequest> orders)
      throws SignerException {
    machine.start().carryOut(orders);
    return SigningHistory.fromJson(machine.openLogs().export().toJson());
  }

  @Test
  void theOldMachineStopsAndTheNewOneCarriesOn() throws Exception {
    Machine from = Machine.trusted();
    Machine to = new Machine();
    to.openLogs().importHistory(exportAfter(from, prevote(4, 1)));

    assertThat(from.start().logs()).isEmpty();
    assertThatThrownBy(() -> from.start().carryOut(prevote(5, 1))).hasMessageContaining("retired");
    assertThatThrownBy(() -> to.start().carryOut(prevote(4, 2))).hasMessageContaining("refused");
    assertThat(to.start().carryOut(prevote(5, 1)).cast()).hasSize(1);
  }

  @Test
  void importingTheSameFileAfterSigningMoreTakesTrustAway() throws Exception {
    SigningHistory history = exportAfter(Machine.trusted(), prevote(4, 1));
    Machine to = new Machine();
    to.openLogs().importHistory(history);
    to.start().carryOut(prevote(5, 1));
    to.logDisk = new MemoryDisk();
    to.openLogs().importHistory(history);

    assertThat(to.logAtStart().trusted()).isFalse();
  }

  @Test
  void aFileWhoseKeyWasNotRetiredGivesNoTrust() throws Exception {
    String json = exportAfter(Machine.trusted(), prevote(4, 1)).toJson();
    Machine to = Machine.trusted();
    to.openLogs()
        .importHistory(
            SigningHistory.fromJson(json.replace("\"retired\" : true", "\"retired\" : false")));

    assertThat(to.logAtStart().trusted()).isFalse();
  }

  @Test
  void aConflictingVoteAnotherChainAndNonsenseAreRefused() throws Exception {
    SigningHistory history = exportAfter(Machine.trusted(), prevote(4, 1));
    Machine to = Machine.trusted();
    to.start().carryOut(prevote(4, 2));
    SigningHistory foreign = new SigningHistory(Hash.ZERO, history.logs());

    assertThatThrownBy(() -> to.openLogs().importHistory(history))
        .hasMessageContaining("conflicts");
    assertThatThrownBy(() -> to.openLogs().importHistory(foreign))
        .hasMessageContaining("another chain");
    assertThatThrownBy(() -> SigningHistory.fromJson("{}")).isInstanceOf(SignerException.class);
  }

  @Test
  void trustingAnOldLogSkipsWhatOnlyTheMirrorRemembers() throws Exception {
    Machine machine = Machine.trusted();
    machine.start().carryOut(prevote(4, 1));
    machine.logDisk = new MemoryDisk();
    machine.openLogs().trust(List.of(KEY));

    assertThatThrownBy(() -> machine.start().carryOut(prevote(4, 2)))
        .hasMessageContaining("refused");
    assertThat(machine.start().carryOut(prevote(5, 1)).cast()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 48})
  void aVoteOfARoundThatCannotBeIsRefused(long round) throws Exception {
    String json = exportAfter(Machine.trusted(), prevote(4, 1)).toJson();

    assertThatThrownBy(
            () -> SigningHistory.fromJson(json.replace("\"round\" : 4", "\"round\" : " + round)))
        .hasMessageContaining("round cannot be " + round);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMoveThatIsRepeatedLeavesAWorkingLogAsItIs(boolean sharesMirror) throws Exception {
    Machine from = Machine.trusted();
    Machine to = new Machine();
    to.mirrorDisk = sharesMirror ? from.mirrorDisk : to.mirrorDisk;
    to.openLogs().importHistory(exportAfter(from, prevote(4, 1)));
    if (sharesMirror) {
      to.start().carryOut(List.of(new SigningRequest.BeginTerm(KEY, new Claim(9, 9, 9))));
    }
    to.start().carryOut(prevote(5, 1));
    SigningLog working = to.logAtStart();

    to.openLogs().importHistory(from.openLogs().export());

    assertThat(to.logAtStart()).isEqualTo(working).matches(SigningLog::trusted);
  }

  static Stream<Arguments> pairsOfPurposes() {
    List<String> purposes = List.of("", "keys remove", "a switch to /a", "a switch to /b");
    return purposes.stream().flatMap(one -> purposes.stream().map(two -> Arguments.of(one, two)));
  }

  @ParameterizedTest
  @MethodSource("pairsOfPurposes")
  void whereverTheFirstExportDiesOnlyOnePurposeGetsATrustedLog(String first, String second)
      throws Exception {
    boolean hasFinished = false;
    for (int steps = 0; !hasFinished; steps++) {
      Machine from = Machine.trusted();
      from.start().carryOut(prevote(4, 1));
      SlashingProtection logs = from.openLogs();
      from.logDisk.failAfter(steps);
      try {
        hasFinished = isTrusted(logs.export(List.of(KEY), first));
      } catch (SignerException.WriteFailed _) {
        assertThat(steps).isLessThan(20);
      }

      boolean isSecondTrusted = isTrusted(from.openLogs().export(List.of(KEY), second));
      boolean isFirstTrusted = isTrusted(from.openLogs().export(List.of(KEY), first));

      assertThat(isFirstTrusted || isSecondTrusted).isTrue();
      assertThat(isFirstTrusted && isSecondTrusted).isEqualTo(first.equals(second));
      assertThat(isFirstTrusted || !hasFinished).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOlderHistoryDoesNotWakeAKeyThatHasLeftAgain(boolean hasVoted) throws Exception {
    SigningHistory older = exportAfter(Machine.trusted(), prevote(4, 1));
    Machine between = new Machine();
    between.openLogs().importHistory(older);
    SigningHistory later = exportAfter(between, hasVoted ? prevote(5, 1) : List.of());

    between.openLogs().importHistory(older);

    assertThat(between.start().logs()).isEmpty();
    assertThat(between.openLogs().export().toJson()).isEqualTo(later.toJson());
  }

  @Test
  @KnownBug(value = "old-export-is-woken-by-repeated-import", failsWith = "trusted logs")
  void norIfItLeftUnderAReleaseThatCountedNoMoves() throws Exception {
    SigningHistory older = exportAfter(Machine.trusted(), prevote(4, 1));
    Machine between = new Machine();
    between.openLogs().importHistory(older);
    exportAfter(between, List.of());
    between.logDisk.delete("moves");
    between.logDisk.syncFolder();

    between.openLogs().importHistory(older);

    assertThat(between.start().logs()).as("trusted logs").noneMatch(SigningLog::trusted);
  }

  @Test
  void aRunningProcessGivesOnlyOneTrustedLogToo() throws Exception {
    Signer running = Machine.trusted().start();
    List<Boolean> trusted = new ArrayList<>();
    for (String purpose : List.of("one", "another", "one")) {
      var result = running.change(new KeyChange.Export(List.of(KEY), purpose));
      trusted.add(isTrusted(running.withPresentLogs(result).history()));
    }

    assertThat(trusted).containsExactly(true, false, true);
  }

  @Test
  void aNodesOwnExportWakesItsKeyWithoutTrust() throws Exception {
    Machine machine = Machine.trusted();
    SigningHistory own = exportAfter(machine, prevote(4, 1));

    machine.openLogs().importHistory(own);

    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  @Test
  void anExportThatRetiresAKeyRepeatsNoEarlierOne() throws Exception {
    Machine machine = Machine.trusted();
    machine.openLogs().export();
    Key later = Signer.keyOf(Hash.of(Machine.SEED).toBytes());
    machine.cutPower(0);
    SlashingProtection logs =
        SlashingProtection.open(
            Machine.GENESIS, List.of(KEY, later), machine.logDisk, machine.mirrorDisk, true);
    logs.trust(List.of(later));

    for (int tries = 0; tries < 2; tries++) {
      assertThat(logs.export().logs())
          .allMatch(it -> it.log().trusted() == it.log().key().equals(later));
    }
  }

  @Test
  void aKeyThatComesStraightBackIsTrusted() throws Exception {
    Machine home = Machine.trusted();
    Machine away = new Machine();
    away.openLogs().importHistory(exportAfter(home, prevote(4, 1)));

    home.openLogs().importHistory(exportAfter(away, List.of()));

    assertThat(home.logAtStart().trusted()).isTrue();
  }

  private static boolean isTrusted(SigningHistory history) throws SignerException {
    return SigningHistory.fromJson(history.toJson()).logs().getFirst().log().trusted();
  }
}
