package lab.record;

import java.util.List;
import lab.scenario.Plan;
import lab.scenario.Scenario;
import tools.jackson.databind.JsonNode;

/** All that a run follows from. Each host keeps it beside its record. */
public record RunInfo(JsonNode scenario, long seed, List<String> hosts, long genesisMillis) {
  public static final String FILE = "run.json";

  public Plan plan() {
    return new Plan(Scenario.of(scenario), seed, hosts.size());
  }
}
