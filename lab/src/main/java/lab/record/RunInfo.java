package lab.record;

/** All that a run follows from. Each host keeps it beside its record. */
public record RunInfo(JsonNode scenario, long seed, List<String> hosts, long genesisMillis) {
  public static final String FILE = "run.json";

  public Plan plan() {
    return new Plan(Scenario.of(scenario), seed, hosts.size());
  }
}
