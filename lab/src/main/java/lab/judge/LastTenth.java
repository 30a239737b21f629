package lab.judge;

import static java.util.Comparator.comparingDouble;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import kestrel.conformance.Json;
import lab.judge.BlockTimes.Sighting;
import lab.judge.BlockTimes.Timeline;
import lab.load.Spread;
import tools.jackson.databind.node.ObjectNode;

/** Why the last tenth of the validators to import each block were last, as shares of them all. */
final class LastTenth {
  private LastTenth() {}

  static ObjectNode of(List<Timeline> blocks, Set<Integer> slowHosts) {
    Map<String, Integer> counts = new TreeMap<>();
    int all = 0;
    for (Timeline block : blocks) {
      List<Sighting> byImport =
          block.sightings().stream().sorted(comparingDouble(Sighting::imported)).toList();
      double usualReceipt = median(byImport, Sighting::received);
      double usualImport = median(byImport, Sighting::imported) - usualReceipt;
      for (Sighting late : byImport.subList(byImport.size() * 9 / 10, byImport.size())) {
        all++;
        counts.merge(cause(late, usualReceipt, usualImport), 1, Integer::sum);
        counts.merge(late.node().client().toString(), 1, Integer::sum);
        counts.merge("on_slow_host", slowHosts.contains(late.node().host()) ? 1 : 0, Integer::sum);
      }
    }
    ObjectNode json = Json.object();
    for (Map.Entry<String, Integer> count : counts.entrySet()) {
      json.put(count.getKey(), (double) count.getValue() / all);
    }
    return json;
  }

  /** Whichever of its two waits was further above the usual one. */
  private static String cause(Sighting late, double usualReceipt, double usualImport) {
    if (Double.isInfinite(late.imported())) {
      return "never_told";
    }
    return late.received() - usualReceipt > late.imported() - late.received() - usualImport
        ? "received_late"
        : "imported_slowly";
  }

  private static double median(List<Sighting> sightings, ToDoubleFunction<Sighting> step) {
    return Spread.of(sightings.stream().mapToDouble(step)).p50();
  }
}
