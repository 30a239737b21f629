package lab.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.conformance.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinesTest {
  @Test
  void aFileCutAnywhereGivesWholeLinesAndAllThatWereFlushed(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("host" + Lines.SUFFIX);
    List<Long> flushedAt = new ArrayList<>();
    try (Recorder record = new Recorder(file)) {
      for (int i = 0; i < 5; i++) {
        record.writeNow(Recorder.line("alive").put("index", i));
        flushedAt.add(Files.size(file));
      }
    }
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length <= whole.length; length++) {
      long cut = length;
      List<Integer> read = new ArrayList<>();
      Lines.read(
          Files.write(file, Arrays.copyOf(whole, length)),
          line -> read.add(Json.parse(line).get("index").asInt()));
      assertThat(read).isEqualTo(IntStream.range(0, read.size()).boxed().toList());
      assertThat((long) read.size())
          .isGreaterThanOrEqualTo(flushedAt.stream().filter(size -> size <= cut).count());
    }
  }
}
