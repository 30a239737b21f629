package kestrel.signer;

import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.KEY;
import static kestrel.signer.Machine.ballot;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mirror of format 1, beside a log that has prevoted in round 5 and sealed slot 100. */
class MigrationsTest {
  private static final int PREVOTE = 1;

  private Machine machine = new Machine();
  private SigningLog before = SigningLog.empty(KEY, false);
  private String ownName = "";

  @BeforeEach
  void sign() throws IOException, SignerException {
    machine = Machine.trusted();
    Signer signer = machine.start();
    signer.carryOut(prevote(5, 1));
    UnsealedHeader header = new UnsealedHeader(GENESIS, 1, Hash.ZERO, Hash.ZERO, 100, 0, null);
    signer.carryOut(List.of(new SigningRequest.Seal(KEY, header, 0)));
    before = signer.logs().getFirst();
    ownName = Machine.commonMirrorName();
    machine.mirrorDisk = new MemoryDisk();
  }

  @Test
  void aLogThatHasReachedItsMarkStaysAsItIsAndGetsAWholeCopy() throws Exception {
    writeMark(ownName, 5, PREVOTE, 100);

    assertThat(machine.logAtStart()).isEqualTo(before).matches(SigningLog::trusted);
    machine.logDisk = new MemoryDisk();
    assertThat(machine.logAtStart()).isEqualTo(before.withTrust(false));
  }

  @ParameterizedTest
  @CsvSource({"5, 2, 100", "6, 0, 100", "5, 1, 101"})
  void anOldCopyIsUntrustedAndCannotSignThereAgain(int round, int stage, int slot)
      throws Exception {
    writeMark(ownName, round, stage, slot);

    SigningLog log = machine.logAtStart();

    assertThat(log.trusted()).isFalse();
    assertThat(log.maySign(new Position(7, round), VoteKind.PRECOMMIT)).isFalse();
    assertThat(log.maySeal(slot)).isFalse();
  }

  @Test
  void aDamagedMirrorVouchesForNothingWhateverAnotherFileSays() throws Exception {
    writeMark(otherName(), 5, PREVOTE, 100);
    machine.mirrorDisk.write(ownName, new byte[] {1, 2, 3});
    machine.mirrorDisk.sync(ownName);
    machine.mirrorDisk.syncFolder();

    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  @Test
  void theFileOfAnotherListOfKeysCountsOnceAndIsLeftAlone() throws Exception {
    writeMark(otherName(), 5, PREVOTE, 100);
    byte[] written = machine.mirrorDisk.read(otherName());
    MemoryDisk backup = machine.logDisk.copy();

    assertThat(machine.logAtStart()).isEqualTo(before);
    assertThat(machine.mirrorDisk.read(otherName())).isEqualTo(written);

    machine.start().carryOut(List.of(new SigningRequest.Distrust(KEY, null)));
    machine.logDisk = backup;
    assertThat(machine.logAtStart().trusted()).isFalse();
  }

  @Test
  void aPowerCutAtAnyMomentOfTheMigrationCostsNoTrust() throws Exception {
    for (int operations = 0; operations < 20; operations++) {
      machine.mirrorDisk = new MemoryDisk();
      writeMark(ownName, 5, PREVOTE, 100);
      machine.cutPower(0);
      machine.mirrorDisk.failAfter(operations);
      try {
        SlashingProtection.open(GENESIS, List.of(KEY), machine.logDisk, machine.mirrorDisk, true);
      } catch (SignerException _) {
        // The power has gone.
      }

      assertThat(machine.logAtStart()).isEqualTo(before);
    }
  }

  private String otherName() {
    return ownName.replace(".mirror", "0.mirror");
  }

  private void writeMark(String name, int round, int stage, int slot) throws IOException {
    Position position = ballot(round, VoteKind.PREVOTE, 1).position();
    new RecordFile(machine.mirrorDisk, name)
        .rewrite(new ScaleWriter().compact(1).key(KEY).put(position).u8(stage).u64(slot).toBytes());
  }
}
