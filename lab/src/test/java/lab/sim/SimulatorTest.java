package lab.sim;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import kestrel.crypto.KnownBug;
import lab.sim.scale.Cluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatorTest {
  @Test
  void everyPromiseHoldsUnderEveryKindOfFault() {
    LongFunction<Outcome> simulator =
        CheapSignatures.create(Simulator.class, 1L, List.of(), List.of(), null, null);
    Summary summary = new Summary();
    LongStream.range(0, 300).parallel().mapToObj(simulator).forEach(summary::add);

    assertThat(summary.report().failures()).isEmpty();
    assertThat(summary.report().counts())
        .containsKeys(
            "partitions",
            "one-way partitions",
            "pauses",
            "power cuts",
            "crashes of all",
            "deaths between effects",
            "failed writes",
            "old machines",
            "empty data folders",
            "equivocations seen",
            "withheld bodies",
            "forged justifications",
            "lies",
            "strangers' connections",
            "handovers",
            "failovers to a copy",
            "failovers to an empty machine",
            "takeovers by a single node",
            "divergences");
  }

  @ParameterizedTest
  @ValueSource(classes = {Simulator.class, PairSimulator.class})
  void everyPromiseHoldsWhileKeysComeAndGo(Class<? extends LongFunction<Outcome>> kind) {
    LongFunction<Outcome> simulator =
        CheapSignatures.create(kind, 1L, List.of("key-changes"), List.of(), null, null);
    Summary summary = new Summary();
    LongStream.range(0, 15).parallel().mapToObj(simulator).forEach(summary::add);

    assertThat(summary.report().failures()).isEmpty();
    assertThat(summary.report().counts()).containsKeys("keys that come", "keys that go");
  }

  @Test
  void everyPromiseHoldsOnTheFastPreset() {
    LongFunction<Outcome> simulator =
        CheapSignatures.create(Simulator.class, 1L, List.of(), List.of(), null, null);

    assertThat(LongStream.range(-30, 0).parallel().mapToObj(simulator))
        .allMatch(run -> run.broken() == null);
  }

  @Test
  @KnownBug(value = "liar-goes-first-after-a-start", failsWith = "its counts")
  void aLiarDelaysNothingJustAfterASilentStartOnTheFastPreset() {
    assertThat(replay(Simulator.class, 1, -7).counts()).as("its counts").doesNotContainKey(Punctuality.LIAR_WENT_FIRST);
  }

  @ParameterizedTest
  @CsvSource({"550902, 357", "550905, 726", "550905, 891"})
  void pairsThatAreSeatedJustAfterALaunchAuthorAtOnce(long seed, long run) {
    assertThat(replay(PairSimulator.class, seed, run).broken()).isNull();
  }

  private static Outcome replay(Class<? extends LongFunction<Outcome>> kind, long seed, long run) {
    LongFunction<Outcome> simulator =
        CheapSignatures.create(kind, seed, List.of(), List.of(), null, null);
    return simulator.apply(run);
  }

  @Test
  void everyPromiseHoldsWithPairs() {
    LongFunction<Outcome> simulator =
        CheapSignatures.create(PairSimulator.class, 1L, List.of(), List.of(), null, null);
    Summary summary = new Summary();
    LongStream.range(0, 120).parallel().mapToObj(simulator).forEach(summary::add);

    assertThat(summary.report().failures()).isEmpty();
    assertThat(summary.report().counts())
        .containsKeys(
            "client crashes",
            "client hangs",
            "barred transactions",
            "mad messages",
            "signer power cuts",
            "old signer logs",
            "signers cut from one node",
            "signers cut from both nodes");
  }

  /**
   * Two bugs of one client miss their times there, and each has an expected failure in {@link
   * LateStoriesTest}.
   */
  @Test
  void everyPromiseButTwoOfTimeHoldsWithPairsOnTheFastPreset() {
    LongFunction<Outcome> simulator =
        CheapSignatures.create(PairSimulator.class, 1L, List.of(), List.of(), null, null);

    assertThat(LongStream.range(-30, 0).parallel().mapToObj(simulator))
        .filteredOn(run -> run.broken() != null)
        .map(run -> run.broken() + ": " + run.detail())
        .allMatch(miss ->
            miss.startsWith("a stall raises the alarm within two slots: WRONG_GHOST")
                || miss.startsWith("payments go on despite one client's bug: DEAF"));
  }

  @Test
  void aPairsAlarmIsOnTime() {
    assertThat(replay(PairSimulator.class, 31008, 711).broken()).isNull();
  }

  /** In this run the drafter hangs, and its key is the set's only member. */
  @Test
  void aPairReplacesADrafterThatHangsThoughASlotIsNoLongerThanT() {
    LongFunction<Outcome> simulator =
        CheapSignatures.create(PairSimulator.class, 1L, List.of(), List.of(), 500L, null);

    Outcome run = simulator.apply(-84);

    assertThat(run.broken()).isNull();
    assertThat(run.counts()).containsKey("client hangs");
  }

  @Test
  void aRunReplaysExactlyInAnotherCopyOfTheClasses() {
    for (long run = 0; run < 3; run++) {
      assertThat(traceOf(run)).hasSizeGreaterThan(100).isEqualTo(traceOf(run));
    }
  }

  @Test
  void thePromisesHoldWithRealSignaturesToo() {
    Simulator simulator = new Simulator(1, List.of(), List.of(), null, null);

    assertThat(LongStream.range(0, 5).mapToObj(simulator)).allMatch(run -> run.broken() == null);
  }

  @Test
  void gossipChecksEachVoteOnceAndFetchesNoBodyWhole() {
    Supplier<Map<String, Object>> cluster =
        CheapSignatures.create(
            Cluster.class, "--validators 40 --full-nodes 20 --rate 20 --slots 3");
    Map<String, Object> report = cluster.get();

    Map<?, ?> validators = (Map<?, ?>) requireNonNull(report.get("validators"));
    assertThat((Double) validators.get("signature checks")).isBetween(2 * 26.0, 2 * 39.0);
    assertThat(requireNonNullElse((Double) validators.get("heartbeat checks"), 0.0))
        .as("one from each other member in the three slots, for its challenge at the launch (N12)")
        .isLessThanOrEqualTo(39.0 / 3);
    assertThat(validators.get("bodies fetched")).isNull();
    assertThat(report).containsEntry("transactions not finalized", 0);
  }

  @Test
  void heartbeatChecksAreCountedInAStall() {
    Supplier<Map<String, Object>> cluster =
        CheapSignatures.create(Cluster.class, "--validators 10 --offline 4 --rate 1");

    Map<?, ?> validators = (Map<?, ?>) requireNonNull(cluster.get().get("validators"));

    assertThat((Double) validators.get("heartbeat checks")).isPositive();
  }

  @Test
  void finalityGoesOnWhenOfferedThreeTimesWhatTheCoresCarry() {
    Supplier<Map<String, Object>> cluster =
        CheapSignatures.create(Cluster.class, "--validators 30 --slots 15 --cores 0.05");

    Map<?, ?> validators = (Map<?, ?>) requireNonNull(cluster.get().get("validators"));

    // The first version finalized none.
    assertThat((Double) validators.get("transactions finalized")).isGreaterThan(150);
  }

  private static List<String> traceOf(long run) {
    List<String> lines = new ArrayList<>();
    Consumer<String> trace = lines::add;
    LongFunction<Outcome> simulator =
        CheapSignatures.create(Simulator.class, 7L, List.of(), List.of(), null, trace);
    lines.add(simulator.apply(run).toString());
    return lines;
  }
}
