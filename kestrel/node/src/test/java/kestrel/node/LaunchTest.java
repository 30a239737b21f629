package kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.chain.SmallChain;
import kestrel.crypto.Key;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * S2: the word that a network is new serves each key and data folder once, and ends at finality.
 */
class LaunchTest {
  private static final Key KEY = SmallChain.SET.member(0);

  private final Path folder;
  private final Path data;
  private final Launch launch;

  LaunchTest(@TempDir Path folder) {
    this.folder = folder;
    data = folder.resolve("data");
    launch = new Launch(folder.resolve("genesis"));
  }

  @Test
  void aKeyOrAFolderThatHasUsedItCannotAgain() throws IOException {
    assertThat(launch.take(List.of(KEY), data)).isFalse();
    launch.declare();

    assertThat(launch.take(List.of(KEY), data)).isTrue();
    assertThat(launch.isOpenTo(List.of(KEY), data.resolve("other"))).isFalse();
    assertThat(launch.take(List.of(KEY), data.resolve("other"))).isFalse();
    assertThat(launch.take(List.of(), data)).isFalse();
  }

  @Test
  void itIsTakenBackOnceABlockIsFinal() throws IOException {
    launch.declare();

    launch.follow(SmallChain.GENESIS);
    assertThat(launch.isOpenTo(List.of(KEY), data)).isTrue();
    launch.follow(SmallChain.child(SmallChain.GENESIS, 1, null));
    assertThat(launch.isOpenTo(List.of(KEY), data)).isFalse();
  }

  @Test
  void nothingIsLeftOfItAfterwards() throws IOException {
    launch.declare();
    launch.take(List.of(KEY), data);

    launch.follow(SmallChain.child(SmallChain.GENESIS, 1, null));

    assertThat(folder).isEmptyDirectory();
  }

  /** Not even root can make a file in /proc. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aWordWhoseUseCannotBeRecordedServesNobody() throws IOException {
    Path link = Files.createSymbolicLink(folder.resolve("genesis.launch"), Path.of("/proc"));

    assertThat(launch.take(List.of(KEY), data)).isFalse();
    Files.delete(link);
  }
}
