package kestrel.engine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Event;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.PeerSummary;
import kestrel.engine.api.StartState;
import kestrel.engine.api.Unreached;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.validator.KeyHolder;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Body;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.HighSlot;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.NonceMarks;
import kestrel.protocol.wire.Peers;
import kestrel.protocol.wire.PinnedPeer;

/**
 * A whole node, less its sockets, disks, threads and clock: events go in, and effects come out.
 *
 * <p>The node's loop and the simulator drive this same class. One thread must own it. A driver
 * carries out the effects in their order, may answer them in any order and after any delay, and
 * sends a {@link Event.Tick} when the timer reaches {@link #wakeMillis}.
 */
public final class Engine {
  private final Consensus consensus;
  private final MessageRouter protocol;
  private final Key identity;
  private final Invariants invariants;

  /** The bodies that this node has built, by root, until their headers are sealed. */
  private final Map<Hash, Body> built = new BoundedMap<>(2);

  private boolean hasStarted;

  /** For a node that holds its own keys, or has none. */
  public Engine(StartState start, NetworkSettings settings, RandomGenerator random) {
    this(new Consensus(start, EngineLimits.NODE), settings, random);
  }

  /** For a node whose keys are elsewhere (G1). It starts with none, and must follow votes. */
  public Engine(
      StartState start,
      NetworkSettings settings,
      RandomGenerator random,
      Function<KeyHolder.Parts, KeyHolder> holder) {
    this(new Consensus(start, EngineLimits.NODE, holder), settings, random);
  }

  private Engine(Consensus consensus, NetworkSettings settings, RandomGenerator random) {
    this.consensus = consensus;
    this.identity = settings.identity();
    this.invariants = new Invariants(consensus.checkpoint().header().id());
    this.protocol = new MessageRouter(consensus, settings, random);
  }

  /** Before the first event: a stored block above F, and whether its body is stored too. */
  public void restore(Header header, boolean whole) {
    consensus.reload(header);
    if (whole) {
      consensus.body(header.hash());
    }
  }

  /** Before the first event: the last {@link Effect.KeepHighSlot} of an earlier run. */
  public void restore(HighSlot saved) {
    consensus.restore(saved);
  }

  /** Before the first event: the {@link #addresses} of an earlier run. */
  public void restore(Peers addresses) {
    protocol.restore(addresses);
  }

  /** Before the first event: the pinned peers, and whether they are the only ones (N5.1). */
  public void pin(List<PinnedPeer> peers, boolean only) {
    protocol.roster.pin(peers, only);
  }

  /** Before the first event: the rules in F's state, which hold the lock (F12). */
  public void restore(StakeRules rules) {
    consensus.expiry().setRules(rules);
  }

  /** Before the first event: the operator's checkpoint, and whether its block is final (F13). */
  public void trust(OperatorCheckpoint checkpoint, boolean isFinal) {
    consensus.expiry().setCheckpoint(checkpoint, isFinal);
  }

  /** Before the first event: the node is still diverged (D3), and will only answer its peers. */
  public void restoreDivergence() {
    consensus.stayDiverged();
  }

  public List<Effect> handle(Event event, long timerMillis) {
    dispatch(event, timerMillis);
    return finish();
  }

  /**
   * The first half of {@link #handle}, with the effects so far. More events may be taken before
   * {@link #finish}, which must come before the driver sleeps.
   */
  public List<Effect> take(Event event, long timerMillis) {
    dispatch(event, timerMillis);
    return protocol.effectsSoFar();
  }

  /** Tells peers of what the events have changed, and does all else that is due. */
  public List<Effect> finish() {
    List<Effect> effects = protocol.finish();
    invariants.check(
        consensus.checkpoint().header().id(), consensus.position(), consensus.head().number());
    return effects;
  }

  private void dispatch(Event event, long timerMillis) {
    boolean isDue = !hasStarted || timerMillis >= consensus.wakeMillis();
    consensus.tick(timerMillis);
    protocol.begin(timerMillis);
    if (isDue) {
      hasStarted = true;
      protocol.settle();
    }

    KeyHolder.Arrivals arrivals = consensus.showHolder(event);
    switch (event) {
      case Event.Tick tick -> protocol.ticked(tick.lateMillis());
      case Event.WallClockMoved moved ->
          complete(() -> consensus.wallClockMoved(moved.offsetMillis()));
      case Event.Connected connection -> protocol.connected(connection);
      case Event.DialFailed failure -> protocol.roster.dialFailed(failure);
      case Event.DialNeedless needless -> protocol.roster.dialNeedless(needless);
      case Event.OfOperator order -> protocol.roster.obey(order);
      case Event.Disconnected end -> protocol.disconnected(end);
      case Event.Received received -> protocol.received(received);
      case Event.Checked result -> protocol.checked(result);
      case Event.Doubted doubt -> protocol.doubted(doubt);
      case Event.Inquiry inquiry -> protocol.inquire(inquiry);
      case Event.Served served -> protocol.served(served);
      case Event.Admitted admitted -> protocol.admitted(admitted.count());

      case Event.Congested congested -> protocol.congested(congested);
      case Event.Pooled pooled -> protocol.pooled(pooled.transactions(), pooled.local());
      case Event.Unpooled unpooled -> protocol.unpooled(unpooled.transactions());
      case Event.PoolUsed _ -> protocol.clientCame();
      case Event.OfCopies news -> protocol.ofCopies(news);
      case Event.Executed verdict -> complete(() -> executed(verdict));
      case Event.Suspected suspicion -> {
        protocol.importedWithoutVerdict(suspicion.block());
        complete(() -> arrived(arrivals));
      }
      case Event.Built block -> complete(() -> built(block));
      case Event.BuildFailed _ -> complete(consensus::buildFailed);
      case Event.Persisted _ -> complete(consensus::persisted);
      case Event.Signed signed -> complete(() -> signed(signed.signatures()));
      case Event.SigningFailed _ -> complete(consensus::signingFailed);
      case Event.KeyChangeWanted _ -> complete(consensus::wantKeyChange);
      case Event.KeysChanged change -> complete(() -> keysChanged(change));
      case Event.Finalized done -> complete(() -> finalized(done));
      case Event.OfPair _ -> complete(() -> arrived(arrivals));
    }
  }

  /** When a tick is next due, which may be in the past. Every event can change it. */
  public long wakeMillis() {
    return protocol.wakeMillis();
  }

  /** For asking only: whoever gives it an input bypasses the protocol. */
  public Consensus consensus() {
    return consensus;
  }

  /** How many transactions a slot the node now allows for (N13). */
  public int throttle() {
    return protocol.throttle();
  }

  public List<PeerSummary> peers() {
    return protocol.peers();
  }

  /** All that the operator has named, and the first few of the others. */
  public List<Unreached> unreached() {
    return protocol.roster.unreached();
  }

  public Key identity() {
    return identity;
  }

  /** Whether it has lately met another process with its identity. */
  public boolean isIdentityShared() {
    return protocol.roster.isIdentityShared();
  }

  /** Whether it has a peer that it may ask for a copy (R5.3). */
  public boolean hasCandidate() {
    return protocol.copies.hasCandidate();
  }

  /** Whether it takes no gossip of transactions (N13.1). */
  public boolean isResting() {
    return protocol.isResting();
  }

  /** Whether a peer may be about to give back what the node had accepted (R5.7). */
  public boolean holdsClients() {
    return protocol.copies.holdsClients();
  }

  /** The nonces that peers must be asked about before they are given out (R5.8). */
  public NonceMarks noncesInDoubt() {
    return protocol.copies.noncesInDoubt();
  }

  /** The addresses that are most worth keeping for the next run (N5). */
  public Peers addresses() {
    return protocol.addresses();
  }

  private void complete(Runnable answer) {
    answer.run();
    protocol.settle();
  }

  private void executed(Event.Executed verdict) {
    Header header = consensus.findHeader(verdict.block());
    if (header != null) {
      protocol.executed(header, verdict);
    }
    consensus.executed(verdict.block(), verdict.valid());
  }

  private void finalized(Event.Finalized done) {
    consensus.expiry().setRules(done.rules());
    consensus.finalized();
  }

  private void built(Event.Built block) {
    built.put(block.header().bodyRoot(), block.body());
    consensus.built(block.header());
  }

  private void signed(SigningResult signatures) {
    for (Header header : signatures.sealed()) {
      protocol.authored(new Block(header, requireNonNull(built.get(header.bodyRoot()))));
    }
    consensus.signed(signatures);
  }

  private void keysChanged(Event.KeysChanged change) {
    consensus.keysChanged(change);
    protocol.prove(change.proofs());
  }

  private void arrived(KeyHolder.Arrivals arrivals) {
    if (!arrivals.proofs().isEmpty()) {
      protocol.prove(arrivals.proofs());
    }
    arrivals.blocks().forEach(protocol::authored);
    consensus.arrived(arrivals);
  }
}
