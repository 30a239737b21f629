package lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import lab.Repository;
import org.junit.jupiter.api.Test;

/** A planted bug that no longer fits the sources shows nothing about the simulator. */
class PlantsTest {
  @Test
  void everyPlantedBugStillApplies() throws IOException, InterruptedException {
    List<Path> plants;
    try (Stream<Path> files = Files.list(Repository.path("lab", "plants"))) {
      plants = files.toList();
    }
    assertThat(plants).isNotEmpty();
    for (Path plant : plants) {
      Process patch =
          new ProcessBuilder("patch", "--dry-run", "--force", "-p1", "--input", plant.toString())
              .directory(Repository.path("").toFile())
              .redirectErrorStream(true)
              .start();
      String output = new String(patch.getInputStream().readAllBytes(), UTF_8);
      assertThat(patch.waitFor()).as("%s: %s", plant.getFileName(), output).isZero();
    }
  }
}
