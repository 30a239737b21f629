package lab.judge;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import lab.record.Lines;
import lab.record.Recorder;
import lab.scenario.Member;
import lab.scenario.Scenario;
import tools.jackson.databind.node.ObjectNode;

/** The hosts that did not record to the end. Among hundreds of machines, some fail. */
record LostHosts(History history, List<Integer> hosts) {
  static LostHosts of(History history) {
    Set<Integer> ended =
        history.lines("end").stream().map(line -> line.get("host").asInt()).collect(toSet());
    return new LostHosts(
        history,
        IntStream.range(0, history.plan().hosts())
            .filter(host -> !ended.contains(host))
            .boxed()
            .toList());
  }

  /** Only host 0 records partitions, so a run cannot do without it. */
  boolean areAllowed() {
    Scenario scenario = history.plan().scenario();
    return hosts.size() <= scenario.recording().lostHosts() && !hosts.contains(0);
  }

  /** Says in the merged record that their nodes were owed nothing once they were last sampled. */
  void addFaults(Path record) throws IOException {
    if (hosts.isEmpty()) {
      return;
    }
    try (Recorder file = new Recorder(record.resolve("lost-hosts" + Lines.SUFFIX))) {
      for (int host : hosts) {
        ObjectNode fault = faultOf(host);
        file.write(fault);
        history.add(fault);
      }
    }
    history.sort();
  }

  private ObjectNode faultOf(int host) {
    long lastMillis =
        history.lines("usage").stream()
            .filter(line -> history.node(line).host() == host)
            .mapToLong(History::time)
            .max()
            .orElse(0);
    ObjectNode fault = Recorder.line("fault").put("t", lastMillis).put("name", "lost host " + host);
    history.plan().members().stream()
        .filter(node -> node.host() == host)
        .map(Member::name)
        .forEach(fault.putArray("nodes")::add);
    return fault;
  }
}
