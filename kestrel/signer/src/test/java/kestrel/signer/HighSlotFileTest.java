package kestrel.signer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import kestrel.files.MemoryDisk;
import kestrel.protocol.signing.HighSlot;
import org.junit.jupiter.api.Test;

class HighSlotFileTest {
  @Test
  void theLastHighSlotThatWasSavedOutlastsAPowerCut() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    HighSlotFile file = new HighSlotFile(disk);
    assertThat(file.read()).isEqualTo(HighSlot.NONE);

    file.save(new HighSlot(1, 5));
    file.save(new HighSlot(2, 9));
    disk.cutPower(0);

    assertThat(new HighSlotFile(disk).read()).isEqualTo(new HighSlot(2, 9));
  }
}
