package kestrel.node.activity;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.function.IntSupplier;
import kestrel.engine.api.ParentLoss;
import kestrel.engine.api.TreePlace;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's place in the trees (N17), as metrics and lines of the log. */
final class TreeActivity {
  private static final Logger log = LoggerFactory.getLogger(TreeActivity.class);

  private final PrometheusRegistry registry;
  private final Counter lost;
  private volatile TreePlace place = TreePlace.NOWHERE;

  TreeActivity(PrometheusRegistry registry) {
    this.registry = registry;
    gauge("role", "0 for a leaf, 1 for a hub, 2 for a root.", () -> place.role().ordinal());
    gauge("fed", "1 while the node relies on the trees.", () -> place.isFed() ? 1 : 0);
    gauge("parents", "Peers that carry votes for this node.", () -> place.parents());
    gauge("children", "Peers for which this node does.", () -> place.children());
    this.lost =
        Counter.builder()
            .name("kestrel_tree_parents_lost_total")
            .help("Peers that have ceased to be this node's parents.")
            .labelNames("reason")
            .withoutExemplars()
            .register(registry);
    for (ParentLoss why : ParentLoss.values()) {
      lost.initLabelValues(label(why));
    }
  }

  void placed(TreePlace latest) {
    if (latest.role() != place.role() || latest.isFed() != place.isFed()) {
      log.info(
          "In the trees this node is now a {}, and {}",
          label(latest.role()),
          latest.isFed() ? "is fed" : "uses the mesh");
    }
    place = latest;
  }

  void lostParent(ParentLoss why, String address) {
    lost.labelValues(label(why)).inc();
    log.info("{} is a parent in the trees no longer: {}", address, label(why));
  }

  private void gauge(String name, String help, IntSupplier value) {
    GaugeWithCallback.builder()
        .name("kestrel_tree_" + name)
        .help(help)
        .callback(out -> out.call(value.getAsInt()))
        .register(registry);
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
