package kestrel.signer;

import static kestrel.signer.Machine.GENESIS;
import static kestrel.signer.Machine.SEED;
import static kestrel.signer.Machine.prevote;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.crypto.KnownBug;
import kestrel.files.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S10: a process with a second key has left a torn file, which no later one takes over. */
class TornMirrorTest {
  private static final byte[] REMOVED = Hash.of(new byte[1]).toBytes();

  private final Machine machine = new Machine();
  private MemoryDisk firstLog = new MemoryDisk();

  @BeforeEach
  void tear() throws SignerException, IOException {
    var keys = List.of(Machine.KEY, Signer.keyOf(REMOVED));
    try (var logs =
        SlashingProtection.open(GENESIS, keys, machine.logDisk, machine.mirrorDisk, true)) {
      logs.trust(keys);
    }
    firstLog = machine.logDisk.copy();
    Signer.open(GENESIS, List.of(SEED, REMOVED), machine.logDisk, machine.mirrorDisk, true)
        .carryOut(prevote(1, 1));
    machine.mirrorDisk.append(machine.mirrorDisk.names().getFirst(), new byte[50]);
    machine.cutPower(20);
  }

  @Test
  @KnownBug(value = "torn-mirror-of-removed-key-halts", failsWith = "whether the log is trusted")
  void onceTheKeyHasGoneFurtherALogThatIsOneWriteBehindStaysTrusted() throws SignerException {
    Signer signer = machine.start();
    MemoryDisk behind = machine.logDisk.copy();
    signer.carryOut(prevote(2, 1));
    machine.logDisk = behind;

    assertThat(machine.logAtStart().trusted()).as("whether the log is trusted").isTrue();
  }

  @Test
  void untilThenAnOldLogIsDistrustedEvenAfterAnotherStart() throws SignerException {
    machine.start();
    machine.logDisk = firstLog;

    assertThat(machine.logAtStart().trusted()).isFalse();
  }
}
