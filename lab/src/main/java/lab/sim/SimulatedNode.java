package lab.sim;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.validator.KeyState;
import kestrel.node.UnreadClaims;
import kestrel.pair.partner.RemoteKeys;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.signing.ClaimSecret;
import kestrel.protocol.signing.HighSlot;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.stake.Reports;
import kestrel.protocol.stake.Statement;
import kestrel.protocol.vote.Equivocation;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Roll;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Words;
import kestrel.signer.HighSlotFile;
import kestrel.signer.KeyChange;
import kestrel.signer.RoundsLog;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import org.jspecify.annotations.Nullable;

/** One life of a node: the real engine and signer, and the carrying out of their effects. */
final class SimulatedNode {
  private static final long MAX_CLOCK_ERROR_MILLIS = 500;

  final Machine machine;
  final Key identity;
  final Engine engine;
  final Executor executor;
  final RoundsLog rounds;
  boolean hasOnlyKnownRightTime = true;

  private final World world;
  private final Signer signer;
  private final HighSlotFile highSlot;
  private final @Nullable Traitor traitor;
  private final long clockErrorMillis;
  private final long startedWrongByMillis;
  private final SequencedMap<PeerId, Link> links = new LinkedHashMap<>();
  private final Queue<Runnable> overslept = new ArrayDeque<>();
  private final Map<Key, Long> reportedAt = new HashMap<>();
  private long tickMillis = Long.MAX_VALUE;

  /** When its last pause or slow piece of work ended, or will. */
  private long troubledMillis;

  private boolean isPaused;
  private boolean hasBadDisk;
  private boolean hasDiverged;

  /** Is asked before each effect, and once it says yes the process dies there. */
  private Predicate<Effect> diesAt = _ -> false;

  private Runnable death = () -> {};
  private Runnable afterFailedWrite = () -> {};

  private SimulatedNode(World world, Machine machine) throws IOException, SignerException {
    this.world = world;
    this.machine = machine;
    this.identity = machine.identity;
    this.clockErrorMillis =
        world.scenario.has(Fault.CLOCK_SKEW)
            ? MAX_CLOCK_ERROR_MILLIS * world.dice.between(-2, 2) / 2
            : 0;
    this.startedWrongByMillis = machine.wrongByMillis;
    boolean isTraitor = machine.role == Scenario.Role.TRAITOR;
    List<byte[]> seeds =
        isTraitor ? machine.seeds : world.keyOperator.seedsAtStart(machine, machine.seeds);
    this.signer =
        Signer.open(world.genesis.hash(), seeds, machine.log, machine.mirror, machine.autoResume);
    if (world.keyOperator.isAtWork() || world.hasGivenUp) {
      unreadClaims(world, machine).readAtStart(signer);
    }
    List<SigningLog> logs = isTraitor ? List.of() : signer.logs();
    ChainDisk chain = machine.chain;
    this.rounds = RoundsLog.open(machine.log, chain::store);
    boolean wasLaunched = world.claimLaunch(machine);
    StartState start =
        new StartState(
            world.genesis,
            chain.checkpoint(),
            chain.finalityProof(),
            rounds.rounds(),
            logs,
            signer.claimSecrets(),
            timer(),
            new Challenge(world.dice.hash().w0(), 1),
            wasLaunched);
    SplittableRandom random = new SplittableRandom(world.dice.hash().w0());
    this.engine =
        machine.signer == null
            ? new Engine(start, settings(), random)
            : new Engine(start, settings(), random, RemoteKeys.forNode(machine.identity));
    engine.consensus().explainTo(new TreeCounts(world, machine));
    this.highSlot = new HighSlotFile(machine.log);
    engine.restore(highSlot.read());
    chain.unfinalized().forEach(block -> engine.restore(block.header(), block.body() != null));

    this.executor = new Executor(world, this);
    this.traitor = isTraitor ? new Traitor(world, this) : null;
    world.promises.started(machine, logs);
  }

  /** Whether this block is among its saved rounds, with its body. */
  boolean hasSaved(Header block) {
    return rounds.rounds() instanceof SavedRounds saved
        && block.number() > saved.finalizedNumber()
        && rounds.covers(block.id());
  }

  static void start(World world, Machine machine) {
    try {
      SimulatedNode process = new SimulatedNode(world, machine);
      machine.process = process;
      world.note(machine, "starts");
      process.handle(new Event.Tick());
      machine.accepted.removeIf(process.executor::hasFinalized);
      process.executor.admit(List.copyOf(machine.accepted), true);
      if (machine.signer != null) {
        machine.signer.dial(process);
      } else if (world.keyOperator.isAtWork() && process.traitor == null) {
        process.awaitOperator();
      }
    } catch (IOException | SignerException e) {
      throw new Violation("a node starts after any crash", machine + ": " + e.getMessage());
    }
  }

  boolean isRunning() {
    return this.equals(machine.process);
  }

  boolean needsRestart() {
    return hasBadDisk;
  }

  long timer() {
    return world.agenda.now() + clockErrorMillis + startedWrongByMillis;
  }

  /** How far the time that it goes by (B1) is ahead of the true one. */
  long aheadMillis() {
    SlotClock clock = engine.consensus().clock();
    return clock.nowMillis() - clock.timerMillis() + timer() - world.agenda.now();
  }

  boolean followsVotes() {
    return !machine.seeds.isEmpty()
        || machine.signer != null
        || machine.index % 2 == 0
        || world.scenario.has(Fault.MANY_HOPS);
  }

  /** In a quarter of the runs, every third machine knows no words. */
  private Set<Feature> features() {
    if (machine.isOld) {
      return Set.of();
    }
    return (world.genesis.hash().w0() & 3) != 0 || machine.index % 3 != 0
        ? Set.of(Feature.ROLLS, Feature.WORDS, Feature.PINGS, Feature.TREES)
        : Set.of(Feature.ROLLS);
  }

  private boolean knows(Message message) {
    return switch (message) {
      case Words _ -> features().contains(Feature.WORDS);
      case Tree _ -> features().contains(Feature.TREES);
      case Roll _ -> features().contains(Feature.ROLLS);
      default -> true;
    };
  }

  List<PeerId> peers() {
    return List.copyOf(links.keySet());
  }

  boolean isUntroubledSince(long millis) {
    return isRunning() && !isPaused && !hasBadDisk && !hasDiverged && troubledMillis <= millis;
  }

  /** The honest peers with which it has been able to gossip in time, ever since then. */
  List<SimulatedNode> reachableSince(long millis) {
    return links.values().stream()
        .filter(link -> !link.leadsToLiar())
        .flatMap(link -> Stream.ofNullable(link.clearPathSince(millis)))
        .toList();
  }

  /** Whether it and some other machine have each given the other a place (N5). */
  boolean hasAPlace() {
    return links.values().stream()
        .anyMatch(link -> link.clearPathSince(world.agenda.now()) != null);
  }

  /** How long its next piece of work takes. */
  long workMillis() {
    long millis = world.workMillis();
    if (millis > world.params.gossipMillis() / 16) {
      troubledMillis = Math.max(troubledMillis, world.agenda.now() + millis);
    }
    return millis;
  }

  // What faults do to it.

  void kill() {
    links.values().forEach(Link::close);
    if (machine.signer != null) {
      machine.signer.hangUp(this);
    }
    machine.log.close();
    machine.log.failAfter(Long.MAX_VALUE);
    machine.mirror.failAfter(Long.MAX_VALUE);
    machine.process = null;
    world.note(machine, "kills");
  }

  void cutPower() {
    machine.chain.cutPower();
    machine.log.cutPower(world.dice.nextInt(200));
    machine.mirror.cutPower(world.dice.nextInt(100));
    machine.process = null;
    world.note(machine, "power cuts");
  }

  void doom(Predicate<Effect> when, Runnable how) {
    diesAt = when;
    death = how;
  }

  /** One of the signer's next few writes fails, and then this happens. */
  void breakDisk(Runnable then) {
    world.failAWriteSoon(machine.log, machine.mirror);
    hasBadDisk = true;
    afterFailedWrite = then;
  }

  void noticeClock() {
    whenAwake(() -> handle(new Event.WallClockMoved(machine.wrongByMillis - startedWrongByMillis)));
  }

  void pause() {
    isPaused = true;
  }

  void resume() {
    if (isPaused) {
      troubledMillis = Math.max(troubledMillis, world.agenda.now());
    }
    isPaused = false;
    while (!isPaused && !overslept.isEmpty()) {
      whenAwake(overslept.remove());
    }
  }

  void reset(PeerId peer) {
    requireNonNull(links.get(peer)).close();
    whenAwake(() -> lose(peer));
  }

  // Events.

  void after(long millis, Event event) {
    after(millis, () -> handle(event));
  }

  void after(long millis, Runnable action) {
    world.agenda.after(millis, () -> whenAwake(action));
  }

  void whenAwake(Runnable action) {
    if (isRunning() && isPaused) {
      overslept.add(action);
    } else if (isRunning()) {
      action.run();
    }
  }

  void open(PeerId peer, Link link, Key theirIdentity, Origin origin, @Nullable Address dialled) {
    links.put(peer, link);
    handle(new Event.Connected(peer, theirIdentity, origin, dialled, machine.address));
  }

  void lose(PeerId peer) {
    if (links.remove(peer) != null) {
      handle(new Event.Disconnected(peer, "it closed the connection", false));
    }
  }

  void receive(Event.Received received) {
    if (machine.quirk != Quirk.DEAF && links.containsKey(received.peer())) {
      if (traitor != null) {
        traitor.overhear(received);
      }
      handle(received);
    }
  }

  void handle(Event event) {
    world.trace(machine, "<-", event);
    world.termPromises.look(this);
    List<Effect> effects = engine.handle(event, timer());
    for (Effect effect : effects) {
      if (!world.isHealed && diesAt.test(effect)) {
        world.note(machine, "deaths between effects");
        death.run();
        return;
      }
      world.trace(machine, "->", effect);
      world.digest =
          31 * world.digest + world.agenda.now() + effect.getClass().getName().hashCode();
      carryOut(effect);
    }
    world.promises.stands(machine, engine.consensus());
    world.clockPromises.look(this);
    if (world.rules instanceof ElectedSets elected) {
      reportPresence(elected);
    }
    scheduleTick();
  }

  /** X12. */
  private void reportPresence(ElectedSets elected) {
    Header finalized = engine.consensus().checkpoint().header();
    if (finalized.number() != machine.chain.checkpoint().header().number()) {
      return;
    }
    for (KeyState state : engine.consensus().keyStates()) {
      Key key = state.key();
      boolean isPresent = state.isPresent(engine.consensus().isCaughtUp());
      Long last = isPresent ? reportedAt.put(key, finalized.number()) : null;
      if (isPresent && (last == null || elected.stakeRules.isDue(key, last, finalized.number()))) {
        signer
            .sign(key, new Statement.Presence(finalized.id()))
            .map(signature -> Reports.presence(key, finalized.number(), signature))
            .ifPresent(report -> executor.admit(List.of(report), true));
      }
    }
  }

  private void scheduleTick() {
    long dueMillis = Math.max(engine.wakeMillis(), timer());
    if (dueMillis < tickMillis) {
      tickMillis = dueMillis;
      after(
          dueMillis - timer(),
          () -> {
            if (tickMillis == dueMillis) {
              tickMillis = Long.MAX_VALUE;
              handle(new Event.Tick());
            }
          });
    }
  }

  // Effects.

  void send(PeerId peer, Message message) {
    if (links.get(peer) instanceof Link link) {
      link.send(message);
    }
  }

  private void carryOut(Effect effect) {
    if (hasDiverged) {
      world.promises.afterDiverging(machine, effect);
    }
    switch (effect) {
      case Effect.Vet _ -> {}
      case Effect.Pause _ -> world.count("peers in debt");
      case Effect.Send(PeerId peer, Message message) -> say(peer, message);
      case Effect.Dial dial -> world.wires.dial(this, dial.address(), dial.spared());
      case Effect.Disconnect disconnect -> disconnect(disconnect);
      case Effect.Verify(SignatureCheck check) -> after(workMillis(), () -> handle(check.run()));
      case Effect.Serve serve -> after(workMillis(), () -> serve(serve));
      case Effect.Store(Block block) -> machine.chain.store(block);
      case Effect.Forget _ -> world.count("trimmed trees");
      case Effect.ForPair task -> carryOutForPair(task);
      case Effect.Execute(Header header) -> executor.execute(header);
      case Effect.Build build -> executor.build(build);
      case Effect.Admit(List<Transaction> transactions) -> executor.admit(transactions, false);
      case Effect.ChangeKeys _ -> after(workMillis(), this::changeKeys);
      case Effect.ForCopies _ -> throw new IllegalStateException("no simulated node keeps copies");
      case Effect.Persist persist -> {
        world.promises.persisting(machine, persist, engine.consensus());
        after(workMillis(), () -> save(persist));
      }
      case Effect.Finalize finalize -> {
        write(() -> finalizeBy(finalize), new Event.Finalized());
      }
      case Effect.Sign(List<SigningRequest> orders) -> {
        world.twinPromises.ordered(this, orders);
        world.termPromises.ordered(this, orders);
        world.rollbacks.ordered(this, orders);
        world.passPromises.ordered(this, orders);
        after(workMillis(), () -> sign(orders));
      }
      case Effect.Diverged diverged -> {
        hasDiverged = true;
        world.count("divergences");
        world.promises.diverged(machine, diverged);
      }
      case Effect.DivergedOnHeader diverged -> world.promises.diverged(machine, diverged.failed());
      case Effect.DivergedOnBody diverged ->
          world.promises.diverged(machine, diverged.malformed().header());
      case Effect.KeepHighSlot(HighSlot high) -> after(workMillis(), () -> keep(high));
      case Effect.Alarm _ -> world.count("alarms");
      case Effect.Equivocated(Equivocation evidence) -> {
        world.count("equivocations seen");
        world.promises.accused(evidence);
      }
    }
  }

  private void carryOutForPair(Effect.ForPair effect) {
    SimulatedSigner remote = requireNonNull(machine.signer);
    switch (effect) {
      case Effect.TellSigner message -> remote.send(this, message);
      case Effect.TryDraft(Block draft, _) -> executor.tryDraft(draft);
      case Effect.ShowPartner show ->
          after(
              workMillis(),
              () -> show.answerFrom(machine.chain).ifPresent(shown -> remote.send(this, shown)));
      case Effect.CheckBackers check -> after(workMillis(), () -> handle(check.run()));
      case Effect.CheckShown check -> after(workMillis(), () -> handle(check.run()));
      case Effect.FindBacklog asked -> after(1, asked.answerFrom(machine.chain::finalizedAt));
      case Effect.ListPool asked -> executor.list(asked);
      case Effect.ComputeRoots asked -> executor.computeRoots(asked);
      case Effect.Barred(List<Hash> transactions) -> executor.barred(transactions);
      case Effect.Dispute _ -> world.count("refusals of what a node accepts");
    }
  }

  private void say(PeerId peer, Message message) {
    if (message instanceof Status status) {
      world.promises.told(machine, status.finalized());
    }
    Message said = traitor == null ? message : traitor.twist(message);
    if (said != null && knows(said)) {
      world.strangers.overhear(this, links.get(peer), said);
      send(peer, said);
    }
  }

  private void serve(Effect.Serve serve) {
    say(serve.peer(), serve.query().answerFrom(machine.chain));
    handle(new Event.Served(serve.peer(), 0));
  }

  private void disconnect(Effect.Disconnect disconnect) {
    if (links.remove(disconnect.peer()) instanceof Link link) {
      if (disconnect.misbehaved() && traitor == null) {
        world.count("punishments");
        Promises.require(
            link.leadsToLiar(), "honest peers are not punished", machine, disconnect.reason());
      }
      link.close();
    }
  }

  /** The process can die before the write lands, or after that but before it hears so. */
  private void write(Runnable landing, Event done) {
    after(
        workMillis(),
        () -> {
          landing.run();
          after(workMillis(), done);
        });
  }

  private void save(Effect.Persist persist) {
    try {
      rounds.save(
          persist.rounds(),
          persist.headers(),
          persist.spare(),
          header -> machine.chain.body(header.hash()));
      after(workMillis(), new Event.Persisted());
    } catch (IOException e) {
      failToSign(e);
    }
  }

  private void keep(HighSlot high) {
    try {
      highSlot.save(high);
    } catch (IOException _) {
      world.note(machine, "failed writes");
    }
  }

  private void failToSign(Exception cause) {
    if (!hasBadDisk) {
      throw new Violation("the signer refuses nothing", machine + ": " + cause.getMessage());
    }
    world.note(machine, "failed writes");
    afterFailedWrite.run();
    after(0, new Event.SigningFailed());
  }

  private void finalizeBy(Effect.Finalize finalize) {
    int known = world.promises.chain().size();
    world.promises.finalized(machine, finalize);
    world.passPromises.finalized(machine, finalize);
    machine.highestFinalized =
        Math.max(machine.highestFinalized, finalize.checkpoint().header().number());
    if (world.stakers != null) {
      finalize.chain().stream()
          .filter(each -> each.number() >= known)
          .forEach(world.stakers::judge);
    }
    machine.chain.finalizeBy(finalize);
    executor.finalized();
  }

  private void sign(List<SigningRequest> orders) {
    try {
      SigningResult signatures = signer.carryOut(orders);
      world.promises.signed(machine, orders, signatures);
      for (SigningRequest order : orders) {
        if (order instanceof SigningRequest.Seal seal) {
          world.clockPromises.sealed(this, seal.header());
        }
        if (order instanceof SigningRequest.Trust) {
          world.clockPromises.rejoined(this);
        }
      }
      if (!signatures.heartbeats().isEmpty()
          && engine.consensus().keyStates().stream().anyMatch(KeyState::contested)) {
        world.note(machine, "contested keys");
        world.promises.contested(machine);
      }
      after(workMillis(), new Event.Signed(signatures));
    } catch (SignerException e) {
      failToSign(e);
    }
  }

  /** Without changes of keys, the chain never grows while no process reads it for a log. */
  private static UnreadClaims unreadClaims(World world, Machine machine) {
    ChainDisk chain = machine.chain;
    return new UnreadClaims(
        world.params,
        chain.checkpoint().header(),
        chain.checkpoint().setId(),
        chain.finalityProof(),
        chain::finalizedAt);
  }

  private void awaitOperator() {
    after(world.keyOperator.pauseMillis(), new Event.KeyChangeWanted());
  }

  private void changeKeys() {
    try {
      KeyChange.Result result =
          signer.change(
              requireNonNullElse(
                  world.keyOperator.next(machine, signer, machine.seeds), new KeyChange.Look()));
      Map<Key, ClaimSecret> come = signer.claimSecrets(result.come());
      unreadClaims(world, machine).readWhileRunning(signer, come);
      List<SigningLog> logs =
          signer.logs().stream().filter(log -> come.containsKey(log.key())).toList();
      Challenge challenge = new Challenge(world.dice.hash().w0(), world.dice.hash().w0());
      after(
          workMillis(),
          new Event.KeysChanged(result.gone(), logs, come, challenge, signer.peerProofs(identity)));
      awaitOperator();
    } catch (SignerException e) {
      failToSign(e);
    }
  }

  /** Whether an operator has yet to give it one of its keys. */
  boolean lacksKeys() {
    int due = machine.signer == null ? machine.seeds.size() : machine.signer.seeds.size();
    return world.keyOperator.isAtWork() && engine.consensus().keyStates().size() < due;
  }

  private NetworkSettings settings() throws SignerException {
    Scenario scenario = world.scenario;
    return new NetworkSettings(
        machine.identity,
        Feature.append("kestrel", features()),
        null,
        signer.peerProofs(machine.identity),
        List.copyOf(machine.bootNodes),
        scenario.maxPeers(),
        scenario.validatorPeers(),
        scenario.discovery(),
        followsVotes());
  }
}
