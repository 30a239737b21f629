package lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import lab.network.NodeProcess;
import lab.record.Recorder;
import tools.jackson.databind.node.ObjectNode;

/**
 * Samples what each node's process uses, from outside it, so that both clients are measured alike.
 * Bytes are counted on its sockets to peers by {@code ss}, where that is installed, and miss what a
 * connection carried between the last sample and its close.
 */
final class Usage {
  private static final Pattern SOCKET =
      Pattern.compile("(\\S+) +(\\S+) +users:\\(\\(\".*?\",pid=([0-9]+)(.*)");
  private static final Pattern SENT = Pattern.compile("bytes_sent:([0-9]+)");
  private static final Pattern RECEIVED = Pattern.compile("bytes_received:([0-9]+)");
  private static final Pattern PACKETS = Pattern.compile(" segs_out:([0-9]+)");
  private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s+([0-9]+)");
  private static final Pattern ANONYMOUS = Pattern.compile("RssAnon:\\s+([0-9]+)");

  private record Connection(long pid, String local, String remote) {}

  private record Bytes(long sent, long received, long sentPackets) {}

  private final List<LiveNode> nodes;
  private final Venue venue;
  private final Recorder record;
  private final Map<String, ThreadTimes> threads = new HashMap<>();
  private Map<Connection, Bytes> last = Map.of();

  Usage(List<LiveNode> nodes, Venue venue, Recorder record) {
    this.nodes = nodes;
    this.venue = venue;
    this.record = record;
  }

  void sample() {
    Map<Connection, Bytes> now = connections();
    for (LiveNode node : nodes) {
      if (node.lastProcess() instanceof NodeProcess process && process.isAlive()) {
        ObjectNode line = Recorder.line("usage").put("node", node.name()).put("pid", process.pid());
        if (addProcess(line, node, process.pid())) {
          addTraffic(line, node, process.pid(), now);
          record.write(line);
        }
      }
    }
    last = now;
  }

  private boolean addProcess(ObjectNode line, LiveNode node, long pid) {
    try {
      String status = Files.readString(Path.of("/proc", Long.toString(pid), "status"));
      line.put("resident_kb", figure(RESIDENT, status))
          .put("anonymous_kb", figure(ANONYMOUS, status))
          .set("threads", threads.computeIfAbsent(node.name(), _ -> new ThreadTimes()).sample(pid));
    } catch (IOException | UncheckedIOException goneOrNotLinux) {
      return false;
    }
    ProcessHandle.of(pid)
        .flatMap(handle -> handle.info().totalCpuDuration())
        .ifPresent(cpu -> line.put("cpu_millis", cpu.toMillis()));
    return line.has("cpu_millis");
  }

  private void addTraffic(ObjectNode line, LiveNode node, long pid, Map<Connection, Bytes> now) {
    String rpcPort = ":" + venue.rpc(node.member()).port();
    now.forEach((connection, bytes) -> {
      if (connection.pid() == pid && !connection.local().endsWith(rpcPort)) {
        Bytes before = last.getOrDefault(connection, new Bytes(0, 0, 0));
        add(line, "sent_bytes", bytes.sent() - before.sent());
        add(line, "received_bytes", bytes.received() - before.received());
        add(line, "sent_packets", bytes.sentPackets() - before.sentPackets());
      }
    });
  }

  private static void add(ObjectNode line, String field, long amount) {
    line.put(field, line.path(field).asLong(0) + Math.max(0, amount));
  }

  private static Map<Connection, Bytes> connections() {
    Map<Connection, Bytes> all = new HashMap<>();
    try {
      Process ss =
          new ProcessBuilder("ss", "-tinpHO", "state", "established")
              .redirectErrorStream(true)
              .start();
      try (var lines = ss.inputReader(UTF_8)) {
        lines
            .lines()
            .map(SOCKET::matcher)
            .filter(Matcher::find)
            .forEach(socket ->
                all.put(
                    new Connection(
                        Long.parseLong(socket.group(3)), socket.group(1), socket.group(2)),
                    new Bytes(
                        figure(SENT, socket.group(4)),
                        figure(RECEIVED, socket.group(4)),
                        figure(PACKETS, socket.group(4)))));
      }
    } catch (IOException notInstalled) {
      // The report then has no bandwidth.
    }
    return all;
  }

  private static long figure(Pattern pattern, String text) {
    Matcher matcher = pattern.matcher(text);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
