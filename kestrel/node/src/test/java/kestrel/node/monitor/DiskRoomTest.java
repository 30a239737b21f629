package kestrel.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskRoomTest {
  private static final long GIB = 1L << 30;

  @Test
  void aDiskIsLowBelowFourGibibytesUnlessThatIsOverATenthOfIt() {
    assertThat(new DiskRoom.Disk(4 * GIB, 1_000 * GIB).isLow()).isFalse();
    assertThat(new DiskRoom.Disk(3 * GIB, 1_000 * GIB).isLow()).isTrue();
    assertThat(new DiskRoom.Disk(GIB / 2, GIB).isLow()).isFalse();
    assertThat(new DiskRoom.Disk(GIB / 20, GIB).isLow()).isTrue();
  }

  @Test
  void theFullestDiskCountsAndOneThatHangsIsAskedOnlyOnce() {
    List<DiskRoom.Disk> disks = new ArrayList<>(List.of(new DiskRoom.Disk(90 * GIB, 100 * GIB)));
    List<Runnable> tasks = new ArrayList<>();
    DiskRoom room = new DiskRoom(() -> List.copyOf(disks), tasks::add);
    disks.add(new DiskRoom.Disk(1_000, GIB));
    room.look(0);
    room.look(60_000);
    assertThat(room.isLow()).isFalse();

    assertThat(tasks).hasSize(1).allSatisfy(Runnable::run);
    assertThat(room.isLow()).isTrue();
    assertThat(room.freeBytes()).isEqualTo(1_000);
  }
}
