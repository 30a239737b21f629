package lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.conformance.Json;
import kestrel.store.Store;
import kestrel.store.api.StoreOptions;
import lab.Repository;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Each benchmark at its smallest, for its verdict alone. No time is judged. */
class ShortBenchesTest {
  private static final String MEMBER =
      "member --accounts 2000 --rate 100 --slot-millis 1000 --keys 3 --warm-up-seconds 3 --seconds 6"
          + " --lead-seconds 20 --allow-late";

  @TempDir private Path folder;

  @Test
  void kestrelImportsAndBuildsEveryKindOfBlock() throws Exception {
    JsonNode report =
        bench(
            "import --accounts 5000 --blocks 18 --paced 16 --interval-millis 100"
                + " --fork-depth 1 --costly 1 --deep-keys 1 --seed "
                + seedThatLetsTheNodeBuild());

    assertThat(report.get("build_count").asInt()).isPositive();
    for (CostlyBlocks.Kind kind : CostlyBlocks.Kind.values()) {
      assertThat(report.has("costly_" + kind + "_max_ms")).as("%s", kind).isTrue();
    }
  }

  private long seedThatLetsTheNodeBuild() {
    for (long seed = 1; ; seed++) {
      Workload workload = new Workload(seed, 5000);
      try (Store store =
          Store.open(
              folder.resolve("seed-" + seed), StoreOptions.defaults().unsynced(), workload::load)) {
        Committee committee = new Committee(workload, store.genesis());
        if (ChainRun.turnsToBuild(committee, 2 + Plan.rejoinBlocks(18), 16) >= 2) {
          return seed;
        }
      }
    }
  }

  @Test
  void smoldotImports() throws Exception {
    assertThat(bench("import --client smoldot --accounts 5000 --blocks 4").has("unseen_p99_ms"))
        .isTrue();
  }

  @Test
  void aNodeJoins() throws Exception {
    JsonNode report = bench("join --accounts 5000 --rate 20 --slot-millis 600 --heap-mb 512");

    assertThat(report.get("reads_checked").asInt()).isPositive();
  }

  @Test
  void aNodeServesReads() throws Exception {
    JsonNode report =
        bench("rpc --rate 20 --warm-up-seconds 1 --indexers 5 --seconds 2 --reads 1000");

    assertThat(report.has("peak_resident_bytes")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"kestrel, --supply=feed", "ordo, --slowdown=1.5"})
  void aMemberVotesAndAuthorsAmongEmulatedOnes(String client, String option) throws Exception {
    JsonNode report = bench(MEMBER + " --client " + client + " " + option);
    assertThat(report.get("prevote_count").asInt()).isPositive();
    assertThat(report.get("announce_count").asInt()).isPositive();
    assertThat(report.propertyNames())
        .contains(
            "prevote_p50_ms", "prevote_p99_ms", "prevotes_missed", "cores", "main_thread_cores");
  }

  @Test
  void aMemberThatAuthorsAWrongRootFailsItsBenchmark() throws Exception {
    JsonNode report = bench(MEMBER + " --client ordo --set test.plant=bad-block", 1);
    assertThat(report.get("failure").asString()).contains("is not valid");
  }

  @Test
  void aNodeCarriesASignedLoadToFinality() throws Exception {
    JsonNode report =
        bench(
            "rate --accounts 2000 --warm-up-seconds 2 --seconds 2 --most-rate 2000"
                + " --lead-seconds 20");
    assertThat(report.get("transactions_checked").asInt()).isPositive();
    assertThat(report.propertyNames()).contains("finalized_per_s", "cpu_us_per_transaction");
  }

  private JsonNode bench(String arguments) throws IOException, InterruptedException {
    return bench(arguments, 0);
  }

  private JsonNode bench(String arguments, int exitCode) throws IOException, InterruptedException {
    Path report = folder.resolve("report.json");
    List<String> line = new ArrayList<>(List.of(Repository.path("bin/lab").toString(), "bench"));
    line.addAll(List.of(arguments.split(" ", -1)));
    line.addAll(List.of("--cores=1", "--report=" + report));
    Process lab = Repository.command(line).start();
    String output = new String(lab.getInputStream().readAllBytes(), UTF_8);

    assertThat(lab.waitFor()).as("%s", output).isEqualTo(exitCode);
    return Json.parse(Files.readString(report));
  }
}
