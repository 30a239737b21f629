package lab.run;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.node.OperatorError;
import lab.network.Client;
import lab.network.NodePlan;
import lab.network.NodeProcess;
import lab.scenario.Member;

/** A node's folder and configuration. The commands here are for a node that is not running. */
public final class Home {
  /** What a node can lose, by its name in a record. */
  private static final Map<String, String> PARTS =
      Map.of("chain", "data/chain", "log", "data/signing", "mirror", "mirror");

  private final Site site;
  private final Member member;
  private final Map<String, Object> settings;
  private volatile Client client;

  Home(Site site, Member member) {
    this.site = site;
    this.member = member;
    this.settings = new ConcurrentHashMap<>(member.group().settings());
    this.client = member.client();
  }

  public static Set<String> parts() {
    return PARTS.keySet();
  }

  public Path folder() {
    return site.folder().resolve("nodes").resolve(member.name());
  }

  public Path part(String name) {
    return folder().resolve(requireNonNull(PARTS.get(name)));
  }

  /** Where a snapshot keeps a part. */
  public Path saved(String part) {
    return folder().resolve("snapshot").resolve(part);
  }

  public Client client() {
    return client;
  }

  /** From the next command on. */
  public void configure(Client newClient, Map<String, Object> changes) {
    client = newClient;
    settings.putAll(changes);
  }

  /** Runs a command such as {@code history trust} to its end. */
  public void run(String... command) throws IOException {
    NodeProcess process = launch(command);
    if (process.exit().join() != 0) {
      throw new OperatorError(
          "%s of %s failed; see %s"
              .formatted(String.join(" ", command), member.name(), process.log()));
    }
  }

  String plant() {
    return String.valueOf(settings.getOrDefault("test.plant", ""));
  }

  NodeProcess launch(String... command) throws IOException {
    plan().writeTo(folder(), site.genesisFile());
    Map<String, String> environment = new HashMap<>(NodeProcess.SHARING);
    member.group().environment().forEach((name, value) -> environment.put(name, value.toString()));
    return NodeProcess.start(client, folder(), environment, command);
  }

  NodePlan plan() {
    Venue venue = site.venue();
    Map<String, Object> all = new HashMap<>(settings);
    all.put("network.advertise", venue.advertised(member).toString());
    return new NodePlan(
        member.name(),
        client,
        venue.listen(member),
        venue.rpc(member),
        venue.http(member),
        member.secrets(),
        site.plan().bootNodesOf(member).stream().map(venue::advertised).toList(),
        all);
  }
}
