package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import kestrel.crypto.Hash;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.ChainParams;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S2: when the word that a network is new makes a log trusted. */
class LaunchedLogsTest {
  private static final long GENESIS_MILLIS = 1_000_000;
  private static final ChainParams PARAMS = ChainParams.preset(GENESIS_MILLIS, 6000);

  private final MemoryDisk log = new MemoryDisk();
  private final MemoryDisk mirror = new MemoryDisk();
  private final Path data;
  private final Launch launch;

  LaunchedLogsTest(@TempDir Path folder) throws IOException {
    data = folder.resolve("data");
    launch = new Launch(folder.resolve("genesis.bin"));
    launch.declare();
  }

  @Test
  void theWordCountsOnlyNearSlotZero() throws SignerException {
    Signer signer = start();
    assertThat(launch.appliesTo(signer, data, PARAMS, 0)).isTrue();
    assertThat(launch.appliesTo(signer, data, PARAMS, GENESIS_MILLIS + 599_999)).isTrue();
    assertThat(launch.appliesTo(signer, data, PARAMS, GENESIS_MILLIS + 600_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noPowerCutUsesTheWordUpAndLeavesTheLogUntrusted(boolean isInMirror) throws SignerException {
    for (int steps = 0; launch.appliesTo(start(), data, PARAMS, 0); steps++) {
      Signer signer = start();
      (isInMirror ? mirror : log).failAfter(steps);
      try {
        launch.carryOut(signer, data);
      } catch (SignerException cut) {
        // The next start gets one step further.
      }
    }
    assertThat(start().logs().getFirst().trusted()).isTrue();
  }

  @Test
  void aStartThatFindsTheWordGoneLeavesNoLogTrusted() throws SignerException {
    Signer signer = start();
    launch.end();

    assertThat(launch.carryOut(signer, data)).isFalse();
    assertThat(start().logs().getFirst().trusted()).isFalse();
  }

  private Signer start() throws SignerException {
    for (MemoryDisk disk : List.of(log, mirror)) {
      disk.cutPower(0);
      disk.failAfter(Long.MAX_VALUE);
    }
    return Signer.open(Hash.ZERO, List.of(TestNetwork.seed(0)), log, mirror, true);
  }
}
