package lab.scenario;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import kestrel.protocol.block.ChainParams.Timings;
import lab.Folders;
import lab.Repository;
import lab.network.Client;
import lab.run.actions.Actions;
import org.junit.jupiter.api.Test;

class ScenarioTest {
  private static final Path SCENARIOS = Repository.path("lab", "scenarios");

  @Test
  void everyScenarioCanBePlanned() throws IOException {
    List<Path> files = Folders.tree(SCENARIOS).stream().filter(Files::isRegularFile).toList();
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      Plan plan = plan(SCENARIOS.relativize(file).toString(), 1, 1);
      boolean isShort = file.startsWith(SCENARIOS.resolve("short"));
      assertThat(plan.members().size()).as("%s", file).isBetween(2, isShort ? 10 : 3_600);
    }
  }

  @Test
  void floodsAndFaultsAreHeldToTheirBoundsOnPayments() {
    for (String flood : List.of("tipping-transfers", "backdated", "transfers")) {
      assertThat(boundedFigures("floods/" + flood + ".toml"))
          .contains("streams.ordinary.latency_s.p99");
    }
    assertThat(boundedFigures("all-faults.toml"))
        .contains("streams.everyday.lost", "streams.racing.lost")
        .contains("streams.untipped.lost", "streams.stock.lost");
  }

  @Test
  void aMisspeltKeyIsRefusedWhereverItIs() {
    for (String key : List.of("chian", "chain.slot", "steps.one.target.cuont", "steps.one.sides")) {
      assertThatThrownBy(() -> plan("crash-loop.toml", 1, 1, key + "=1"))
          .hasMessageContaining(key + " is not known");
    }
  }

  @Test
  void aPauseWithNoEndIsRefusedBeforeAnythingRuns() {
    assertThatThrownBy(() -> plan("crash-loop.toml", 1, 1, "steps.nap.action=pause"))
        .hasMessageContaining("when the pause ends");
  }

  @Test
  void aTargetThatMatchesNothingIsRefused() {
    assertThatThrownBy(() -> plan("crash-loop.toml", 1, 1, "steps.one.target.group=nobody"))
        .hasMessageContaining("asks for 1 nodes, and 0 match");
  }

  @Test
  void timesInSlotsFollowAnOverriddenSlot() {
    Scenario scenario =
        plan(
                "short/crash-loop.toml",
                1,
                1,
                "chain.preset=full",
                "chain.slot_millis=500",
                "run.duration=1.5 min + 2 slots")
            .scenario();
    assertThat(scenario.periods().duration()).isEqualTo(91_000);
    assertThat(scenario.pass().deadlines()).containsEntry("finality_millis", 9_000L);
  }

  @Test
  void aShortSlotGetsTimingsThatOutlastATripBetweenRegions() {
    Scenario scenario = plan("crash-loop.toml", 1, 1, "chain.slot_millis=250").scenario();
    assertThat(scenario.chain().params().timings()).isEqualTo(new Timings(500, 300, 1000));
    assertThat(scenario.chain().terms().lockSlots()).isEqualTo(28 * 86_400 * 4);
    assertThat(scenario.pass().deadlines()).containsEntry("catch_up_millis", 40_000L);
  }

  @Test
  void aTimingOutOfRangeIsRefused() {
    assertThatThrownBy(() -> plan("crash-loop.toml", 1, 1, "chain.gossip_millis=9"))
        .hasMessageContaining("gossip_millis must be from 10");
  }

  @Test
  void falseRemovesATable() {
    assertThat(plan("crash-loop.toml", 1, 1, "steps.all=false").scenario().steps())
        .extracting(Step::name)
        .containsExactly("one", "third");
  }

  @Test
  void theSeedAloneDecidesWhoIsHit() {
    assertThat(restarted(7)).hasSize(180).isEqualTo(restarted(7)).isNotEqualTo(restarted(8));
  }

  @Test
  void everyHostGetsValidatorsOfBothClientsAndNoKeyIsDealtTwice() {
    List<Member> validators =
        plan("three-regions.toml", 1, 100).members().stream()
            .filter(node -> !node.secrets().isEmpty())
            .toList();
    assertThat(validators.stream().flatMap(node -> node.keys().stream()))
        .hasSize(600)
        .doesNotHaveDuplicates();
    assertThat(validators.stream().collect(groupingBy(Member::host)).values())
        .hasSize(100)
        .allSatisfy(nodes ->
            assertThat(nodes).hasSize(6).extracting(Member::client).contains(Client.values()));
  }

  @Test
  void aRampRisesEvenlyFromTheStartOfItsStream() {
    Traffic stream =
        plan("crash-loop.toml", 1, 1, "streams.rising={rate = 100, from = '10 s', ramp = '20 s'}")
            .scenario()
            .streams()
            .getLast();
    assertThat(LongStream.of(10_000, 15_000, 30_000, 99_000).mapToDouble(stream::rateAt))
        .containsExactly(0.0, 25.0, 100.0, 100.0);
  }

  @Test
  void theListenersOfTheWholeNetworkHearEachMemberTwice() {
    Plan plan = plan("many/whole.toml", 1, 180);
    Map<Integer, Long> listeners =
        plan.voteHosts().stream()
            .flatMap(host -> plan.heardOn(host).within(600).stream().boxed())
            .collect(groupingBy(member -> member, counting()));
    assertThat(listeners.values()).hasSize(600).containsOnly(2L);
  }

  private static List<String> boundedFigures(String file) {
    return plan(file, 1, 1).scenario().pass().bounds().stream().map(Pass.Bound::figure).toList();
  }

  private static List<String> restarted(long seed) {
    Plan plan = plan("three-regions.toml", seed, 100);
    return plan.targetOf(plan.scenario().steps("stop").findFirst().orElseThrow(), 0).stream()
        .map(Member::name)
        .toList();
  }

  private static Plan plan(String file, long seed, int hosts, String... overrides) {
    Scenario scenario = Scenario.of(ScenarioFile.read(SCENARIOS.resolve(file), List.of(overrides)));
    Actions.of(scenario);
    return new Plan(scenario, seed, hosts);
  }
}
