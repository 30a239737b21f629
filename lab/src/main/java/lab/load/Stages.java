package lab.load;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.crypto.Hash;
import tools.jackson.databind.JsonNode;

/** Splits the wait into its stages, from the times that nodes report for each block (R1). */
public final class Stages {
  private static final List<String> NAMES =
      List.of("waiting", "building", "spreading", "importing", "voting");

  private record Sighting(Hash block, String node) {}

  private final Map<Hash, JsonNode> atAuthor = new ConcurrentHashMap<>();
  private final Map<Sighting, JsonNode> atNode = new ConcurrentHashMap<>();

  /** Asks these nodes about a block, and does not wait for them. */
  public void collect(Hash block, List<Endpoint> nodes) {
    for (Endpoint node : nodes) {
      node.rpc()
          .call("tessera_blockTimes", block.toString())
          .thenAccept(times -> add(block, node.name(), times));
    }
  }

  public void add(Hash block, String node, JsonNode times) {
    if (times.hasNonNull("built") && times.hasNonNull("buildStarted")) {
      atAuthor.put(block, times);
    }
    if (times.hasNonNull("received") && times.hasNonNull("imported")) {
      atNode.put(new Sighting(block, node), times);
    }
  }

  public void forget(Hash block) {
    atAuthor.remove(block);
    atNode.keySet().removeIf(sighting -> sighting.block().equals(block));
  }

  /** Covers the waits whose block both its author and the notifying node have reported on. */
  public Map<String, Spread> split(Collection<Wait> waits) {
    List<long[]> timelines = new ArrayList<>();
    for (Wait wait : waits) {
      Ticket.Notice notice = wait.notice();
      JsonNode author = notice == null ? null : atAuthor.get(notice.block());
      JsonNode node =
          notice == null ? null : atNode.get(new Sighting(notice.block(), notice.node()));
      if (notice != null && author != null && node != null) {
        timelines.add(
            new long[] {
              wait.intendedMillis(),
              author.get("buildStarted").asLong(),
              author.get("built").asLong(),
              node.get("received").asLong(),
              node.get("imported").asLong(),
              notice.atMillis()
            });
      }
    }
    Map<String, Spread> stages = new LinkedHashMap<>();
    for (String name : NAMES) {
      int i = stages.size();
      stages.put(name, Spread.of(timelines.stream().mapToDouble(t -> (t[i + 1] - t[i]) / 1e3)));
    }
    return stages;
  }
}
