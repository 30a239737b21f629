package lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChainRunTest {
  @TempDir private Path folder;

  @Test
  void theNodeIsNotExpectedToBuildPastItsLease() {
    Workload workload = new Workload(1, 100);
    try (Store store = Store.open(folder, StoreOptions.defaults().unsynced(), workload::load)) {
      Committee committee = new Committee(workload, store.genesis());
      long slot =
          LongStream.range(10, 1000).filter(committee::isNodeFirstBackup).findFirst().orElseThrow();

      assertThat(ChainRun.isTurnToBuild(committee, back -> slot - List.of(0, 1, 5, 6).get(back)))
          .isTrue();
      assertThat(ChainRun.isTurnToBuild(committee, back -> slot - List.of(0, 1, 6, 7).get(back)))
          .isFalse();
    }
  }
}
