package lab.sim;

import java.util.ArrayList;
import java.util.List;
import lab.Dice;

/** Who dials whom. In a run without discovery, those are all the links. */
final class Layout {
  private final Dice dice;
  private final Scenario scenario;
  private final List<Machine> machines;
  private final List<Machine> sound;

  Layout(World world) {
    this.dice = world.dice;
    this.scenario = world.scenario;
    this.machines = world.machines;
    this.sound = world.machinesOf(Scenario.Role.SOUND);
  }

  void chooseBootNodes() {
    if (scenario.has(Fault.SITES)) {
      formSites();
    } else if (scenario.has(Fault.SENTRIES)) {
      hideEach();
    } else if (scenario.has(Fault.MANY_HOPS)) {
      formRing();
    } else {
      List<Machine> known = scenario.discovery() ? sound.stream().limit(2).toList() : machines;
      machines.forEach(machine -> dial(machine, known));
    }
  }

  /**
   * Each machine is public, or behind one of the sentries. Those behind one may also pin each
   * other. A sentry dials the public machines, and perhaps no other sentry, so that no member needs
   * it.
   */
  private void formSites() {
    List<Machine> rest = new ArrayList<>(machines);
    rest.removeAll(sentries());
    for (Machine sentry : sentries()) {
      int size = Math.min(rest.size(), dice.oneOf(0, 1, 1, 2, 4));
      List<Machine> site = dice.shuffled(rest).subList(0, size);
      rest.removeAll(site);
      List<Machine> mesh = dice.percent(70) ? site : List.of();
      for (Machine hidden : site) {
        dial(hidden, List.of(sentry));
        dial(hidden, mesh);
      }
    }
    rest.forEach(machine -> dial(machine, rest));
    boolean areJoined = rest.stream().noneMatch(sound::contains) || dice.percent(30);
    for (Machine sentry : sentries()) {
      dial(sentry, rest);
      dial(sentry, areJoined ? sentries() : List.of());
    }
  }

  private void hideEach() {
    List<Machine> sentries = sentries();
    for (Machine machine : machines) {
      Machine own = sentries.get(machine.index % sentries.size());
      dial(machine, sentries.contains(machine) ? sentries : List.of(own));
    }
  }

  /** A ring of the sound machines, with chords if it is long, so that none is over 4 hops away. */
  private void formRing() {
    List<Machine> ring = dice.shuffled(sound);
    for (Machine machine : machines) {
      int place = ring.contains(machine) ? ring.indexOf(machine) : dice.nextInt(ring.size());
      for (int step : ring.size() > 9 || !ring.contains(machine) ? List.of(1, 4) : List.of(1)) {
        Machine neighbour = ring.get((place + step) % ring.size());
        machine.bootNodes.add(neighbour.address);
        neighbour.bootNodes.add(machine.address);
      }
    }
  }

  private List<Machine> sentries() {
    return machines.reversed().subList(0, Scenario.SENTRIES);
  }

  private static void dial(Machine machine, List<Machine> peers) {
    peers.forEach(peer -> machine.bootNodes.add(peer.address));
  }
}
