package lab.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import lab.record.Lines;
import lab.scenario.Step;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What the record says of this host before a power cut killed the lab along with its nodes. */
final class Earlier {
  private final int starts;
  private final List<Header> headers = new ArrayList<>();
  private final Set<Hash> bodies = new HashSet<>();
  private final Set<String> phases = new HashSet<>();
  private final Map<String, JsonNode> lastStartOrExit = new HashMap<>();
  private final Map<String, BlockId> finalized = new HashMap<>();
  private long lastMillis;
  private boolean ended;

  Earlier(Path out) throws IOException {
    List<Path> files = Lines.files(out);
    starts = files.size();
    for (Path file : files) {
      Lines.read(file, line -> add(Json.parse(line)));
    }
  }

  /** How often the lab was started here before. */
  int starts() {
    return starts;
  }

  boolean ended() {
    return ended;
  }

  /** The last sign of life. */
  long lastMillis() {
    return lastMillis;
  }

  List<Header> headers() {
    return headers;
  }

  Set<Hash> bodies() {
    return bodies;
  }

  boolean did(Step step, int turn, String phase) {
    return phases.contains(step.name() + " " + turn + " " + phase);
  }

  boolean everStarted(String node) {
    return lastStartOrExit.containsKey(node);
  }

  /** The line that started the node, if it was still running. */
  @Nullable JsonNode runningSince(String node) {
    JsonNode line = lastStartOrExit.get(node);
    return line != null && line.get("type").asString().equals("start") ? line : null;
  }

  /** Whether its last exit was a power cut, from which the lab did not live to bring it back. */
  boolean stillCut(String node) {
    JsonNode line = lastStartOrExit.get(node);
    return line != null && line.path("cause").asString("").equals("power");
  }

  @Nullable BlockId finalizedBy(String node) {
    return finalized.get(node);
  }

  private void add(JsonNode line) {
    lastMillis = Math.max(lastMillis, line.path("t").asLong(0));
    String node = line.path("node").asString("");
    switch (line.get("type").asString()) {
      case "header" -> headers.add(Lines.header(line));
      case "block" -> bodies.add(Lines.header(line).hash());
      case "start", "exit" -> lastStartOrExit.put(node, line);
      case "finalized" ->
          finalized.put(
              node,
              new BlockId(Hash.fromHex(line.get("hash").asString()), line.get("number").asLong()));
      case "step" ->
          phases.add(
              line.get("name").asString()
                  + " "
                  + line.get("turn").asInt()
                  + " "
                  + line.get("phase").asString());
      case "end" -> ended = true;
      default -> {}
    }
  }
}
