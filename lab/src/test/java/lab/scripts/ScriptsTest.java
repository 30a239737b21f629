package lab.scripts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import lab.network.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptsTest {
  private static final String KESTREL = Client.KESTREL.conformCommand();
  private static final String ORDO = Client.ORDO.conformCommand();

  @Test
  void bothNodesAgreeOnScriptsThatReachEveryRule() throws InterruptedException {
    Campaign.Report report =
        new Campaign(1, 200, 1).run(() -> new Pair(KESTREL, ORDO), 1, () -> {});

    assertThat(report.shrunk()).isEmpty();
    assertThat(report.scripts()).isEqualTo(200);
    assertThat(report.coverage()).hasSize(28).doesNotContainValue(0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"threshold-low", "tie-break", "vote-target"})
  void aPlantedBugIsCaughtAndShrunk(String plant) throws InterruptedException {
    Supplier<Pair> planted = () -> new Pair(KESTREL, ORDO + " --plant " + plant);
    Campaign.Mismatch found = new Campaign(1, 200, 1).run(planted, 1, () -> {}).shrunk().getFirst();

    assertThat(found.differences()).isNotEmpty().noneMatch(line -> line.startsWith("error"));
    assertThat(found.vector().at("/request/steps").size())
        .isLessThan(Generator.script(1, found.script()).get("steps").size() / 2);
  }

  @Test
  void aSeedGivesTheSameScriptEveryTime() {
    assertThat(Generator.script(5, 3))
        .isEqualTo(Generator.script(5, 3))
        .isNotEqualTo(Generator.script(6, 3));
  }
}
