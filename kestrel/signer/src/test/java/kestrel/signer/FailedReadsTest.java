package kestrel.signer;

import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.SEED;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import kestrel.files.Disk;
import kestrel.files.FaultyReads;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.vote.VoteKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S1: a read that fails says nothing of the file. */
class FailedReadsTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whicheverReadFailsAnOldLogStaysTrustedAndTakesUpItsMirror(boolean isOfMirror)
      throws SignerException {
    boolean hasFailed = true;
    for (int reads = 0; hasFailed; reads++) {
      Machine machine = Machine.trusted();
      var backup = machine.logDisk.copy();
      machine.start().carryOut(prevote(1, 1));
      machine.logDisk = backup;
      machine.cutPower(0);

      FaultyReads faulty = new FaultyReads(isOfMirror ? machine.mirrorDisk : backup, reads);
      startAndVote(isOfMirror ? backup : faulty, isOfMirror ? faulty : machine.mirrorDisk);
      hasFailed = faulty.hasFailed();

      SigningLog log = machine.logAtStart();
      assertThat(log.trusted()).as("after %d sound reads", reads).isTrue();
      assertThat(log.votes()).contains(Machine.ballot(1, VoteKind.PREVOTE, 1));
    }
  }

  @Test
  void aDamagedMirrorIsSetAside() throws SignerException, IOException {
    Machine machine = Machine.trusted();
    byte[] damage = {1, 2, 3};
    String name = machine.mirrorDisk.names().getFirst();
    machine.mirrorDisk.write(name, damage);
    machine.mirrorDisk.sync(name);

    assertThat(machine.logAtStart().trusted()).isFalse();
    assertThat(machine.mirrorDisk.names())
        .filteredOn(each -> each.endsWith(".damaged"))
        .singleElement()
        .satisfies(aside -> assertThat(machine.mirrorDisk.read(aside)).isEqualTo(damage));
  }

  private static void startAndVote(Disk logs, Disk mirror) {
    try {
      Signer.open(GENESIS, List.of(SEED), logs, mirror, true).carryOut(prevote(2, 1));
    } catch (SignerException e) {
      assertThat(e).hasMessageContaining("Input/output error");
    }
  }
}
