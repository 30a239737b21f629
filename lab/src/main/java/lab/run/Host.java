package lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import lab.ledger.Accounts;
import lab.network.Client;
import lab.network.RpcClient;
import lab.record.Lines;
import lab.record.Recorder;
import lab.scenario.Member;
import lab.scenario.Plan;
import lab.scenario.Reads;
import lab.scenario.Scenario;
import lab.scenario.Step;
import lab.scenario.Traffic;
import tools.jackson.databind.JsonNode;

/** This host's share of a run, from its nodes' first start to their last stop. */
public final class Host implements AutoCloseable {
  private static final long POLL_MILLIS = 100;
  private static final long SAMPLE_MILLIS = 5_000;
  private static final long PROGRESS_MILLIS = 10_000;
  private static final long FETCH_MILLIS = 5_000;
  private static final int LOG_TAIL_LINES = 200;

  private final Site site;
  private final Earlier earlier;
  private final Header genesis;
  private final Recorder record;
  private final Activities activities;
  private final ChainRecord chain;
  private final List<LiveNode> nodes = new ArrayList<>();
  private final List<LiveSigner> signers = new ArrayList<>();
  private final Relay relay;
  private final Load load;

  /** Prepares the nodes, unless the record shows that this is a return from a power cut. */
  public Host(Site site) throws IOException, InterruptedException {
    this.site = site;
    this.earlier = new Earlier(site.out());
    if (earlier.ended()) {
      throw new OperatorError("this run has ended; its record is in " + site.out());
    }
    this.genesis = Preparation.prepare(site);
    this.record =
        new Recorder(
            site.out()
                .resolve(
                    "host-%03d-%03d%s".formatted(site.host(), earlier.starts(), Lines.SUFFIX)));
    this.activities = new Activities(record);
    this.chain = new ChainRecord(site, genesis, record, activities, () -> sources(nodes));
    site.members()
        .forEach(member -> nodes.add(new LiveNode(site, member, record, activities, chain)));
    nodes.forEach(node -> node.home().plan().requireFreePorts());
    nodes.stream()
        .filter(node -> node.member().isPaired())
        .collect(groupingBy(node -> node.member().signer()))
        .values()
        .forEach(pair -> signers.add(new LiveSigner(site, pair, record, activities)));
    this.relay = new Relay(site, record, node -> nodesAmong(List.of(node)).getFirst().life());
    this.load = new Load(site, record, nodes);
  }

  /** How far ahead to put slot 0, so that all nodes can start before it. */
  public static long leadMillis(Plan plan) {
    return Preparation.leadMillis(plan);
  }

  /** Has a host take up the genesis file and the nodes' folders that are there. */
  public static void keepFolders(Site site) throws IOException {
    Preparation.markDone(site);
  }

  public Site site() {
    return site;
  }

  public Header genesis() {
    return genesis;
  }

  public Recorder record() {
    return record;
  }

  public Activities activities() {
    return activities;
  }

  public Relay relay() {
    return relay;
  }

  public Load load() {
    return load;
  }

  public List<LiveNode> nodes() {
    return nodes;
  }

  public List<LiveNode> nodesAmong(List<Member> members) {
    Set<Integer> indices = members.stream().map(Member::index).collect(toSet());
    return nodes.stream().filter(node -> indices.contains(node.member().index())).toList();
  }

  /** Never empty. A node that is down or catching up counts as having finalized nothing. */
  public List<LiveNode> furthestNodes() {
    return Progress.furthest(nodes, node -> node.isRunning() ? node.watcher().finalized() : null);
  }

  public List<LiveSigner> signersOf(List<LiveNode> some) {
    return signers.stream().filter(each -> !Collections.disjoint(each.nodes(), some)).toList();
  }

  public Progress progress() {
    return Progress.of(nodes);
  }

  /** The first authors of the slots after this one, as the best head on this host has them. */
  public List<Key> nextAuthors(int slots) {
    BlockId head =
        nodes.stream()
            .flatMap(node -> Stream.ofNullable(node.watcher().head()))
            .max(comparingLong(BlockId::number))
            .orElse(genesis.id());
    long next = genesis.params().slotAt(System.currentTimeMillis()) + 1;
    return chain.firstAuthors(head, LongStream.range(next, next + slots));
  }

  public void say(String text) {
    System.out.printf(
        "%6.1f s  %s%n", (System.currentTimeMillis() - site.genesisMillis()) / 1e3, text);
  }

  public void startSigners() throws IOException, InterruptedException {
    Activities.onAll(signers, LiveSigner::introduce);
    signers.forEach(LiveSigner::start);
  }

  public void startNodes(Map<String, Action> actions) throws IOException, InterruptedException {
    Sentries.introduce(site, nodes);
    startSigners();
    for (Step step : site.scenario().steps()) {
      for (int turn = 0; turn < step.times(); turn++) {
        for (LiveNode node : nodesAmong(site.plan().targetOf(step, turn))) {
          requireNonNull(actions.get(step.name())).prepare(node);
        }
      }
    }
    chain.recall(earlier);
    activities.every("showing life", 2 * POLL_MILLIS, () -> record.write(Recorder.line("alive")));
    List<LiveNode> starting = nodes.stream().filter(this::recall).toList();
    for (LiveNode node : starting) {
      node.start(List.of());
    }
    chain.fillGaps();
  }

  /** Waits until every node answers, and says whether all started in time to vote at once (S2). */
  public boolean startedInTime() throws InterruptedException {
    boolean inTime = true;
    for (LiveNode node :
        nodes.stream()
            .filter(each -> each.member().group().starts() && !each.home().isMutant())
            .toList()) {
      JsonNode status;
      while ((status = node.watcher().status()) == null) {
        if (!node.isRunning()) {
          throw new OperatorError(
              node.name() + " did not start. See node.log in " + node.home().folder());
        }
        Thread.sleep(POLL_MILLIS);
      }
      // The keys of a signer always start silent (G5).
      inTime &=
          node.member().isPaired()
              || status.path("keys").valueStream().allMatch(key -> key.path("voting").asBoolean());
    }
    return inTime && System.currentTimeMillis() < site.genesisMillis() + site.unitMillis();
  }

  /** Runs the load and the steps, lets the load drain, and ends the record. */
  public void run(Map<String, Action> actions) throws IOException, InterruptedException {
    activities.every("sampling", SAMPLE_MILLIS, new Usage(nodes, site.venue(), record)::sample);
    activities.every(
        "sampling the host", SAMPLE_MILLIS, new MachineUsage(site.host(), record)::sample);
    activities.every(
        "following the load", Math.max(POLL_MILLIS, site.unitMillis() / 6), load::follow);
    signers.forEach(signer ->
        activities.every("watching a signer", site.unitMillis() / 10, signer::noteStatus));
    activities.every("showing progress", PROGRESS_MILLIS, this::showProgress);
    if (site.plan().voteHosts().contains(site.host())) {
      activities.start("listening", this::listen);
    }
    Scenario.Periods periods = site.scenario().periods();
    try (Activities traffic = new Activities(record);
        Activities faults = new Activities(record)) {
      Steps steps = new Steps(this, earlier);
      steps.start(faults, actions);
      startTraffic(
          traffic, site.genesisMillis() + (site.isTimed() ? periods.duration() : periods.limit()));
      awaitEndOfLoad(steps, periods);
    }
    record.write(Recorder.line("load_end"));
    drain(periods);
    boolean isDrained = load.waiting() == 0;
    load.close();
    finishRecord(isDrained);
  }

  @Override
  public void close() throws IOException {
    try (record;
        relay;
        activities) {
      Activities.onAll(nodes, LiveNode::shutDown);
      signers.forEach(LiveSigner::shutDown);
      Activities.onAll(signers, LiveSigner::recordLogs);
      for (LiveNode node : nodes) {
        keepLogTail(node);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Records a power cut if there was one, and says whether the node should be running. */
  private boolean recall(LiveNode node) {
    if (earlier.finalizedBy(node.name()) instanceof BlockId block) {
      node.watcher().recall(block);
    }
    if (earlier.runningSince(node.name()) instanceof JsonNode start) {
      record.writeNow(
          Recorder.line("exit")
              .put("t", earlier.lastMillis() + 1)
              .put("node", node.name())
              .put("cause", "power"));
      Client client = Client.valueOf(start.get("client").asString().toUpperCase(Locale.ROOT));
      node.home().configure(client, Map.of("test.plant", start.path("plant").asString("")));
      return true;
    }
    return earlier.everStarted(node.name())
        ? earlier.stillCut(node.name())
        : node.member().group().starts();
  }

  private void listen() throws IOException, InterruptedException {
    List<Member> all = new ArrayList<>(site.plan().members());
    Collections.shuffle(all, site.plan().random("listener on " + site.host()));
    List<Address> peers =
        all.stream()
            .filter(site.plan().audible()::contains)
            .limit(site.scenario().recording().peers())
            .map(site.venue()::peer)
            .toList();
    try (ListeningPeer listener =
        new ListeningPeer(genesis, peers, site.plan().heardOn(site.host()), record, chain)) {
      listener.run();
    }
  }

  private void startTraffic(Activities traffic, long untilMillis) {
    Scenario scenario = site.scenario();
    Accounts users = site.plan().users();
    for (Traffic stream : scenario.streams()) {
      if (!site.sends(stream)) {
        continue;
      }
      if (earlier.starts() > scenario.periods().resumes()) {
        record.problem(
            "host " + site.host() + " was started again more often than run.resumes allows");
      } else {
        Sender sender = new Sender(this, users, stream, earlier.starts());
        traffic.start("stream " + stream.name(), () -> sender.run(untilMillis));
      }
    }
    for (Reads reads : scenario.reads()) {
      traffic.start("reads " + reads.name(), () -> new StateReader(this, reads).run(untilMillis));
    }
  }

  private void awaitEndOfLoad(Steps steps, Scenario.Periods periods) throws InterruptedException {
    long endMillis = site.genesisMillis() + periods.duration();
    if (!site.isTimed()) {
      long limitMillis = site.genesisMillis() + periods.limit();
      awaitUntil(limitMillis, steps::areOver);
      endMillis =
          Math.min(limitMillis, Math.max(endMillis, System.currentTimeMillis() + periods.settle()));
    }
    Activities.sleepUntil(endMillis);
  }

  private void drain(Scenario.Periods periods) throws InterruptedException {
    if (site.isTimed()) {
      Activities.sleepUntil(site.genesisMillis() + periods.duration() + periods.drain());
    } else {
      awaitUntil(System.currentTimeMillis() + periods.drain(), () -> load.waiting() == 0);
    }
  }

  /**
   * Other hosts stop recording at about the same time. Those that keep bodies go on a little
   * longer, and all keep their nodes running for that, so that every block that anyone named is
   * recorded.
   */
  private void finishRecord(boolean isDrained) throws IOException, InterruptedException {
    record.writeNow(Recorder.line("end").put("host", site.host()));
    // A payment that has missed its deadline must not gain time by this.
    if (isDrained) {
      awaitTheSameFinality();
    }
    nodes.forEach(node -> node.watcher().stop());
    long graceMillis = site.isTimed() ? site.unitMillis() + 1_000 : POLL_MILLIS;
    Thread.sleep(graceMillis);
    if (chain.keepsBodies()) {
      nodes.stream()
          .filter(node -> node.isRunning() && node.watcher().finalized() != null)
          .max(comparingLong(node -> requireNonNull(node.watcher().finalized()).number()))
          .ifPresent(node -> chain.closeWith(node.endpoint().rpc()));
    }
    Activities.onAll(nodes, this::askWhatIsKept);
    Thread.sleep(site.isTimed() ? FETCH_MILLIS : 0);
    chain.awaitFetches(FETCH_MILLIS);
  }

  /**
   * The last payment's notice may have come from a node with a planted bug, which the checker does
   * not believe. So the others get a moment to tell of that block too.
   */
  private void awaitTheSameFinality() throws InterruptedException {
    long last = progress().finalized();
    awaitUntil(
        System.currentTimeMillis() + site.unitMillis() / 4,
        () -> progress().leastFinalized() >= last);
  }

  /** A next nonce shows whether an unfinished transaction is still kept, or is lost (spec R1.1). */
  private void askWhatIsKept(LiveNode node) {
    new Questions(node.name(), node.endpoint().rpc(), record).nonces(load.owedBy(node));
    node.watcher().askWhatIsKept(node.endpoint().rpc());
  }

  private void showProgress() {
    Progress now = progress();
    say(
        "%d nodes running, head %d, finalized %d to %d, %d transactions waiting, longest wait %.1f s"
            .formatted(
                now.running(),
                now.head(),
                now.leastFinalized(),
                now.finalized(),
                load.waiting(),
                load.takeLongestWaitMillis() / 1e3));
  }

  /** The nodes' folders may be out of reach by the time that someone wonders what happened. */
  private void keepLogTail(LiveNode node) throws IOException {
    Path log = node.home().folder().resolve("node.log");
    if (site.isTimed() && Files.exists(log)) {
      List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
      Files.write(
          site.out().resolve(node.name() + ".log"),
          lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
    }
  }

  private static List<RpcClient> sources(List<LiveNode> nodes) {
    return nodes.stream()
        .filter(node -> node.isRunning() && !node.home().isMutant())
        .map(node -> node.endpoint().rpc())
        .toList();
  }

  static void awaitUntil(long deadlineMillis, BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean() && System.currentTimeMillis() < deadlineMillis) {
      Thread.sleep(POLL_MILLIS);
    }
  }
}
