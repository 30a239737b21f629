package lab.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.files.MemoryDisk;
import kestrel.pair.signer.Delivery;
import kestrel.pair.signer.PairSigner;
import kestrel.pair.signer.SignerStatus;
import kestrel.protocol.pair.SignerMessage;
import kestrel.signer.FollowedSetFile;
import kestrel.signer.KeyChange;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import org.jspecify.annotations.Nullable;

/** A signer's machine, with the real rules and log, and the connections of its nodes. */
final class SimulatedSigner {
  private static final int SILENT_SLOTS = 3;

  /** One connection. Nothing on it is lost or reordered, and a cut holds what was sent. */
  private final class Link {
    final long number = ++linksMade;
    final SimulatedNode node;
    final Life life;
    final long[] lastArrivalMillis = new long[2];
    long heardMillis = world.agenda.now();
    long heardBySignerMillis;

    /** When the last message on it that was slow arrived, or else when it was made. */
    long troubledMillis = world.agenda.now();

    Link(SimulatedNode node, Life life) {
      this.node = node;
      this.life = life;
    }

    int seat() {
      return nodes.indexOf(node.machine);
    }
  }

  /** One run of the process. */
  private static final class Life {
    final Signer signer;
    final PairSigner rules;
    final @Nullable Link[] links = new Link[2];
    final Queue<Runnable> inbox = new ArrayDeque<>();
    boolean isBusy;
    long keyChangeMillis;

    Life(Signer signer, PairSigner rules) {
      this.signer = signer;
      this.rules = rules;
    }
  }

  final PairPlan.Shape shape;
  final List<byte[]> seeds;
  final List<Machine> nodes = new ArrayList<>();
  final PairPromises promises;
  MemoryDisk log = new MemoryDisk();
  MemoryDisk mirror = new MemoryDisk();
  boolean autoResume = true;

  /** Its next process finds no keys. */
  boolean lacksKeys;

  /** It is not started until a failover or healing. */
  boolean isOnStandby;

  private final World world;
  private final String name;
  private final Map<Machine, WrongRules> wrongRules = new HashMap<>();
  private final Madness madness;

  /** By seat, as the nodes see them. */
  private final @Nullable Link[] dialled = new Link[2];

  private final boolean[] isCut = new boolean[2];
  private final List<Runnable> held = new ArrayList<>();
  private @Nullable Life life;
  private boolean isPaused;
  private long linksMade;

  /** The end of its last pause, cut or slow step. */
  private long troubledMillis;

  SimulatedSigner(World world, int index, PairPlan.Shape shape, List<byte[]> seeds) {
    this.world = world;
    this.name = "signer" + index;
    this.shape = shape;
    this.seeds = seeds;

    this.promises = new PairPromises(world, this);
    this.madness = new Madness(world, this);
  }

  List<Key> keys() {
    return seeds.stream().map(Signer::keyOf).toList();
  }

  @Nullable SignerStatus status() {
    return life == null ? null : life.rules.status();
  }

  /** Whether it has answered that node in good time, ever since then. */
  boolean hasServedSince(SimulatedNode node, long millis) {
    int seat = nodes.indexOf(node.machine);
    return life != null
        && life.links[seat] instanceof Link link
        && link.equals(dialled[seat])
        && link.node.equals(node)
        && !isPaused
        && !isCut[seat]
        && Math.max(troubledMillis, link.troubledMillis) <= millis;
  }

  /** S1. */
  void generateKeys() {
    try (SlashingProtection generated =
        SlashingProtection.open(world.genesis.hash(), keys(), log, mirror, true)) {
      generated.trust(keys());
    } catch (SignerException e) {
      throw new IllegalStateException(e);
    }
  }

  void start() {
    if (life != null || (isOnStandby && !world.isHealed)) {
      return;
    }
    try {
      List<byte[]> found = lacksKeys ? List.of() : world.keyOperator.seedsAtStart(this, seeds);
      Signer opened = Signer.open(world.genesis.hash(), found, log, mirror, autoResume);
      boolean failsOver = shape == PairPlan.Shape.FAILOVER;
      SplittableRandom random = new SplittableRandom(world.dice.hash().w0());
      PairSigner rules =
          new PairSigner(
              world.genesis, opened, setFiles(), _ -> {}, failsOver, random, world.agenda::now);
      if (world.claimLaunch(this)) {
        rules.noteLaunch();
      }
      Life born = new Life(opened, rules);
      life = born;
      isPaused = false;
      promises.started(opened.logs());
      world.note(this, "signer starts");
      tick(born);
    } catch (SignerException e) {
      throw new Violation("a signer starts after any crash", this + ": " + e.getMessage());
    }
  }

  /** Here a node's seat serves as its identity. */
  private List<FollowedSetFile> setFiles() {
    return IntStream.range(0, nodes.size())
        .mapToObj(seat -> Key.fromBytes(new Hash(0, 0, 0, seat).toBytes()))
        .map(node -> new FollowedSetFile(List.of(log, mirror), world.genesis.hash(), node, _ -> {}))
        .toList();
  }

  // What faults do to it.

  /** After a power cut nobody is told. */
  void stop(boolean byPowerCut) {
    if (life == null) {
      return;
    }
    world.note(this, byPowerCut ? "signer power cuts" : "signer kills");
    if (byPowerCut) {
      log.cutPower(world.dice.nextInt(200));
      mirror.cutPower(world.dice.nextInt(30));
    } else {
      log.close();
      closeAll(life);
    }
    log.failAfter(Long.MAX_VALUE);
    mirror.failAfter(Long.MAX_VALUE);
    life = null;
  }

  /** As when the volume with its keys is not mounted, or is again. */
  void restart(boolean withKeys) {
    stop(false);
    lacksKeys = !withKeys;
    start();
  }

  void setPaused(boolean paused) {
    isPaused = paused;
    troubledMillis = Math.max(troubledMillis, world.agenda.now());
  }

  void cut(int seat) {
    isCut[seat] = true;
  }

  void mend() {
    troubledMillis = Math.max(troubledMillis, world.agenda.now());
    isCut[0] = false;
    isCut[1] = false;
    List<Runnable> waiting = List.copyOf(held);
    held.clear();
    waiting.forEach(Runnable::run);
  }

  /** The signer's end goes first, and the node's when it hears of that. */
  void reset(int seat) {
    if (life != null && life.links[seat] instanceof Link link) {
      post(link.life, () -> closeAtSigner(link));
    }
  }

  void choose(int seat) {
    Life running = requireNonNull(life);
    promises.forgetBansOf(1 - seat);
    post(running, () -> running.rules.choose(OptionalInt.of(seat)));
  }

  // The nodes' ends.

  void dial(SimulatedNode node) {
    int seat = nodes.indexOf(node.machine);
    dialled[seat] = null;
    node.after(
        world.wires.latencyMillis(),
        () -> {
          if (life == null || isCut[seat] || isPaused) {
            node.after(world.params.gossipMillis() / 2, () -> dial(node));
            return;
          }
          Link link = new Link(node, life);
          dialled[seat] = link;
          toSigner(link, () -> arrive(link));
          watch(link);
        });
  }

  void send(SimulatedNode node, Effect.TellSigner effect) {
    if (dialled[nodes.indexOf(node.machine)] instanceof Link link
        && link.number == effect.connection()) {
      promises.saying(link.seat(), effect.message());
      world.twinPromises.said(node, effect.message());
      world.termPromises.said(node, link.life, effect.message());
      world.passPromises.said(node, effect.message());
      SignerMessage said = wrongRulesOf(node.machine).twist(effect.message());
      madness.twist(node.machine, said).forEach(message -> say(link, message));
    }
  }

  private void say(Link link, SignerMessage message) {
    SignerMessage carried = overTheWire(message);
    toSigner(link, () -> hear(link, carried));
  }

  private WrongRules wrongRulesOf(Machine node) {
    return wrongRules.computeIfAbsent(node, _ -> new WrongRules(world, node));
  }

  /** The node's process has ended, and its kernel closes the connection. */
  void hangUp(SimulatedNode node) {
    if (dialled[nodes.indexOf(node.machine)] instanceof Link link && link.node.equals(node)) {
      toSigner(link, () -> closeAtSigner(link));
    }
  }

  private void watch(Link link) {
    link.node.after(
        world.slots(1),
        () -> {
          if (world.agenda.now() - link.heardMillis > world.slots(SILENT_SLOTS)) {
            toSigner(link, () -> closeAtSigner(link));
            closeAtNode(link);
          } else if (link.equals(dialled[link.seat()])) {
            watch(link);
          }
        });
  }

  private void closeAtNode(Link link) {
    if (link.equals(dialled[link.seat()])) {
      dialled[link.seat()] = null;
      link.node.handle(new Event.SignerLost());
      link.node.after(world.params.gossipMillis() / 2, () -> dial(link.node));
    }
  }

  private void deliver(Link link, List<SignerMessage> messages) {
    if (link.equals(dialled[link.seat()])) {
      link.heardMillis = world.agenda.now();
      for (SignerMessage message : messages) {
        if (message instanceof SignerMessage.Keys keys) {
          world.twinPromises.toldRun(link.node, keys.run());
        }
        promises.told(link.seat(), message);
        madness.overhear(message);
        wrongRulesOf(link.node.machine).overhear(message).forEach(more -> say(link, more));
      }
      link.node.handle(new Event.FromSigner(link.number, messages));
      promises.hasRead(link.seat());
    }
  }

  // The signer's end.

  private void arrive(Link link) {
    link.life.links[link.seat()] = link;
    link.heardBySignerMillis = world.agenda.now();
    link.life.rules.connected(link.seat());
    promises.forgetBansOf(link.seat());
  }

  private void hear(Link link, SignerMessage message) {
    if (link.equals(link.life.links[link.seat()])) {
      world.trace(this, "<- " + link.node.machine, message);
      link.heardBySignerMillis = world.agenda.now();
      link.life.rules.receive(link.seat(), message);
      promises.heard(link.seat(), message);
    }
  }

  private void closeAtSigner(Link link) {
    if (link.equals(link.life.links[link.seat()])) {
      link.life.links[link.seat()] = null;
      link.life.rules.disconnected(link.seat());
      toNode(link, () -> closeAtNode(link));
    }
  }

  private void closeIfSilent(Life running) {
    for (Link link : running.links) {
      if (link != null
          && world.agenda.now() - link.heardBySignerMillis > world.slots(SILENT_SLOTS)) {
        closeAtSigner(link);
      }
    }
  }

  private void closeAll(Life running) {
    Arrays.stream(running.links).filter(Objects::nonNull).toList().forEach(this::closeAtSigner);
  }

  private void tick(Life running) {
    if (running.equals(life)) {
      post(running, () -> {});
      world.agenda.after(world.params.gossipMillis() / 4, () -> tick(running));
    }
  }

  private void post(Life running, Runnable input) {
    running.inbox.add(input);
    step(running);
  }

  /** The process can die after the sync, and before anything is sent. */
  private void step(Life running) {
    if (!running.equals(life) || running.isBusy || isPaused || running.inbox.isEmpty()) {
      return;
    }
    running.rules.begin(world.agenda.now());
    List<Delivery> deliveries;
    try {
      changeKeysIfDue(running);
      while (!running.inbox.isEmpty()) {
        running.inbox.remove().run();
      }
      closeIfSilent(running);
      deliveries = running.rules.finish();
    } catch (SignerException e) {
      world.note(this, "failed signer writes");
      stop(world.dice.percent(50));
      world.agenda.after(world.dice.between(0, world.slots(1)), this::start);
      return;
    }
    promises.finishStep(deliveries, running.rules.status(), running.signer.logs());
    if (!deliveries.isEmpty()) {
      running.isBusy = true;
      long millis = world.workMillis();
      if (millis > world.params.gossipMillis() / 16) {
        troubledMillis = Math.max(troubledMillis, world.agenda.now() + millis);
      }
      world.agenda.after(millis, () -> release(running, deliveries));
    }
  }

  private void changeKeysIfDue(Life running) throws SignerException {
    if (!world.keyOperator.isAtWork()
        || lacksKeys
        || world.agenda.now() < running.keyChangeMillis) {
      return;
    }
    boolean isFirstStep = running.keyChangeMillis == 0;
    running.keyChangeMillis = world.agenda.now() + world.keyOperator.pauseMillis();
    if (!isFirstStep
        && world.keyOperator.next(this, running.signer, seeds) instanceof KeyChange change) {
      List<Key> come = running.rules.change(change).come();
      promises.came(
          running.signer.logs().stream().filter(its -> come.contains(its.key())).toList());
    }
  }

  private void release(Life running, List<Delivery> deliveries) {
    if (!running.equals(life)) {
      return;
    }
    for (int seat = 0; seat < nodes.size(); seat++) {
      List<SignerMessage> messages = new ArrayList<>();
      for (Delivery delivery : deliveries) {
        if (delivery.node() == seat) {
          messages.add(overTheWire(delivery.message()));
        }
      }
      if (!messages.isEmpty() && running.links[seat] instanceof Link link) {
        toNode(link, () -> deliver(link, messages));
      }
    }
    running.isBusy = false;
    step(running);
  }

  // The wire.

  /** A machine that is back refuses a packet of an old connection. */
  private void toSigner(Link link, Runnable input) {
    carry(
        link,
        0,
        () -> {
          if (link.life.equals(life)) {
            post(link.life, input);
          } else if (life != null) {
            toNode(link, () -> closeAtNode(link));
          }
        });
  }

  private void toNode(Link link, Runnable arrival) {
    carry(link, 1, () -> link.node.whenAwake(arrival));
  }

  private void carry(Link link, int direction, Runnable arrival) {
    if (isCut[link.seat()]) {
      held.add(() -> carry(link, direction, arrival));
      return;
    }
    long[] last = link.lastArrivalMillis;
    last[direction] = Math.max(last[direction], world.agenda.now() + world.wires.latencyMillis());
    if (last[direction] - world.agenda.now() > world.params.gossipMillis() / 10) {
      link.troubledMillis = Math.max(link.troubledMillis, last[direction]);
    }
    world.agenda.at(last[direction], arrival);
  }

  private SignerMessage overTheWire(SignerMessage message) {
    return world.scenario.encodes() ? SignerMessage.decode(message.encode()) : message;
  }

  @Override
  public String toString() {
    return name;
  }
}
