package lab.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Every duration of one kind, kept exactly. */
final class Timings {
  private final String name;
  private final List<Double> millis = new ArrayList<>();

  Timings(String name) {
    this.name = name;
  }

  static double millisSince(long startNanos) {
    return millisBetween(startNanos, System.nanoTime());
  }

  static double millisBetween(long startNanos, long endNanos) {
    return Math.round((endNanos - startNanos) / 1e4) / 100.0;
  }

  void addSince(long startNanos) {
    add(millisSince(startNanos));
  }

  synchronized void add(double durationMillis) {
    millis.add(durationMillis);
  }

  /** Percentiles are by nearest rank, so with under 100 samples p99 is the worst. */
  synchronized void summarize(ObjectNode report) {
    List<Double> sorted = millis.stream().sorted().toList();
    report.put(name + "_count", sorted.size());
    report.put(name + "_p50_ms", sorted.isEmpty() ? null : percentile(sorted, 50));
    report.put(name + "_p99_ms", sorted.isEmpty() ? null : percentile(sorted, 99));
    worst(report);
  }

  synchronized int count() {
    return millis.size();
  }

  synchronized double meanMillis() {
    return millis.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
  }

  synchronized void worst(ObjectNode report) {
    report.put(name + "_max_ms", millis.isEmpty() ? null : Collections.max(millis));
  }

  synchronized void list(ObjectNode report) {
    ArrayNode all = report.putArray(name + "_ms");
    millis.forEach(all::add);
  }

  private static Double percentile(List<Double> sorted, int percent) {
    return sorted.get(Math.ceilDiv(sorted.size() * percent, 100) - 1);
  }
}
