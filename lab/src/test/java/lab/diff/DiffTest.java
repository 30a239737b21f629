package lab.diff;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import kestrel.conformance.Json;
import kestrel.conformance.compare.Answers;
import kestrel.conformance.compare.TargetProcess;
import lab.Repository;
import lab.Shrinker;
import lab.network.Client;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Short runs of the real command against the real nodes. */
class DiffTest {
  private static final String KESTREL = Client.KESTREL.conformCommand();
  private static final String ORDO = Client.ORDO.conformCommand();

  private record Outcome(int status, String output, Path folder) {
    JsonNode report() {
      return Json.read(folder.resolve("report.json"), JsonNode.class);
    }

    JsonNode vector() {
      return Json.read(folder.resolve("mismatch.jsonl"), JsonNode.class);
    }
  }

  @TempDir private static Path scratch;

  @SuppressWarnings("NullAway.Init")
  private static Outcome plain;

  @BeforeAll
  static void runKestrelAgainstOrdo() {
    plain = diff("plain");
  }

  @Test
  void kestrelAndOrdoAgree() {
    assertThat(plain.status()).as(plain.output()).isZero();
    assertThat(plain.report().path("mismatches").asInt()).isZero();
    assertThat(plain.report().path("transactions").asInt()).isGreaterThan(2000);
    assertThat(plain.report().path("blocks").asInt()).isGreaterThan(400);
  }

  @Test
  void theRunReachesTheEdgesThatItAimsAt() {
    assertThat(plain.report().path("coverage").propertyNames())
        .contains(
            "candidate: fuel exactly the need, succeeded",
            "candidate: fuel one below the need, aborted",
            "candidate: stack exactly full, succeeded",
            "candidate: stack one over, aborted",
            "candidate: memory exactly full, succeeded",
            "candidate: memory one over, aborted",
            "candidate: signature valid only by ZIP-215, succeeded",
            "candidate: unreduced signature, left out",
            "candidate: key of small order, left out",
            "candidate: sr25519, succeeded",
            "candidate: ECDSA, succeeded",
            "candidate: a poor account's deposit, failed",
            "candidate: remark, succeeded",
            "candidate: batch of payments, succeeded",
            "candidate: multisig of one, succeeded",
            "candidate: sponsored, succeeded",
            "candidate: sponsored, failed",
            "candidate: signed for another sponsor, left out",
            "event: REFERENCED",
            "event: ITEM_FAILED",
            "event: BATCH_INTERRUPTED",
            "event: MULTISIG_EXECUTED",
            "candidate: presence, succeeded",
            "candidate: batch of odd keys, failed",
            "candidate: crowded keys, aborted",
            "candidate: crowded keys, failed",
            "candidate: crowded keys, succeeded",
            "candidate: false report, left out",
            "candidate: two seals, succeeded",
            "candidate: two votes, succeeded",
            "candidate: second offence, left out",
            "candidate: standing again too soon, failed",
            "candidate: withdrawing early, failed",
            "candidate: withdrawing, succeeded",
            "candidate: upgrade by one member, failed",
            "candidate: upgrade too early, failed",
            "candidate: new council, failed",
            "candidate: a former member, failed",
            "elections: evicted",
            "elections: rotated",
            "elections: secrets mixed",
            "elections: stalled",
            "event: CANCELLED",
            "event: NEW_COUNCIL",
            "event: RESERVED",
            "event: SLASHED",
            "event: UNRESERVED",
            "forged: another chain's seed, header",
            "forged: another draw, state_root",
            "forged: chosen seed, set_change",
            "price: raised after full blocks",
            "price: base after light blocks",
            "primitives: further pages of events, 0x01000000",
            "primitives: sr25519 signatures, valid",
            "primitives: ECDSA signatures, valid",
            "primitives: ECDSA signatures, invalid",
            "candidate: upgrade to invalid code, aborted",
            "event: KILLED_ACCOUNT",
            "executed: built by kestrel, imported by ordo",
            "executed: built by ordo, imported by kestrel",
            "executed: set changes",
            "forged: block fuel one over, block_fuel",
            "forks: reorgs 50 deep or more",
            "database: reopened",
            "programs: call with exactly the need, returned",
            "programs: call with one below the need, aborted",
            "programs: damaged, invalid",
            "upgrades: enacted beside a rival",
            "upgrades: enacted, then reorged away")
        .containsAll(TrieShapes.all())
        .doesNotContain(
            "candidate: false report, succeeded",
            "candidate: everyday, left out",
            "candidate: everyday, failed",
            "candidate: everyday, aborted",
            "programs: random, invalid");
  }

  @Test
  void threadsAndCachesDoNotChangeTheChain() {
    Outcome varied =
        diff(
            "varied",
            "--first",
            KESTREL + " --threads 1 --no-caches",
            "--second",
            KESTREL + " --threads 32");
    assertThat(varied.status()).as(varied.output()).isZero();
    assertThat(varied.report().path("head")).isEqualTo(plain.report().path("head"));
  }

  @Test
  void aRunWhoseTargetIsKilledResumesToTheSameChain() {
    String killedAfterSomeAnswers =
        """
        { echo $BASHPID; exec %s; } | {
          read -r pid
          for ((n = 0; n < 1500; n++)); do read -r answer && echo "$answer"; done
          kill -9 "$pid"
        }
        """
            .formatted(KESTREL);
    Outcome killed = diff("resumed", "--first", killedAfterSomeAnswers);
    assertThat(killed.status()).as(killed.output()).isEqualTo(2);

    Outcome resumed = diff("resumed");
    assertThat(resumed.status()).as(resumed.output()).isZero();
    assertThat(resumed.report().path("coverage").has("database: resumed")).isTrue();
    assertThat(resumed.report().path("head")).isEqualTo(plain.report().path("head"));
  }

  @Test
  void aPlantedBugComesBackAsAVectorThatNeedsNoChain() throws IOException {
    String planted = ORDO + " --plant failed-writes-kept";
    Outcome caught = diff("planted", "--second", planted);
    assertThat(caught.status()).as(caught.output()).isEqualTo(1);
    assertThat(caught.report().path("mismatches").asInt()).isOne();
    assertThat(caught.output())
        .contains("MISMATCH with seed 1", "The first key left with different values is 0x");
    assertThat(Files.readAllLines(caught.folder().resolve("mismatch.jsonl"))).hasSize(1);

    JsonNode request = caught.vector().path("request");
    JsonNode expected = caught.vector().path("expect");
    try (TargetProcess sound = TargetProcess.start("sound", ORDO);
        TargetProcess buggy = TargetProcess.start("buggy", planted)) {
      assertThat(Answers.firstDifference(expected, sound.ask(request))).isEmpty();
      assertThat(Answers.firstDifference(expected, buggy.ask(request))).isPresent();
    }
  }

  @Test
  void aRunWhoseTargetFailsLeavesNoTemporaryFolder(@TempDir Path temporary) throws Exception {
    ProcessBuilder lab =
        Repository.command(
            List.of(Repository.path("bin", "lab").toString(), "diff", "--second=false"));
    String options = "-Djava.io.tmpdir=" + temporary;
    lab.environment().putAll(Map.of("LAB_OPTS", options, "KESTREL_OPTS", options));

    assertThat(lab.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor()).isEqualTo(2);
    assertThat(temporary).isDirectoryNotContaining("glob:**/{lab-diff,kestrel-conform}*");
  }

  @Test
  void shrinkingKeepsOnlyWhatTheFailureNeeds() {
    List<Integer> parts = IntStream.range(0, 2000).boxed().toList();
    assertThat(Shrinker.shrink(parts, kept -> kept.containsAll(List.of(7, 1200))))
        .containsExactly(7, 1200);
  }

  private static Outcome diff(String name, String... more) {
    Path folder = scratch.resolve(name);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--seed=1 --rounds=2 --accounts=300 --block-size=100 --steady-blocks=8 --programs=30"
                    .split(" ")));
    arguments.addAll(List.of("--dir=" + folder, "--report=" + folder.resolve("report.json")));
    arguments.addAll(List.of(more));
    StringWriter output = new StringWriter();
    int status =
        new CommandLine(new DiffCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    return new Outcome(status, output.toString(), folder);
  }
}
