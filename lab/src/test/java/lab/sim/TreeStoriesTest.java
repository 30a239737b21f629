package lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.Supplier;
import lab.sim.scale.Cluster;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** N17, with the real engine in every role. */
class TreeStoriesTest {
  private static final String NETWORK =
      "--validators 27 --max-peers 8 --full-nodes 3 --via-full-nodes --preset fast --rate 50"
          + " --warmup-slots 46 --idle-slots 44 --slots 20";

  /** With enough peers that a hub has the samples to find its roots late. */
  private static final String DENSE_NETWORK =
      "--validators 45 --max-peers 20 --full-nodes 3 --via-full-nodes --preset fast --rate 50"
          + " --warmup-slots 56 --idle-slots 54 --slots 16 --leaf-percent 50";

  @Test
  void treesFormUnasked() {
    Map<String, Object> report = play(NETWORK);

    assertThat(report)
        .containsKeys("validators that end as ROOT", "validators that end as HUB")
        .containsEntry("transactions not finalized", 0);
    assertThat((Double) figure(report, "fed")).isGreaterThan(0.8);
    assertThat(figure(report, "parents lost: LATE")).isNull();
  }

  @Test
  void whenEveryRootStallsTheMeshTakesOverAndNoPaymentIsLost() {
    Map<String, Object> report = play(NETWORK + " --roots STALL");

    assertThat(report).containsEntry("transactions not finalized", 0);
    assertThat(figure(report, "parents lost: LATE")).isNotNull();
    Map<?, ?> finality = (Map<?, ?>) requireNonNull(figure(report, "ms to finality"));
    assertThat((Long) finality.get("p50")).as("the mesh alone takes about 320").isLessThan(400);
  }

  @Test
  void hubsWhoseRootsStallKeepTheirChildren() {
    Map<String, Object> report = play(DENSE_NETWORK + " --roots STALL");

    assertThat(report).containsEntry("transactions not finalized", 0);
    assertThat(figure(report, "parents lost: LATE")).isNotNull();
    assertThat(figure(report, "parents lost: WITHDREW")).isNull();
  }

  private static Map<String, Object> play(String options) {
    Supplier<Map<String, Object>> cluster = CheapSignatures.create(Cluster.class, options);
    return cluster.get();
  }

  private static @Nullable Object figure(Map<String, Object> report, String name) {
    return ((Map<?, ?>) requireNonNull(report.get("validators"))).get(name);
  }
}
