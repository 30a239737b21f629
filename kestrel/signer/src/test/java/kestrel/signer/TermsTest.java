package kestrel.signer;

import static java.util.Objects.requireNonNull;
import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.ballot;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.crypto.KnownBug;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest.BeginTerm;
import kestrel.protocol.signing.SigningRequest.LogClaim;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;

/** How a log keeps its term and claims (S13), and how logs from before there were any open. */
class TermsTest {
  private static final Claim ADMITTING = new Claim(300, 1, 11);
  private static final Claim LATER = new Claim(400, 2, 22);
  private static final Term TERM = new Term(ADMITTING, List.of(LATER));

  private static final SigningLog OF_FORMAT_2 =
      new SigningLog(
          KEY,
          true,
          90,
          List.of(100L),
          new Position(7, 3),
          List.of(ballot(5, VoteKind.PREVOTE, 1)),
          Term.NONE);

  @Test
  void theyOutliveAPowerCutAndAnOldDataFolder() throws Exception {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    admitAndClaimAgain(machine);
    assertThat(machine.logAtStart().term()).isEqualTo(TERM);

    machine.logDisk = backup;

    assertThat(machine.logAtStart().term()).isEqualTo(TERM);
  }

  @Test
  @KnownBug(value = "old-folders-halt-the-chain", failsWith = "stays trusted")
  void aDataFolderFromBeforeTheLastAdmissionStaysTrusted() throws Exception {
    Machine machine = Machine.trusted();
    MemoryDisk backup = machine.logDisk.copy();
    admitAndClaimAgain(machine);

    machine.logDisk = backup;

    assertThat(machine.logAtStart().trusted()).as("the log stays trusted").isTrue();
  }

  @Test
  void theyMoveWithTheKey() throws Exception {
    Machine from = Machine.trusted();
    Machine to = new Machine();
    admitAndClaimAgain(from);

    to.openLogs().importHistory(SigningHistory.fromJson(from.openLogs().export().toJson()));

    assertThat(to.logAtStart().term()).isEqualTo(TERM);
    assertThat(to.logAtStart().trusted()).isTrue();
  }

  @Test
  void aHistoryFileWithoutThemStaysTrustedAndLowersNoTerm() throws Exception {
    Machine machine = Machine.trusted();
    admitAndClaimAgain(machine);

    machine.openLogs().importHistory(SigningHistory.fromJson(historyFile("")));

    assertThat(machine.logAtStart()).isEqualTo(SigningLog.empty(KEY, true).withTerm(TERM));
  }

  @Test
  void aTermOfTheWrongLengthIsRefused() {
    assertThatThrownBy(() -> SigningHistory.fromJson(historyFile("\"term\": \"0x01\",")))
        .isInstanceOf(SignerException.class)
        .hasMessageContaining("malformed");
  }

  @Test
  void anOperatorsTrustOutweighsTheClaimsInTheNodesBlocksAndNoLaterOnes() throws Exception {
    Machine machine = new Machine();

    machine.openLogs().trust(List.of(KEY), 401);

    assertThat(machine.logAtStart().term().isOvertakenBy(LATER)).isFalse();
    assertThat(machine.logAtStart().term().isOvertakenBy(new Claim(401, 0, 0))).isTrue();
  }

  @Test
  void aClaimIsNoSignatureSoItStopsNoLaunch() throws Exception {
    Machine machine = Machine.trusted();

    machine.start().carryOut(List.of(new LogClaim(KEY, LATER)));

    assertThat(machine.start().hasEverSigned()).isFalse();
  }

  @Test
  void theSignerDoesNotGiveOutTheSignatureThatMakesTheSecret() throws Exception {
    byte[] message = new ScaleWriter().ascii("tessera/claim").hash(GENESIS).toBytes();

    assertThat(Machine.trusted().start().signStatement(KEY, message)).isNull();
  }

  @Test
  void aLogKeepsOnlySoManyOfItsGreatestClaims() {
    List<Claim> claims =
        LongStream.rangeClosed(1, Term.MAX_LATER + 1).mapToObj(n -> new Claim(n, n, 0)).toList();

    assertThat(new Term(Claim.ZERO, claims).later()).isEqualTo(claims.subList(1, claims.size()));
  }

  @Test
  void aLogAndMirrorOfFormat2StayTrustedThroughAPowerCutAtAnyMomentOfTheirMigration()
      throws Exception {
    for (int operations = 0; operations < 20; operations++) {
      Machine machine = new Machine();
      writeFormat2(machine, Machine.commonMirrorName());
      (operations < 10 ? machine.logDisk : machine.mirrorDisk).failAfter(operations % 10);
      try {
        SlashingProtection.open(GENESIS, List.of(KEY), machine.logDisk, machine.mirrorDisk, true);
      } catch (SignerException _) {
        // The power has gone.
      }

      assertThat(machine.logAtStart()).isEqualTo(OF_FORMAT_2);
      assertThat(requireNonNull(machine.logDisk.read(SlashingProtection.FILE)))
          .asString()
          .contains(SigningHistory.STORED_FORMAT);
      assertThatThrownBy(() -> machine.start().carryOut(prevote(5, 2)))
          .hasMessageContaining("refused");
    }
  }

  @Test
  void anotherProcesssMirrorOfFormat2IsReadAndLeftAlone() throws Exception {
    Machine machine = new Machine();
    String name = Machine.commonMirrorName().replace(".mirror", "0.mirror");
    writeFormat2(machine, name);
    byte[] written = machine.mirrorDisk.read(name);

    assertThat(machine.logAtStart()).isEqualTo(OF_FORMAT_2);
    assertThat(machine.mirrorDisk.read(name)).isEqualTo(written);
  }

  private static void admitAndClaimAgain(Machine machine) throws SignerException {
    machine.start().carryOut(List.of(new LogClaim(KEY, ADMITTING), new BeginTerm(KEY, ADMITTING)));
    machine.start().carryOut(List.of(new LogClaim(KEY, LATER)));
  }

  private static String historyFile(String moreFields) {
    return """
    {"format": "tessera-history-1", "genesis": "%s", "logs": [{"key": "%s", %s "trusted": true,
     "retired": true, "last_slot": 0, "floor": {"set": 0, "round": 0}, "votes": []}]}\
    """
        .formatted(GENESIS, KEY, moreFields);
  }

  private static void writeFormat2(Machine machine, String mirrorName) throws IOException {
    ScaleWriter out = new ScaleWriter().ascii("kestrel-signing-log-2").hash(GENESIS).compact(1);
    out.key(KEY).bool(true).u64(90).compact(1).u64(100).put(OF_FORMAT_2.floor());
    byte[] history = out.list(OF_FORMAT_2.votes(), ScaleWriter::put).bool(false).toBytes();
    new RecordFile(machine.logDisk, SlashingProtection.FILE).rewrite(history);
    new RecordFile(machine.mirrorDisk, mirrorName)
        .rewrite(new ScaleWriter().u64(3).raw(history).toBytes());
  }
}
