package lab.sim.scale;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one node did while the network was being measured, or what many did. */
final class Meter {
  final Map<String, Long> totals = new TreeMap<>();
  final Map<String, List<Long>> samples = new TreeMap<>();
  boolean isOn;

  void count(String what, long amount) {
    if (isOn) {
      totals.merge(what, amount, Long::sum);
    }
  }

  void sample(String what, long value) {
    samples.computeIfAbsent(what, _ -> new ArrayList<>()).add(value);
  }

  void addAll(Meter other) {
    other.totals.forEach((what, amount) -> totals.merge(what, amount, Long::sum));
    other.samples.forEach((what, values) -> values.forEach(value -> sample(what, value)));
  }

  /** Totals become means for one node and slot, and samples become percentiles. */
  Map<String, Object> summary(long nodeSlots) {
    Map<String, Object> summary = new LinkedHashMap<>();
    samples.forEach((what, values) -> {
      Collections.sort(values);
      Map<String, Long> spread = new LinkedHashMap<>();
      spread.put("p50", values.get(values.size() / 2));
      spread.put("p99", values.get((int) (values.size() * 99L / 100)));
      spread.put("max", values.getLast());
      summary.put(what, spread);
    });
    totals.forEach(
        (what, total) -> summary.put(what, Math.round(100.0 * total / nodeSlots) / 100.0));
    return summary;
  }
}
