package lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.protocol.OperatorError;
import kestrel.rpc.json.RpcLimits;
import kestrel.store.GenesisFile;
import lab.hooks.KestrelMutants;
import lab.ledger.Terms;
import lab.network.Build;
import lab.network.Client;
import lab.network.NodePlan;
import lab.network.NodeProcess;
import lab.scenario.Member;

/** A node's folder and configuration. The commands here are for a node that is not running. */
public final class Home {
  /** What a node can lose, by its name in a record. */
  private static final Map<String, String> PARTS =
      Map.of(
          "chain",
          "data/chain",
          "log",
          "data/signing",
          "mirror",
          "mirror",
          "accepted",
          "data/transactions");

  private static final String ORDOS_ACCEPTED = "data/accepted";

  private static final String PASSWORD = "password";

  private final Site site;
  private final Member member;
  private final Map<String, Object> settings;
  private final Map<String, String> environment = new ConcurrentHashMap<>(NodeProcess.SHARING);
  private volatile Client client;
  private volatile Build build;

  /** Once set, where the secrets are is the business of {@code kestrel switch} alone. */
  private volatile boolean keysMayMove;

  Home(Site site, Member member) {
    this.site = site;
    this.member = member;
    this.settings = firstSettings(member);
    this.client = member.client();
    this.build = member.group().build();
    member.group().environment().forEach((name, value) -> environment.put(name, value.toString()));
  }

  private static Map<String, Object> firstSettings(Member member) {
    Map<String, Object> all = new ConcurrentHashMap<>(member.group().settings());
    all.putAll(
        member.client() == Client.KESTREL
            ? member.group().kestrelSettings()
            : member.group().ordoSettings());
    return all;
  }

  static boolean startsAsMutant(Member member) {
    return firstSettings(member).get("test.plant") instanceof String plant
        && plant.startsWith(KestrelMutants.PREFIX);
  }

  public static Set<String> parts() {
    return PARTS.keySet();
  }

  public Path folder() {
    return site.folder().resolve("nodes").resolve(member.name());
  }

  /** Where a client keeps its data, mirror and keys for this node. */
  public Path sideOf(Client side) {
    return side == member.client() ? folder() : folder().resolve("as-" + side);
  }

  URI operatorUri() {
    return plan().operatorUri(sideOf(client).resolve("data"));
  }

  public Path part(String name) {
    boolean isOrdos = name.equals("accepted") && client == Client.ORDO;
    return sideOf(client).resolve(isOrdos ? ORDOS_ACCEPTED : requireNonNull(PARTS.get(name)));
  }

  /** Where a snapshot keeps a part. */
  public Path saved(String part) {
    return folder().resolve("snapshot").resolve(part);
  }

  /** All that its commands have printed. */
  public String log() throws IOException {
    return new String(Files.readAllBytes(folder().resolve("node.log")), UTF_8);
  }

  public Client client() {
    return client;
  }

  /** From the next command on. */
  public void configure(Client newClient, Map<String, Object> changes) {
    client = newClient;
    settings.putAll(changes);
  }

  /** From the next command on. */
  public void install(Build newBuild) {
    build = newBuild;
  }

  public void addEnvironment(Map<String, String> more) {
    environment.putAll(more);
  }

  /** Writes one client's configuration for a switch. Kestrel encrypts the keys that it is given. */
  public Path writeConfig(Client side) throws IOException {
    keysMayMove = true;
    Files.createDirectories(sideOf(side));
    Path password = Files.writeString(folder().resolve(PASSWORD), "only a test\n");
    Files.setPosixFilePermissions(password, PosixFilePermissions.fromString("rw-------"));
    plan(side).writeTo(folder(), site.genesisFile());
    return Files.copy(
        folder().resolve("node.toml"), folder().resolve(side + ".toml"), REPLACE_EXISTING);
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

  /** By which its signer and its pinned peers know it. */
  String identity() throws IOException {
    run("identity");
    return log().lines().toList().getLast();
  }

  String plant() {
    return String.valueOf(settings.getOrDefault("test.plant", ""));
  }

  /** Such a node may say anything, or never start, so the lab does not listen to it. */
  boolean isMutant() {
    return plant().startsWith(KestrelMutants.PREFIX);
  }

  NodeProcess launch(String... command) throws IOException {
    plan().writeTo(folder(), site.genesisFile());
    Map<String, String> all = new HashMap<>(environment);
    if (!plant().isEmpty()) {
      // The start-up cache would load the class that a plant of Kestrel's rewrites.
      all.merge("KESTREL_OPTS", " -XX:AOTMode=off", String::concat);
    }
    return NodeProcess.startUnder(member.group().launcher(), build, client, folder(), all, command);
  }

  NodePlan plan() {
    return plan(client);
  }

  private NodePlan plan(Client side) {
    Venue venue = site.venue();
    Map<String, Object> all = new HashMap<>(settings);
    if (!member.isHidden()) {
      all.put("network.advertise", venue.advertised(member).toString());
    }
    // The record needs each block whole, in hex, and a node's default allows for 16 MiB of that.
    int answerKib = 3 * (site.scenario().chain().params().maxBodyBytes() >> 10);
    if (side == Client.KESTREL && answerKib > RpcLimits.DEFAULT.answerBytes() >> 10) {
      all.putIfAbsent("rpc.answer_kib", answerKib);
    }
    if (site.plan().scenario().chain().terms().hasShortLock(site.scenario().chain().params())) {
      all.putIfAbsent(
          "checkpoint", Terms.lastingCheckpoint(GenesisFile.header(site.genesisFile())));
    }
    if (keysMayMove) {
      Path own = sideOf(side).toAbsolutePath();
      all.put("data", own.resolve("data").toString());
      all.put("validator.mirror", own.resolve("mirror").toString());
      all.put("validator.seed_file", own.resolve("seeds.txt").toString());
      if (side == Client.KESTREL) {
        all.put("validator.keys", own.resolve("keys").toString());
        all.put("validator.password_file", PASSWORD);
      }
    }
    return new NodePlan(
        member.name(),
        side,
        venue.listen(member),
        venue.rpc(member),
        venue.http(member),
        keysMayMove || member.isPaired() ? List.of() : member.secrets(),
        site.plan().bootNodesOf(member).stream().map(venue::advertised).toList(),
        all);
  }
}
