package lab.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedRunsTest {
  private static final String LINES = "out/host" + Lines.SUFFIX;

  @TempDir private Path folder;

  @Test
  void eachRunThatDidNotPassKeepsItsRecordAndLogs() throws IOException {
    assertThat(FailedRuns.setAside(folder)).isEmpty();
    write(LINES, "failed");
    write("nodes/v-0/node.log", "its log");
    write("judged/report.json", "{\"passed\": false}");
    assertThat(FailedRuns.setAside(folder)).contains(folder.resolve("failed-1"));

    write(LINES, "passed");
    write("judged/report.json", "{\"passed\": true}");
    assertThat(FailedRuns.setAside(folder)).isEmpty();

    write(LINES, "never judged");
    assertThat(FailedRuns.setAside(folder)).contains(folder.resolve("failed-2"));
    assertThat(folder.resolve("failed-1/" + LINES)).hasContent("failed");
    assertThat(folder.resolve("failed-1/nodes/v-0/node.log")).hasContent("its log");
    assertThat(folder.resolve("failed-2/" + LINES)).hasContent("never judged");
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
  }
}
