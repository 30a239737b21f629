package lab.run;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.conformance.Json;
import kestrel.protocol.OperatorError;
import kestrel.protocol.wire.Address;
import lab.Folders;
import lab.network.Build;
import lab.network.NodeProcess;
import lab.network.SignerPlan;
import lab.record.Recorder;
import lab.scenario.Group;
import lab.scenario.Member;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The signer of one pair of this host. If a step cuts it off, its nodes dial it through here. */
public final class LiveSigner {
  private static final long POLL_MILLIS = 20;

  /** A copy of its folder. */
  private record Remains(long killedMillis, Path folder) {}

  private final Site site;
  private final List<LiveNode> nodes;
  private final Recorder record;
  private final Activities activities;
  private final SignerPlan plan;
  private final Set<LiveNode> cutOff = ConcurrentHashMap.newKeySet();
  private final List<Remains> remains = new CopyOnWriteArrayList<>();
  private final HttpClient http = HttpClient.newHttpClient();
  private volatile @Nullable NodeProcess process;
  private volatile Build build;
  private String lastStatus = "";

  LiveSigner(Site site, List<LiveNode> nodes, Recorder record, Activities activities) {
    this.site = site;
    this.nodes = nodes.getFirst().member().group().ordoDrafts() ? nodes.reversed() : nodes;
    this.record = record;
    this.activities = activities;
    Member first = nodes.getFirst().member();
    this.build = first.group().build();
    this.plan =
        new SignerPlan(
            site.folder().resolve("nodes").resolve(first.signer()),
            site.venue().spare(first, 0),
            site.venue().spare(first, 1),
            first.secrets(),
            first.group().pairing() == Group.Pairing.FAILOVER);
  }

  public List<LiveNode> nodes() {
    return nodes;
  }

  public Path folder() {
    return plan.folder();
  }

  /** Tells the signer and its nodes of each other, as an operator would. */
  void introduce() throws IOException {
    boolean isRelayed = site.scenario().steps("cut-signer").findAny().isPresent();
    List<NodeProcess> askings = new ArrayList<>();
    for (LiveNode node : nodes) {
      Address dialled = isRelayed ? relay(node) : plan.listen();
      node.home().configure(node.home().client(), plan.settingsOfNode(dialled));
      askings.add(node.home().launch("identity"));
    }
    plan.write(site.genesisFile(), askings);
  }

  /** From the next start on. */
  public void install(Build newBuild) {
    build = newBuild;
  }

  public void start() {
    NodeProcess started = plan.start(build);
    process = started;
    var _ =
        started
            .exit()
            .thenAccept(code -> {
              if (started.equals(process)) {
                record.problem("the signer in " + folder() + " exited by itself with code " + code);
              }
            });
  }

  /** Runs the operator's command, with the name of a client or {@code both}. */
  public void choose(String client) {
    if (plan.choose(client).exit().join() != 0) {
      throw new OperatorError(
          "the signer in " + folder() + " did not take the choice of " + client);
    }
  }

  /** Records what its page says, if that has changed. */
  void noteStatus() throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + plan.http() + "/status.json"))
            .timeout(Duration.ofMillis(site.unitMillis()))
            .build();
    try {
      String status = http.send(request, HttpResponse.BodyHandlers.ofString()).body();
      if (!status.equals(lastStatus)) {
        lastStatus = status;
        ObjectNode line = Recorder.line("signer").put("name", nodes.getFirst().member().signer());
        nodes.stream()
            .map(node -> node.home().client().toString())
            .forEach(line.putArray("clients")::add);
        record.write(line.set("status", Json.parse(status)));
      }
    } catch (IOException isDown) {
      lastStatus = "";
    }
  }

  public void signal(String name) {
    if (!running().signal(name)) {
      throw new OperatorError("the signer in " + folder() + " could not be sent SIG" + name);
    }
  }

  public void kill() throws IOException {
    NodeProcess victim = running();
    process = null;
    long nowMillis = System.currentTimeMillis();
    victim.kill();
    Path copy = folder().resolveSibling(folder().getFileName() + "-killed-at-" + nowMillis);
    Folders.copy(folder(), copy);
    remains.add(new Remains(nowMillis, copy));
  }

  /** Records its logs as each kill left them. An export retires keys, so it is made of a copy. */
  void recordLogs() throws IOException {
    for (Remains each : remains) {
      Path file = each.folder.resolve("history.json");
      if (SignerPlan.export(each.folder, file).exit().join() != 0) {
        record.problem("the signer's logs in " + each.folder + " could not be exported");
        continue;
      }
      record.write(
          Recorder.answer("signing_history", nodes.getFirst().name(), each.killedMillis)
              .put("t", each.killedMillis)
              .put("of_signer", true)
              .set("history", Json.parse(Files.readString(file))));
      Folders.delete(each.folder);
    }
  }

  /** A cut is silent: bytes wait, and nothing is reset. */
  public void setCutOff(LiveNode node, boolean isCut) {
    if (isCut) {
      cutOff.add(node);
    } else {
      cutOff.remove(node);
    }
  }

  public void shutDown() {
    if (process instanceof NodeProcess last) {
      process = null;
      NodeProcess.stopAll(List.of(last));
    }
  }

  private NodeProcess running() {
    if (!(process instanceof NodeProcess last)) {
      throw new OperatorError("the signer in " + folder() + " is not running");
    }
    return last;
  }

  private Address relay(LiveNode node) throws IOException {
    Address address = site.venue().spare(node.member(), 2);
    ServerSocket door = new ServerSocket();
    door.setReuseAddress(true);
    door.bind(new InetSocketAddress(address.host(), address.port()));
    activities.start(
        "the relay to the signer of " + node.name(),
        () -> {
          try (door) {
            while (!door.isClosed()) {
              connect(door.accept(), node);
            }
          }
        });
    return address;
  }

  private void connect(Socket caller, LiveNode node) throws IOException {
    try {
      Socket callee = new Socket(plan.listen().host(), plan.listen().port());
      activities.start("relaying", () -> carry(caller, callee, node));
      activities.start("relaying", () -> carry(callee, caller, node));
    } catch (IOException signerIsDown) {
      caller.close();
    }
  }

  private void carry(Socket source, Socket sink, LiveNode node) throws InterruptedException {
    byte[] buffer = new byte[1 << 16];
    try (source;
        sink) {
      sink.setTcpNoDelay(true);
      for (int length = 0; length >= 0; ) {
        length = source.getInputStream().read(buffer);
        while (cutOff.contains(node)) {
          Thread.sleep(POLL_MILLIS);
        }
        sink.getOutputStream().write(buffer, 0, Math.max(0, length));
      }
    } catch (IOException ended) {
      // Closing both ends tells the other.
    }
  }
}
