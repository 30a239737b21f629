package lab.sim;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.Address;
import kestrel.signer.Signer;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/** Everything in one run. */
final class World {
  final Dice dice;
  final Scenario scenario;
  final ChainParams params;
  final Rules rules;
  final Header genesis;
  final Agenda agenda = new Agenda();
  final Wires wires;
  final Promises promises;
  final List<Machine> machines = new ArrayList<>();
  final List<Address> bootNodes;
  final Map<String, Long> counts = new TreeMap<>();

  /** From then on no fault strikes, and wires and disks are as quick as the spec assumes. */
  boolean isHealed;

  long digest;

  /** The keys and machines that have used the operator's word that the network is new (S2). */
  private final Set<Object> launched = new HashSet<>();

  private final @Nullable Consumer<String> trace;

  World(Dice dice, Scenario scenario, @Nullable Consumer<String> trace) {
    this.dice = dice;
    this.scenario = scenario;
    this.params = scenario.params();
    this.trace = trace;
    List<byte[]> seeds =
        Stream.generate(() -> dice.hash().toBytes()).limit(scenario.validators()).toList();
    this.rules = new Rules(scenario, seeds.stream().map(Signer::keyOf).toList());
    this.genesis = rules.genesis(dice.hash());
    List<byte[]> lodgers = new ArrayList<>();
    for (int i = 0; i < scenario.roles().size(); i++) {
      Scenario.Role role = scenario.roles().get(i);
      List<byte[]> own = new ArrayList<>(i < seeds.size() ? List.of(seeds.get(i)) : List.of());
      if (role == Scenario.Role.LODGER) {
        lodgers.addAll(own);
        continue;
      }
      for (int copies = role == Scenario.Role.TWIN ? 2 : 1; copies > 0; copies--) {
        machines.add(new Machine(machines.size(), role, own, newIdentity(), genesis));
      }
    }
    machines.stream()
        .filter(machine -> machine.role == Scenario.Role.SOUND)
        .findFirst()
        .orElseThrow()
        .seeds
        .addAll(lodgers);
    this.bootNodes =
        machines.stream()
            .filter(machine -> machine.role == Scenario.Role.SOUND || !scenario.discovery())
            .limit(scenario.discovery() ? 2 : machines.size())
            .map(machine -> machine.address)
            .toList();
    this.wires = new Wires(this);
    this.promises = new Promises(genesis);
  }

  Key newIdentity() {
    return Key.fromBytes(dice.hash().toBytes());
  }

  long slots(long count) {
    return count * params.slotMillis();
  }

  /** How long a piece of work takes: mostly little, but before healing sometimes a slot or more. */
  long workMillis() {
    if (!isHealed && dice.percent(2)) {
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

  boolean claimLaunch(Machine machine) {
    boolean isFirst = launched.add(machine);
    for (byte[] seed : machine.seeds) {
      isFirst &= launched.add(Signer.keyOf(seed));
    }
    return isFirst && promises.chain().size() == 1;
  }

  void start(Machine machine) {
    if (machine.process == null && !machine.isRetired) {
      SimulatedNode.start(this, machine);
    }
  }
}
