package kestrel.node.monitor;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import kestrel.node.monitor.Overview.Duty;

/** One series for each of this node's own keys, so their number is the operator's to bound. */
record KeyMetrics(List<Duty> duties, Map<String, String> names) {
  List<MetricSnapshot> all() {
    return List.of(
        standings(),
        counter("authored_blocks", "Final blocks that the key made.", Duty::authoredBlocks),
        counter("missed_blocks", "Its first turns that gave no final block.", Duty::missedBlocks),
        counter("missed_votes", "Rounds that lacked its vote.", Duty::missedVotes),
        counter("rewards_tsr", "What its final blocks paid.", duty -> duty.rewards().doubleValue()),
        stake("stake_tsr", "Bonded behind the key.", StakeReport::bonded),
        stake("slashed_tsr", "Taken from the key's account.", StakeReport::slashed));
  }

  private MetricSnapshot standings() {
    var gauge = GaugeSnapshot.builder().name("kestrel_key_standing").help("1 for where it stands.");
    for (Duty duty : duties) {
      for (String state : Duty.STANDINGS) {
        Labels labels = labelsOf(duty).add("state", state);
        gauge.dataPoint(point(labels, state.equals(duty.standing()) ? 1 : 0));
      }
    }
    return gauge.build();
  }

  private MetricSnapshot counter(String name, String help, ToDoubleFunction<Duty> count) {
    var counter = CounterSnapshot.builder().name("kestrel_key_" + name).help(help);
    for (Duty duty : duties) {
      counter.dataPoint(
          CounterDataPointSnapshot.builder()
              .labels(labelsOf(duty))
              .value(count.applyAsDouble(duty))
              .build());
    }
    return counter.build();
  }

  private MetricSnapshot stake(String name, String help, Function<StakeReport, BigDecimal> amount) {
    var gauge = GaugeSnapshot.builder().name("kestrel_key_" + name).help(help);
    for (Duty duty : duties) {
      if (duty.stake() instanceof StakeReport stake) {
        Labels labels = labelsOf(duty).add("account", stake.account());
        gauge.dataPoint(point(labels, amount.apply(stake).doubleValue()));
      }
    }
    return gauge.build();
  }

  private Labels labelsOf(Duty duty) {
    Labels labels = Labels.of("key", duty.key());
    return names.get(duty.key()) instanceof String name ? labels.add("name", name) : labels;
  }

  private static GaugeDataPointSnapshot point(Labels labels, double value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
  }
}
