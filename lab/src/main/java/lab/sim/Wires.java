package lab.sim;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiPredicate;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Lane;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * TCP between machines. Within a lane nothing is lost or reordered, so packet loss shows as delay,
 * and a cut wire holds what was sent until it is mended or an end gives up.
 */
final class Wires {
  private static final long DIAL_TIMEOUT_MILLIS = 4000;

  /** One process's end of a connection. */
  private final class End implements Link {
    final SimulatedNode process;
    final PeerId id;
    private final long[] lastArrivalMillis = new long[Lane.values().length];
    private final List<Runnable> held = new ArrayList<>();
    private End other = this;

    /** When it was opened, or a message that a fault had held up last came through it. */
    private long troubledMillis = world.agenda.now() + world.params.gossipMillis() / 2;

    private End(SimulatedNode process, PeerId id) {
      this.process = process;
      this.id = id;
    }

    @Override
    public void send(Message message) {
      if (isWithheld.test(remote(), message)) {
        return;
      }
      Event.Received received = asReceived(other.id, message);
      carry(this, message.lane(), () -> arrive(other, received));
    }

    /** The other end hears of it after all that was sent in the urgent lane. */
    @Override
    public void close() {
      carry(this, Lane.URGENT, () -> other.process.after(0, () -> other.process.lose(other.id)));
    }

    @Override
    public boolean leadsToLiar() {
      return remote().role == Scenario.Role.TRAITOR;
    }

    @Override
    public @Nullable SimulatedNode clearPathSince(long millis) {
      return isClearSince(millis) && other.isClearSince(millis) ? other.process : null;
    }

    private boolean isClearSince(long millis) {
      return troubledMillis <= millis
          && !isCut[process.machine.index][remote().index]
          && process.isUntroubledSince(millis)
          && process.engine.peers().stream().anyMatch(peer -> peer.id().equals(id));
    }

    void open(@Nullable Address dialled) {
      process.open(id, this, other.process.identity, Origin.named(remote().toString()), dialled);
    }

    Machine remote() {
      return other.process.machine;
    }
  }

  private final World world;
  private final boolean[][] isCut;
  private final SequencedSet<End> holding = new LinkedHashSet<>();
  private BiPredicate<Machine, Message> isWithheld = (_, _) -> false;
  private long endsMade;
  private int lossPercent;
  private long jitterMillis;

  Wires(World world) {
    this.world = world;
    this.isCut = new boolean[world.machines.size()][world.machines.size()];
  }

  void setWeather(int lossPercent, long jitterMillis) {
    this.lossPercent = lossPercent;
    this.jitterMillis = jitterMillis;
  }

  void cut(Machine from, Machine to) {
    isCut[from.index][to.index] = true;
  }

  /** Until the next mending, these never reach that machine, as if its links failed just then. */
  void withhold(BiPredicate<Machine, Message> such) {
    isWithheld = such;
  }

  /** Cuts these off from the rest, and mends every other wire. What cut wires held is lost. */
  void split(List<Machine> side) {
    resetHeld();
    for (Machine from : world.machines) {
      for (Machine to : world.machines) {
        isCut[from.index][to.index] = side.contains(from) != side.contains(to);
      }
    }
    release();
  }

  void mend() {
    isWithheld = (_, _) -> false;
    Arrays.stream(isCut).forEach(row -> Arrays.fill(row, false));
    release();
  }

  /** Cuts these off, and mends every other wire in the same moment. */
  void isolateOnly(List<Machine> isolated) {
    for (Machine from : world.machines) {
      for (Machine to : world.machines) {
        isCut[from.index][to.index] = isolated.contains(from) || isolated.contains(to);
      }
    }
    release();
  }

  /** Both ends give up each connection on which a cut wire holds something, which is so lost. */
  void resetHeld() {
    for (End from : List.copyOf(holding)) {
      for (End end : List.of(from, from.other)) {
        end.process.whenAwake(() -> end.process.lose(end.id));
      }
    }
  }

  private void release() {
    for (End from : List.copyOf(holding)) {
      if (!isCut[from.process.machine.index][from.remote().index]) {
        from.troubledMillis = Math.max(from.troubledMillis, world.agenda.now());
        from.held.forEach(Runnable::run);
        from.held.clear();
        holding.remove(from);
      }
    }
  }

  void dial(SimulatedNode dialler, Address address, Set<Key> spared) {
    if (Strangers.listenAt(address)) {
      dialler.after(1, () -> world.strangers.answerCall(dialler, address));
      return;
    }
    Machine near = dialler.machine;
    Machine far =
        world.machines.stream().filter(each -> each.address.equals(address)).findAny().orElse(null);
    if (far == null || isCut[near.index][far.index] || isCut[far.index][near.index]) {
      dialler.after(DIAL_TIMEOUT_MILLIS, new Event.DialFailed(address, "timed out"));
      return;
    }
    dialler.after(
        latencyMillis() + latencyMillis(),
        () -> {
          if (far.process == null) {
            dialler.handle(new Event.DialFailed(address, "refused"));
          } else if (spared.contains(far.process.identity)) {
            dialler.handle(new Event.DialNeedless(address));
          } else {
            connect(dialler, far.process, address);
          }
        });
  }

  PeerId newPeerId() {
    return new PeerId(++endsMade);
  }

  private void connect(SimulatedNode dialler, SimulatedNode listener, Address address) {
    End near = new End(dialler, newPeerId());
    End far = new End(listener, newPeerId());
    near.other = far;
    far.other = near;
    listener.after(0, () -> far.open(null));
    near.open(address);
  }

  private Event.Received asReceived(PeerId sender, Message message) {
    if (!world.scenario.encodes()) {
      return new Event.Received(sender, message, 0);
    }
    byte[] bytes = message.encode();
    if (bytes.length > message.lane().maxMessageBytes()) {
      throw new Violation("honest peers are not punished", message.tag() + " is too large");
    }
    return new Event.Received(sender, Message.decode(bytes), bytes.length);
  }

  private void carry(End from, Lane lane, Runnable arrival) {
    if (isCut[from.process.machine.index][from.remote().index]) {
      holding.add(from);
      from.held.add(() -> carry(from, lane, arrival));
      return;
    }
    long[] last = from.lastArrivalMillis;
    long earliest = Math.max(last[Lane.URGENT.ordinal()], last[lane.ordinal()]);
    last[lane.ordinal()] = Math.max(earliest, world.agenda.now() + latencyMillis());
    if (last[lane.ordinal()] - world.agenda.now() > world.params.gossipMillis() / 10) {
      from.troubledMillis = Math.max(from.troubledMillis, last[lane.ordinal()]);
    }
    world.agenda.at(last[lane.ordinal()], arrival);
  }

  /** After a power cut nobody is told, until the machine is back and refuses a packet. */
  private void arrive(End to, Event.Received received) {
    if (to.process.isRunning()) {
      to.process.whenAwake(() -> to.process.receive(received));
    } else if (to.process.machine.process != null) {
      to.close();
    }
  }

  long latencyMillis() {
    // Trees join only near peers (N16).
    long calmMillis = world.scenario.has(Fault.TREES) ? 12 : world.params.gossipMillis() / 10;
    long millis = world.dice.between(1, calmMillis + jitterMillis);
    while (lossPercent > 0 && world.dice.percent(lossPercent)) {
      millis = 2 * millis + 200;
    }
    return millis;
  }
}
