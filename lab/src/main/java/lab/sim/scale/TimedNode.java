package lab.sim.scale;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.Engine;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.ParentLoss;
import kestrel.engine.api.Reasons;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.api.StartState;
import kestrel.engine.api.TreePlace;
import kestrel.files.MemoryDisk;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.RankedTransaction;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.Announce;
import kestrel.protocol.wire.Blocks;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.Missing;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Votes;
import kestrel.signer.Signer;
import kestrel.signer.SignerException;
import lab.Dice;
import lab.sim.ChainDisk;
import lab.sim.scale.Processor.Worker;
import org.jspecify.annotations.Nullable;

/** One node: the real engine and signer, with each effect taking the time that it would. */
final class TimedNode implements Reasons {
  final int index;
  final Address address;
  final Key identity;
  final Timeline timeline;
  final Processor processor;
  final Uplink uplink;
  final Meter meter = new Meter();
  private final Cluster cluster;
  private final Signer signer;
  private final Engine engine;
  private final ChainDisk chain;

  private final SequencedSet<Transaction> pool = new LinkedHashSet<>();
  private final BitSet included = new BitSet();
  private final Map<Transaction, Long> submittedMicros = new HashMap<>();
  private final Map<Hash, Integer> hops = new HashMap<>();
  private final Set<Hash> built = new HashSet<>();
  private final Map<PeerId, Tree> told = new HashMap<>();
  private final Set<PeerId> roots = new HashSet<>();
  private long tickMillis = Long.MAX_VALUE;
  private boolean isOffline;
  private TreePlace place = TreePlace.NOWHERE;

  TimedNode(Cluster cluster, int index, List<byte[]> seeds, Dice dice) throws SignerException {
    this.cluster = cluster;
    this.index = index;
    this.address = Cluster.addressOf(index);
    this.identity = Key.fromBytes(dice.hash().toBytes());
    this.timeline = new Timeline(index);
    this.processor =
        new Processor(timeline, meter, cluster.conditions.cores, cluster.slownessOf(index));
    this.uplink = new Uplink(this, timeline, cluster.conditions.megabits);
    this.chain = new ChainDisk(cluster.genesis);
    this.signer =
        Signer.open(cluster.genesis.hash(), seeds, new MemoryDisk(), new MemoryDisk(), true);
    NetworkSettings settings =
        new NetworkSettings(
            identity,
            Feature.append("kestrel", cluster.conditions.features()),
            null,
            signer.peerProofs(identity),
            Cluster.BOOT_NODES,
            cluster.conditions.maxPeers,
            cluster.conditions.maxPeers * 2 / 5,
            true,
            false);
    this.engine =
        new Engine(
            new StartState(
                cluster.genesis,
                Checkpoint.genesis(cluster.genesis),
                FinalityProof.GENESIS,
                null,
                signer.logs(),
                signer.claimSecrets(),
                0,
                new Challenge(dice.hash().w0(), 1),
                true),
            settings,
            new SplittableRandom(dice.hash().w0()));
    engine.consensus().explainTo(this);
  }

  @Override
  public void placed(TreePlace latest) {
    place = latest;
  }

  @Override
  public void lostParent(ParentLoss why, String address) {
    meter.count("parents lost: " + why, 1);
  }

  TreePlace place() {
    return place;
  }

  private void send(PeerId peer, Message message) {
    if (message instanceof Tree tree) {
      told.put(peer, tree);
    }
    if (!(treachery() instanceof Treachery treachery && isInTreeWith(peer))) {
      uplink.send(peer, message);
    } else if (treachery.spoil(message, cluster.conditions.validators) instanceof Message spoilt) {
      timeline.at(timeline.now() + treachery.delayMicros(spoilt), () -> uplink.send(peer, spoilt));
    }
  }

  private boolean isInTreeWith(PeerId peer) {
    Tree ours = told.getOrDefault(peer, Tree.NONE);
    return ours.gives() != Tree.Portion.NOTHING
        || ours.takes() != Tree.Portion.NOTHING
        || (ours.role() == Tree.Role.ROOT && roots.contains(peer));
  }

  private @Nullable Treachery treachery() {
    return switch (place.role()) {
      case LEAF -> null;
      case HUB -> meter.isOn ? cluster.conditions.hubs : null;
      case ROOT -> meter.isOn ? cluster.conditions.roots : null;
    };
  }

  int peerCount() {
    return engine.peers().size();
  }

  long lagSlots(long lastSlot) {
    return lastSlot - engine.consensus().checkpoint().header().slot();
  }

  int hopsOf(Header block) {
    return hops.getOrDefault(block.hash(), 0);
  }

  /** Like a power cut: its peers are not told. */
  void goOffline() {
    isOffline = true;
  }

  boolean isOffline() {
    return isOffline;
  }

  void submit(Transaction transaction, boolean isMeasured) {
    if (isMeasured) {
      submittedMicros.put(transaction, timeline.now());
    }
    admit(List.of(transaction), true);
  }

  int unfinalizedSubmissions() {
    return submittedMicros.size();
  }

  void receive(Event.Received received, int itsHops) {
    Message message = received.message();
    meter.count("messages in", 1);
    meter.count("bytes in", received.bytes());
    meter.count("messages in: " + message.tag(), 1);
    meter.count("bytes in: " + message.tag(), received.bytes());
    switch (message) {
      case Announce announce -> hops.putIfAbsent(announce.header().hash(), itsHops);
      case Votes votes -> meter.count("vote signatures in", votes.signatures().size());
      case Tree tree when tree.role() == Tree.Role.ROOT -> roots.add(received.peer());
      case Tree _ -> roots.remove(received.peer());
      case Missing _ -> meter.count("blocks with gaps", 1);
      case Blocks blocks ->
          meter.count(
              "bodies fetched",
              blocks.items().stream().filter(item -> item.body() != null).count());
      default -> {}
    }
    processor.run(Worker.NETWORK, Costs.ofCarrying(received.bytes()), () -> handle(received));
  }

  void handle(Event event) {
    long micros =
        Costs.EVENT
            + (event instanceof Event.Received received
                ? received.bytes() * Costs.HANDLE_KIB / 1024
                : 0);
    processor.run(Worker.CONSENSUS, micros, () -> drive(event));
  }

  private void drive(Event event) {
    if (isOffline) {
      return;
    }
    engine.handle(event, timeline.now() / 1000).forEach(this::carryOut);
    long dueMillis = Math.max(engine.wakeMillis(), timeline.now() / 1000);
    if (dueMillis < tickMillis) {
      tickMillis = dueMillis;
      timeline.at(dueMillis * 1000, () -> tick(dueMillis));
    }
  }

  private void tick(long dueMillis) {
    if (tickMillis == dueMillis) {
      tickMillis = Long.MAX_VALUE;
      processor.run(
          Worker.CONSENSUS,
          Costs.EVENT,
          () ->
              drive(new Event.Tick(timeline.now() / 1000 - dueMillis + cluster.latenessOf(index))));
    }
  }

  private void carryOut(Effect effect) {
    switch (effect) {
      case Effect.Vet _ -> {}
      case Effect.Pause _ -> meter.count("paused", 1);
      case Effect.Send(PeerId peer, Message message) -> send(peer, message);
      case Effect.Dial(Address to, _, _) -> uplink.dial(cluster.nodeAt(to));
      case Effect.Disconnect(PeerId peer, String reason, boolean misbehaved) -> {
        meter.count((misbehaved ? "punished: " : "disconnected: ") + reason, 1);
        uplink.close(peer);
      }
      case Effect.Verify(SignatureCheck check) -> verify(check);
      case Effect.Serve serve -> processor.run(Worker.VERIFY, Costs.EVENT, () -> serve(serve));
      case Effect.Admit(List<Transaction> transactions) -> admit(transactions, false);
      case Effect.Store(Block block) -> store(block);
      case Effect.Execute(Header header) -> execute(header);
      case Effect.Build build -> build(build);
      case Effect.KeepHighSlot _, Effect.Forget _, Effect.ChangeKeys _ -> {}
      case Effect.Persist _ -> after(Costs.SYNC, () -> handle(new Event.Persisted()));
      case Effect.Sign(List<SigningRequest> orders) -> after(Costs.SYNC, () -> sign(orders));
      case Effect.Finalize finalize ->
          after(
              Costs.ofFinalizing(
                  finalize.chain().stream().mapToInt(each -> transactionsOf(each).size()).sum()),
              () -> finalizeBy(finalize));
      case Effect.Diverged _,
          Effect.DivergedOnHeader _,
          Effect.DivergedOnBody _,
          Effect.Alarm _,
          Effect.Equivocated _,
          Effect.ForCopies _,
          Effect.ForPair _ ->
          throw new IllegalStateException("among honest nodes: " + effect);
    }
  }

  private void verify(SignatureCheck check) {
    Event.Checked result = check.run();
    meter.count(
        switch (check) {
          case SignatureCheck.OfHeartbeats _ -> "heartbeat checks";
          case SignatureCheck.OfWords _ -> "word checks";
          default -> "signature checks";
        },
        result.good());
    processor.run(Worker.VERIFY, result.good() * Costs.SIGNATURE, () -> handle(result));
  }

  private void serve(Effect.Serve serve) {
    uplink.send(serve.peer(), serve.query().answerFrom(chain));
    handle(new Event.Served(serve.peer(), 0));
  }

  private void admit(List<Transaction> transactions, boolean local) {
    processor.run(
        Worker.ADMIT,
        transactions.size() * Costs.VALIDATE_TRANSACTION,
        () -> {
          List<Transaction> fresh =
              transactions.stream().filter(each -> !included.get(Cluster.serialOf(each))).toList();
          pool.addAll(fresh);
          handle(new Event.Pooled(RankedTransaction.equally(fresh), local));
          if (!local) {
            handle(new Event.Admitted(transactions.size()));
          }
        });
  }

  private void store(Block block) {
    chain.store(block);
    sampleSinceSlot("ms to hold a block", block.header().slot());
    if (cluster.isMeasured(block.header().slot())) {
      meter.sample("hops of a block", hopsOf(block.header()));
    }
  }

  private void build(Effect.Build build) {
    List<Transaction> candidates = pool.stream().limit(build.maxTransactions()).toList();
    long deadlineMicros = timeline.now() + cluster.params.gossipMillis() * 1000;
    processor.run(
        Worker.BUILD, Costs.EXECUTE_BLOCK, () -> include(build, candidates, 0, deadlineMicros));
  }

  /** A real author stops taking transactions after T. */
  private void include(
      Effect.Build build, List<Transaction> candidates, int taken, long deadlineMicros) {
    int more = Math.min(50, candidates.size() - taken);
    if (more > 0 && timeline.now() < deadlineMicros) {
      processor.run(
          Worker.BUILD,
          more * cluster.executeMicros(index, build.slot(), true),
          () -> include(build, candidates, taken + more, deadlineMicros));
      return;
    }
    Body body = new Body(candidates.subList(0, taken));
    Header parent = build.parent();
    UnsealedHeader header =
        new UnsealedHeader(
            parent.hash(),
            parent.number() + 1,
            Hash.ZERO,
            body.root(),
            build.slot(),
            build.rank(),
            null);
    built.add(header.bodyRoot());
    sampleSinceSlot("ms to build", build.slot());
    if (cluster.isMeasured(build.slot())) {
      for (Transaction each : body.transactions()) {
        meter.sample(
            "ms from submit to a block",
            (timeline.now() - cluster.submitMicros(Cluster.serialOf(each))) / 1000);
      }
    }
    handle(new Event.Built(header, body));
  }

  private void execute(Header header) {
    List<Transaction> transactions = transactionsOf(header);
    long unpooled = transactions.stream().filter(each -> !pool.contains(each)).count();
    long micros =
        Costs.EXECUTE_BLOCK
            + transactions.size() * cluster.executeMicros(index, header.slot(), false)
            + unpooled * Costs.VALIDATE_TRANSACTION;
    processor.run(
        Worker.IMPORT,
        built.remove(header.bodyRoot()) ? 0 : micros,
        () -> {
          handle(new Event.Executed(header.hash(), true));
          transactions.forEach(each -> included.set(Cluster.serialOf(each)));
          transactions.forEach(pool::remove);
          handle(new Event.Unpooled(transactions));
        });
  }

  private void sign(List<SigningRequest> orders) {
    try {
      handle(new Event.Signed(signer.carryOut(orders)));
    } catch (SignerException e) {
      throw new IllegalStateException(e);
    }
  }

  private void finalizeBy(Effect.Finalize finalize) {
    chain.finalizeBy(finalize);
    for (Header header : finalize.chain()) {
      sampleSinceSlot("ms to finality", header.slot());
      meter.count("blocks finalized", 1);
      meter.count("transactions finalized", transactionsOf(header).size());
      for (Transaction transaction : transactionsOf(header)) {
        Long micros = submittedMicros.remove(transaction);
        if (micros != null) {
          meter.sample("ms from submit to finality", (timeline.now() - micros) / 1000);
        }
      }
    }
    handle(new Event.Finalized());
  }

  private List<Transaction> transactionsOf(Header header) {
    return requireNonNull(chain.body(header.hash())).transactions();
  }

  private void sampleSinceSlot(String what, long slot) {
    if (cluster.isMeasured(slot)) {
      meter.sample(what, timeline.now() / 1000 - cluster.params.slotStartMillis(slot));
    }
  }

  private void after(long micros, Runnable action) {
    timeline.at(timeline.now() + micros * cluster.slownessOf(index), action);
  }
}
