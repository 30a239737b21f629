package lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import kestrel.crypto.Key;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/** Everything in one run. */
final class World {
  final Dice dice;
  final Scenario scenario;
  final ChainParams params;
  final Rules rules;
  final List<byte[]> seeds;
  final Header genesis;
  final Agenda agenda = new Agenda();
  final Wires wires;
  final Promises promises;
  final ClockPromises clockPromises = new ClockPromises(this);
  final TwinPromises twinPromises = new TwinPromises(this);
  final TermPromises termPromises = new TermPromises(this);
  final PassPromises passPromises = new PassPromises(this);
  final KeyOperator keyOperator = new KeyOperator(this);
  final Rollbacks rollbacks = new Rollbacks(this);
  final Set<MemoryDisk> sharedMirrors = new HashSet<>();
  final List<Machine> machines = new ArrayList<>();
  final @Nullable PairPlan pairs;
  final List<SimulatedSigner> signers = new ArrayList<>();

  final Lies lies;
  final Strangers strangers;
  final @Nullable Stakers stakers;
  final Map<String, Long> counts = new TreeMap<>();

  /** From then on no fault strikes, and wires and disks are as quick as the spec assumes. */
  boolean isHealed;

  boolean hasGivenUp;

  long digest;

  /** The keys and machines that have used the operator's word that the network is new (S2). */
  private final Set<Object> launched = new HashSet<>();

  private final Map<Key, Object> launchedBy = new HashMap<>();

  private final @Nullable Consumer<String> trace;

  World(Dice dice, Scenario scenario, @Nullable Consumer<String> trace) {
    this(dice, scenario, null, trace);
  }

  World(Dice dice, Scenario scenario, @Nullable PairPlan pairs, @Nullable Consumer<String> trace) {
    this.pairs = pairs;
    this.dice = dice;
    this.scenario = scenario;
    this.params = scenario.params();
    this.trace = trace;
    this.rules =
        scenario.has(Fault.ELECTIONS)
            ? new ElectedSets(scenario, dice)
            : new DrawnSets(scenario, dice);
    this.seeds = rules.seeds();
    this.genesis = rules.genesis();
    List<byte[]> lodgers = new ArrayList<>();
    for (int i = 0; i < scenario.roles().size(); i++) {
      Scenario.Role role = scenario.roles().get(i);
      List<byte[]> own = new ArrayList<>();
      if (i < seeds.size()) {
        own.add(seeds.get(i));
        own.addAll(rules.moreSeedsOf(i));
      }
      if (role == Scenario.Role.LODGER) {
        lodgers.addAll(own);
        continue;
      }
      if (pairs != null && i < seeds.size() && addPair(pairs.shapes().get(i), own)) {
        continue;
      }
      for (int copies = role == Scenario.Role.TWIN ? 2 : 1; copies > 0; copies--) {
        machines.add(new Machine(machines.size(), role, own, newIdentity(), genesis));
      }
    }
    if (pairs != null && !isCalm()) {
      machines.stream()
          .filter(machine -> machine.signer == null && machine.role == Scenario.Role.SOUND)
          .forEach(machine -> machine.quirk = dice.percent(50) ? pairs.quirk() : Quirk.NONE);
    }
    Machine host =
        machines.stream()
            .filter(machine -> machine.role == Scenario.Role.SOUND)
            .filter(machine -> machine.signer == null || machine.signer.shape.isSound())
            .findFirst()
            .orElseThrow();
    (host.signer == null ? host.seeds : host.signer.seeds).addAll(lodgers);
    new Layout(this).chooseBootNodes();
    this.wires = new Wires(this);
    this.promises = new Promises(genesis);
    this.lies = new Lies(this);
    this.strangers = new Strangers(this);
    this.stakers = rules instanceof ElectedSets elected ? new Stakers(this, elected) : null;
  }

  /** Says whether the validator is one with a signer. The second node is the other client. */
  private boolean addPair(PairPlan.Shape shape, List<byte[]> seeds) {
    List<Scenario.Role> roles = shape.roles();
    if (roles.isEmpty()) {
      return false;
    }
    SimulatedSigner signer = new SimulatedSigner(this, signers.size(), shape, seeds);
    signers.add(signer);
    for (Scenario.Role role : roles) {
      boolean isTwin = role == Scenario.Role.TWIN;
      List<byte[]> own = isTwin ? seeds : List.of();
      Machine machine = new Machine(machines.size(), role, own, newIdentity(), genesis);
      machines.add(machine);
      if (!isTwin) {
        machine.signer = signer;
        machine.quirk = signer.nodes.isEmpty() || isCalm() ? Quirk.NONE : quirk();
        signer.nodes.add(machine);
      }
    }
    return true;
  }

  List<Machine> machinesOf(Scenario.Role role) {
    return machines.stream().filter(machine -> machine.role == role).toList();
  }

  /** In a calm run the quirk strikes later, and is the only fault. */
  private boolean isCalm() {
    return pairs != null && pairs.isCalm();
  }

  Quirk quirk() {
    return pairs == null ? Quirk.NONE : pairs.quirk();
  }

  /** S1: generating a key creates a trusted log. */
  void generateKeys(Machine machine, List<byte[]> secrets) {
    List<Key> keys = secrets.stream().map(Signer::keyOf).toList();
    try (SlashingProtection logs =
        SlashingProtection.open(genesis.hash(), keys, machine.log, machine.mirror, true)) {
      logs.trust(keys);
    } catch (SignerException e) {
      throw new IllegalStateException(e);
    }
  }

  Key newIdentity() {
    return Key.fromBytes(dice.hash().toBytes());
  }

  /** S7's {@code NEAR}. */
  long nearSlots() {
    return params.slotsIn(2) + 1000 / params.slotMillis();
  }

  /** Faults and deadlines are counted in U (B1.0), which is a slot but in the fast preset. */
  long slots(long count) {
    return count * params.unitMillis();
  }

  /** How long a piece of work takes: mostly little, but before healing sometimes a slot or more. */
  long workMillis() {
    if (!isHealed && !scenario.hasOnlyLiars() && !scenario.hasOnlyTwins() && dice.percent(2)) {
      return dice.between(0, slots(2));
    }
    return dice.between(0, params.gossipMillis() / 16);
  }

  void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  /** Counts a fault, and shows it in the trace. */
  void note(Object subject, String what) {
    count(what);
    trace(subject, "***", what);
  }

  void trace(Object subject, String arrow, Object what) {
    if (trace != null) {
      trace.accept("%7d %s %s %s".formatted(agenda.now(), subject, arrow, Brief.of(what)));
    }
  }

  boolean hasStarted(Object nodeOrSigner) {
    return launched.contains(nodeOrSigner);
  }

  boolean claimLaunch(Machine machine) {
    return machine.signer == null
        ? claimLaunch(machine, machine, machine.seeds)
        : claimLaunch(machine, machine.signer, machine.signer.seeds);
  }

  boolean claimLaunch(SimulatedSigner signer) {
    return claimLaunch(signer, signer, signer.seeds);
  }

  private boolean claimLaunch(Object starter, Object holder, List<byte[]> seeds) {
    boolean isFirst = launched.add(starter);
    for (byte[] seed : seeds) {
      isFirst &= launchedBy.computeIfAbsent(Signer.keyOf(seed), _ -> holder).equals(holder);
    }
    return isFirst && promises.chain().size() == 1;
  }

  /** S12: the operators skip, and give up the final blocks above that number. */
  void giveUpAbove(long number) {
    hasGivenUp = true;
    promises.giveUpAbove(number);
    termPromises.giveUpAbove(number);
    passPromises.giveUpAbove(number);
  }

  void start(Machine machine) {
    if (machine.process == null && !machine.isRetired && (isHealed || !machine.isOnStandby)) {
      SimulatedNode.start(this, machine);
    }
  }

  /** Never a shared mirror, whose other user would not expect the failure. */
  void failAWriteSoon(MemoryDisk log, MemoryDisk mirror) {
    (dice.percent(50) || sharedMirrors.contains(mirror) ? log : mirror).failAfter(dice.nextInt(4));
  }
}
