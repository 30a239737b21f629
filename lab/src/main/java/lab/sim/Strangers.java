package lab.sim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerQuery;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Answer;
import kestrel.protocol.wire.GetPeers;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.Request;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Tag;
import kestrel.protocol.wire.Transactions;
import kestrel.protocol.wire.WantTransactions;
import kestrel.protocol.wire.Wants;
import lab.Dice;
import org.jspecify.annotations.Nullable;

/**
 * One attacker with no seat and many addresses. It hears each message as it is first sent, and gets
 * its own version to every victim before any honest peer can. Healing does not stop it.
 */
final class Strangers {
  /** How requests are met. Whatever is answered may be a lie too. */
  private enum Service {
    NEVER,
    AT_ONCE,
    /** Ever more slowly, so as to stay within a wait that grows. */
    SLOWLY
  }

  /** Which address a stranger gives as its own. */
  private enum Home {
    NONE,
    /** It answers there, so that it is among the peers that its victims have dialled. */
    ITS_OWN,
    AN_HONEST_NODES
  }

  private static final String HOST = "stranger";
  private static final int SLOWING_SLOTS = 8;

  private final World world;
  private final Dice dice;
  private final List<Stranger> connected = new ArrayList<>();
  private final Set<Hash> heard = new HashSet<>();
  private final Map<Long, Transaction> transactions = new HashMap<>();
  private final Set<Tag> raced = EnumSet.noneOf(Tag.class);
  private final Service ofRequests;
  private final Service ofTransactions;
  private final Home home;
  private final long slowestMillis;
  private final long offerGapMillis;

  Strangers(World world) {
    this.world = world;
    this.dice = world.dice;
    this.ofRequests = dice.oneOf(List.of(Service.values()));
    this.ofTransactions = dice.oneOf(List.of(Service.values()));
    this.home = dice.oneOf(List.of(Home.values()));
    this.slowestMillis = world.slots(dice.oneOf(1, 2, 4, 8)) / 4;
    this.offerGapMillis = world.slots(dice.oneOf(1, 2, 40)) / 4;
    for (Tag tag : Lies.SIMULATED_TAGS) {
      if (tag != Tag.HELLO && tag != Tag.STATUS && dice.percent(tag == Tag.ANNOUNCE ? 75 : 40)) {
        raced.add(tag);
      }
    }
  }

  void begin() {
    int perVictim = dice.oneOf(1, 4, 8, 11);
    int percent = dice.oneOf(40, 100, 100);
    long fromMillis = dice.between(0, world.slots(world.scenario.faultySlots()) / 3);
    for (Machine machine : world.machines) {
      if (machine.role != Scenario.Role.TRAITOR && dice.percent(percent)) {
        for (int i = 0; i < perVictim; i++) {
          Origin origin = Origin.named(HOST + i);
          world.agenda.after(fromMillis + dice.nextInt(100), () -> call(machine, origin));
        }
      }
    }
  }

  void overhear(SimulatedNode sender, @Nullable Link to, Message message) {
    if (to instanceof Stranger
        && (message instanceof Request || message instanceof WantTransactions)) {
      // Each of its lies would draw a request, and each request a lie to every victim, without end.
      return;
    }
    if (message instanceof Transactions sent) {
      sent.transactions().forEach(each -> transactions.put(each.shortId(), each));
    }
    if (connected.isEmpty() || !raced.contains(message.tag()) || message instanceof Answer) {
      return;
    }
    Hash name =
        message instanceof Announce announce ? announce.header().hash() : Hash.of(message.encode());
    if (heard.add(name)) {
      for (Stranger stranger : dice.shuffled(connected)) {
        if (!stranger.victim.equals(sender)) {
          stranger.tell(0, message);
        }
      }
    }
  }

  static boolean listenAt(Address address) {
    return address.host().startsWith(HOST);
  }

  void answerCall(SimulatedNode caller, Address address) {
    new Stranger(caller, Origin.named(address.host()), address).greet();
  }

  /** Keeps calling from this address, each time under a new identity. */
  private void call(Machine machine, Origin origin) {
    connected.removeIf(stranger -> !stranger.victim.isRunning());
    if (machine.process instanceof SimulatedNode victim
        && connected.stream()
            .noneMatch(each ->
                each.victim.equals(victim) && each.dialled == null && each.origin.equals(origin))) {
      victim.whenAwake(new Stranger(victim, origin, null)::greet);
    }
    world.agenda.after(dice.between(1, world.slots(2)), () -> call(machine, origin));
  }

  private final class Stranger implements Link {
    private final SimulatedNode victim;
    private final Origin origin;
    private final @Nullable Address dialled;
    private final PeerId id = world.wires.newPeerId();
    private boolean hasGreeted;

    Stranger(SimulatedNode victim, Origin origin, @Nullable Address dialled) {
      this.victim = victim;
      this.origin = origin;
      this.dialled = dialled;
      connected.add(this);
    }

    void greet() {
      world.count("strangers' connections");
      victim.open(id, this, world.newIdentity(), origin, dialled);
    }

    /** From the victim. Its own Status is the start of the stranger's. */
    @Override
    public void send(Message message) {
      switch (message) {
        case Status status -> {
          if (!hasGreeted) {
            deliver(1, new Hello(Hello.VERSION, world.genesis.hash(), "", address(), List.of()));
            hasGreeted = true;
            tell(0, status);
            tell(0, Wants.NOTHING);
            victim.after(offerGapMillis, this::offerJunk);
          } else {
            tell(0, status);
          }
        }
        case Request request -> answer(ofRequests, trueAnswer(request));
        case WantTransactions want ->
            answer(
                ofTransactions,
                new Transactions(want.shortIds().stream().map(this::find).toList()));
        case GetPeers _ -> answer(ofRequests, new Peers(List.of()));
        default -> {}
      }
    }

    @Override
    public void close() {
      connected.remove(this);
    }

    @Override
    public boolean leadsToLiar() {
      return true;
    }

    private String address() {
      return switch (home) {
        case NONE -> "";
        case ITS_OWN -> origin.address() + ":1";
        case AN_HONEST_NODES -> dice.oneOf(world.machines).address.toString();
      };
    }

    private void offerJunk() {
      if (connected.contains(this)) {
        deliver(1, world.lies.offerOfJunk());
        victim.after(offerGapMillis, this::offerJunk);
      }
    }

    private Transaction find(long shortId) {
      Transaction real = transactions.get(shortId);
      return real == null ? world.lies.junkWith(shortId) : real;
    }

    /** As the machine that is furthest on would give it. */
    private Answer trueAnswer(Request request) {
      ChainDisk chain =
          world.machines.stream()
              .map(machine -> machine.chain)
              .max(Comparator.comparingLong(each -> each.checkpoint().header().number()))
              .orElseThrow();
      return new PeerQuery(request, chain.checkpoint(), List.of()).answerFrom(chain);
    }

    private void answer(Service service, Message answer) {
      long cycleMillis = world.slots(SLOWING_SLOTS);
      switch (service) {
        case NEVER -> {}
        case AT_ONCE -> tell(0, answer);
        case SLOWLY ->
            tell(slowestMillis * (world.agenda.now() % cycleMillis) / cycleMillis, answer);
      }
    }

    private void tell(long afterMillis, Message truth) {
      if (hasGreeted) {
        deliver(1 + afterMillis, world.lies.twist(truth));
      }
    }

    private void deliver(long afterMillis, Message message) {
      victim.after(afterMillis, () -> victim.receive(new Event.Received(id, message, 0)));
    }
  }
}
