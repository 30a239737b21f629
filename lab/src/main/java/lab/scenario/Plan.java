package lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cli.genesis.Preset;
import kestrel.crypto.Hash;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.wire.MemberMask;
import kestrel.store.GenesisFile;
import lab.Folders;
import lab.ledger.Accounts;
import lab.ledger.Genesis;
import lab.network.Build;
import lab.network.Client;

/** Every node of a scenario, where it runs, and which of them each target means. */
public final class Plan {
  private static final int BOOT_NODES = 4;

  private final Scenario scenario;
  private final long seed;
  private final int hosts;
  private final Accounts users;
  private final List<Member> members = new ArrayList<>();
  private final Map<Group.Role, Integer> keysDealt = new EnumMap<>(Group.Role.class);

  public Plan(Scenario scenario, long seed, int hosts) {
    this.scenario = scenario;
    this.seed = seed;
    this.hosts = hosts;
    this.users = Accounts.users(seed, scenario.state().users());
    scenario.groups().forEach(this::place);
    if (seats() < 1 || seats() > ValidatorSet.MAX_MEMBERS) {
      throw new OperatorError("the scenario's groups must hold from 1 to 1,000 validator keys");
    }
    for (Member node : members) {
      if (node.isHidden()
          && members.stream().noneMatch(other -> node.isBehind(other) && !other.isHidden())) {
        throw new OperatorError(
            "groups.%s.behind must name a group that is not hidden".formatted(node.group().name()));
      }
    }
    Set<String> earlier = new HashSet<>();
    for (Step step : scenario.steps()) {
      if (!earlier.containsAll(step.after())) {
        throw step.options().wrong("after", "must name steps that come earlier in the file");
      }
      if (!step.target().step().isEmpty() && !earlier.contains(step.target().step())) {
        throw step.options()
            .wrong("target.step", "must name a step that comes earlier in the file");
      }
      targetOf(step, 0);
      earlier.add(step.name());
    }
  }

  public Scenario scenario() {
    return scenario;
  }

  public long seed() {
    return seed;
  }

  /** Making the genesis derives their keys, which a stream would otherwise do in its first peak. */
  public Accounts users() {
    return users;
  }

  public int hosts() {
    return hosts;
  }

  public List<Member> members() {
    return members;
  }

  public int seats() {
    return keysDealt.getOrDefault(Group.Role.VALIDATOR, 0);
  }

  /** Each purpose has its own draws, so that changing one part of a scenario leaves the others. */
  public Random random(String purpose) {
    return new Random(
        Hash.of(new ScaleWriter().u64(seed).raw(purpose.getBytes(UTF_8)).toBytes()).firstU64());
  }

  public List<Member> targetOf(Step step, int turn) {
    return pick(step.target(), members, "steps." + step.name() + " turn " + turn);
  }

  public List<Member> pick(Target target, List<Member> among, String purpose) {
    List<Member> admitted = new ArrayList<>(among.stream().filter(target::admits).toList());
    if (!target.step().isEmpty()) {
      admitted.retainAll(
          scenario.steps().stream()
              .filter(step -> step.name().equals(target.step()))
              .flatMap(step -> targetOf(step, 0).stream())
              .toList());
    }
    int count = target.howManyOf(admitted.size());
    if (count < 1 || count > admitted.size()) {
      throw new OperatorError(
          "in the scenario, %s asks for %d nodes, and %d match"
              .formatted(purpose, count, admitted.size()));
    }
    Collections.shuffle(admitted, random(purpose));
    return admitted.stream().limit(count).sorted(comparingInt(Member::index)).toList();
  }

  public List<Member> endpointsOf(Traffic stream) {
    if (stream.endpoints() != null) {
      return pick(stream.endpoints(), members, "streams." + stream.name());
    }
    List<Member> kestrels =
        members.stream().filter(node -> node.client() == Client.KESTREL).toList();
    return kestrels.isEmpty() ? members : kestrels;
  }

  /** A hidden node's sentries, or the nodes that a sentry hides. */
  public List<Member> pinnedBy(Member node) {
    return members.stream().filter(other -> node.isBehind(other) || other.isBehind(node)).toList();
  }

  /** The nodes at which a stranger can hear the validators: those with keys, or their sentries. */
  public List<Member> audible() {
    return members.stream()
        .filter(node -> !node.isHidden() && !(node.secrets().isEmpty() && pinnedBy(node).isEmpty()))
        .toList();
  }

  /** The next node, which keeps the whole connected, and a few at random. */
  public List<Member> bootNodesOf(Member node) {
    if (node.isHidden()) {
      return List.of();
    }
    List<Member> others =
        new ArrayList<>(
            members.stream()
                .filter(other -> other.index() != node.index() && other.group().starts())
                .filter(other -> !other.isHidden())
                .toList());
    Stream<Member> next =
        others.stream().filter(other -> other.index() > node.index()).findFirst().stream();
    Collections.shuffle(others, random("boot nodes of " + node.name()));
    return Stream.concat(next, others.stream()).distinct().limit(BOOT_NODES).toList();
  }

  /** By default, the hosts of the first node and of the last. */
  public List<Integer> bodyHosts() {
    return hostsOr(
        scenario.recording().bodies(),
        List.of(members.getFirst().host(), members.getLast().host()));
  }

  /** By default, the middle host. */
  public List<Integer> voteHosts() {
    return hostsOr(scenario.recording().votes(), List.of(hosts / 2));
  }

  /** The members whose votes one of those hosts records. */
  public MemberMask heardOn(int host) {
    int shards = Math.min(scenario.recording().voteShards(), voteHosts().size());
    BitSet heard = new BitSet();
    for (int i = voteHosts().indexOf(host) % shards; i < ValidatorSet.MAX_MEMBERS; i += shards) {
      heard.set(i);
    }
    return MemberMask.of(heard, ValidatorSet.MAX_MEMBERS);
  }

  public Header writeGenesis(Path file, long genesisMillis) throws IOException {
    Scenario.Chain chain = scenario.chain();
    if (chain.build().equals(Build.CURRENT)) {
      return genesis(genesisMillis).write(file);
    }
    Preset preset = chain.params().timings() == null ? Preset.FULL : Preset.FAST;
    if (keysDealt.containsKey(Group.Role.CANDIDATE)
        || !chain.params().equals(preset.params(0, chain.params().slotMillis()))) {
      throw new OperatorError(
          "with chain.commit, a scenario can have no candidates, and only the preset's limits");
    }
    Scenario.State state = scenario.state();
    chain.build().ensure();
    chain
        .build()
        .run(
            "lab",
            "genesis",
            file.toString(),
            "--seed=" + seed,
            "--genesis-millis=" + genesisMillis,
            "--preset=" + preset,
            "--slot-millis=" + scenario.slotMillis(),
            "--validators=" + seats(),
            "--seats=" + (seats() + chain.spareSeats()),
            "--epoch-blocks=" + chain.terms().epochBlocks(),
            "--lock-slots=" + chain.terms().lockSlots(),
            "--notice-blocks=" + chain.noticeBlocks(),
            "--accounts=" + state.users(),
            "--fillers=" + state.fillers(),
            "--owners=" + state.owners(),
            "--items=" + state.items(),
            "--item-bytes=" + state.itemBytes());
    Folders.delete(Genesis.launchFolder(file));
    return GenesisFile.header(file);
  }

  private Genesis genesis(long genesisMillis) {
    Scenario.State state = scenario.state();
    Genesis genesis =
        new Genesis(seed, scenario.chain().startingAt(genesisMillis), seats(), users)
            .fillers(state.fillers())
            .userStorage(state.owners(), state.items(), state.itemBytes())
            .elections(scenario.chain().terms(), seats() + scenario.chain().spareSeats())
            .notice(scenario.chain().noticeBlocks());
    members.stream()
        .filter(
            node -> node.group().role() == Group.Role.CANDIDATE && node.group().twinOf().isEmpty())
        .flatMap(node -> node.keys().stream())
        .forEach(key -> genesis.fund(Accounts.owner(seed, key).key()));
    return genesis;
  }

  private List<Integer> hostsOr(List<Integer> named, List<Integer> fallback) {
    return (named.isEmpty() ? fallback : named)
        .stream().map(host -> host % hosts).distinct().toList();
  }

  /** Deals the nodes round the group's hosts, so that each host gets its share of each client. */
  private void place(Group group) {
    List<Integer> places =
        group.hosts().isEmpty() ? scenario.regions().get(group.region()) : group.hosts();
    for (int i = 0; i < group.count(); i++) {
      int index = members.size();
      int deal = index - (int) members.stream().filter(Member::isPaired).count() / 2;
      int place =
          places == null || places.isEmpty() ? deal % hosts : places.get(deal % places.size());
      Client client = i < group.kestrels() ? Client.KESTREL : Client.ORDO;
      String region = group.region().isEmpty() ? regionOf(place) : group.region();
      String name = group.name() + "-" + i;
      List<byte[]> secrets = secrets(group, i);
      int host = place % hosts;
      if (group.pairing() == Group.Pairing.NONE) {
        members.add(new Member(index, name, group, client, place, host, region, secrets, ""));
        continue;
      }
      Client second = group.pairing() == Group.Pairing.PAIR ? Client.ORDO : Client.KESTREL;
      String signer = name + "-signer";
      members.add(
          new Member(
              index, name + "a", group, Client.KESTREL, place, host, region, secrets, signer));
      members.add(
          new Member(index + 1, name + "b", group, second, place, host, region, secrets, signer));
    }
  }

  private String regionOf(int place) {
    return scenario.regions().entrySet().stream()
        .filter(region -> region.getValue().contains(place))
        .map(Map.Entry::getKey)
        .min(Comparator.naturalOrder())
        .orElse("");
  }

  private List<byte[]> secrets(Group group, int number) {
    if (!group.twinOf().isEmpty()) {
      String twin = group.twinOf() + "-" + number;
      return members.stream()
          .filter(node -> node.name().equals(twin))
          .findFirst()
          .orElseThrow(
              () -> new OperatorError("no earlier group has a " + twin + " to be a twin of"))
          .secrets();
    }
    int end = keysDealt.merge(group.role(), group.keys(), Integer::sum);
    Accounts family =
        group.role() == Group.Role.VALIDATOR
            ? Accounts.validators(seed, end)
            : new Accounts("candidate", seed, end);
    return IntStream.range(end - group.keys(), end).mapToObj(family::secret).toList();
  }
}
