package kestrel.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpeedTest {
  @Test
  void fewReadsOrSlowSyncsDrawAComplaint() {
    assertThat(new DiskSpeed(3_000, 1).complaint()).isPresent();
    assertThat(new DiskSpeed(100_000, 40).complaint()).isPresent();
    assertThat(new DiskSpeed(16_000, 2).complaint()).isEmpty();
  }

  @Test
  void measuringLeavesOnlyItsNote(@TempDir Path data) throws IOException {
    assertThat(DiskSpeed.measure(data).readsPerSecond()).isPositive();
    assertThat(data.toFile().list()).containsExactly("disk-speed.json");
  }
}
