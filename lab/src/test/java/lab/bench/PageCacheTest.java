package lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class PageCacheTest {
  private static final int MIB = 1 << 20;

  @Test
  void whatWasJustWrittenCountsAndWhatWasNeverTouchedDoesNot(@TempDir Path folder)
      throws IOException {
    Files.write(Files.createDirectory(folder.resolve("inner")).resolve("written"), new byte[MIB]);
    Files.createFile(folder.resolve("empty"));
    try (RandomAccessFile sparse = new RandomAccessFile(folder.resolve("sparse").toFile(), "rw")) {
      sparse.setLength(64L * MIB);
    }

    assertThat(PageCache.residentBytes(folder)).isEqualTo(MIB);
  }

  @Test
  void droppingStopsOnceEnoughIsFreeAndCountsWhatWent(@TempDir Path folder) throws IOException {
    for (String name : new String[] {"a", "b", "c"}) {
      Files.write(
          folder.resolve(name), new byte[MIB], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    }

    assertThat(PageCache.drop(folder, 0)).isZero();
    long freed = PageCache.drop(folder, 1);

    // A file system that lives in memory frees nothing.
    assertThat(freed).isLessThanOrEqualTo(MIB);
    assertThat(PageCache.residentBytes(folder)).isEqualTo(3 * MIB - freed);
  }
}
