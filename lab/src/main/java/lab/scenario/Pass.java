package lab.scenario;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a run must show. The deadlines and the least evidence are for the history checker, and are
 * named as its manifest names them.
 */
public record Pass(Map<String, Long> deadlines, Map<String, Object> evidence, List<Bound> bounds) {
  private static final String FINALITY = "finality_millis";

  /** Limits on a figure of the report, which is named by its dotted path there. */
  public record Bound(String figure, double least, double most) {
    static Bound read(String figure, Section in) {
      return new Bound(figure, in.quantity("least", 0), in.quantity("most", Double.MAX_VALUE));
    }
  }

  public long finalityMillis() {
    return requireNonNull(deadlines.get(FINALITY));
  }

  static Pass read(Section root) {
    Section in = root.section("deadlines");
    Map<String, Long> deadlines = new TreeMap<>();
    deadlines.put(FINALITY, in.millis("finality", "8 U + 5 s"));
    deadlines.put("catch_up_millis", in.millis("catch_up", "10 U + 30 s"));
    deadlines.put("divergence_millis", in.millis("divergence", "10 U + 10 s"));
    return new Pass(deadlines, root.passedOn("evidence"), root.each("pass", Bound::read));
  }
}
