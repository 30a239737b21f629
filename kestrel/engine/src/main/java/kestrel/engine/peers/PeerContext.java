package kestrel.engine.peers;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import kestrel.engine.api.Effect;
import kestrel.engine.api.NetworkSettings;
import kestrel.engine.api.TreePlace;
import kestrel.engine.consensus.Consensus;
import kestrel.engine.consensus.SyncInputs;
import kestrel.engine.consensus.SyncView;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Message;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Tree;
import org.jspecify.annotations.Nullable;

/**
 * What all the parts share: consensus, the peers, the time, and the effects of the current event.
 */
public final class PeerContext {
  /** N5, N7 and N9 each try again after this many U. */
  public static final int RETRY_UNITS = 5;

  private static final int WATCHED_UNITS = 20;

  /** A parent brings what all the other peers would, so it may cause so many times their work. */
  private static final int PARENTS_WORK = 5;

  public final Consensus consensus;

  // All that sync sees of it.
  public final SyncView chain;
  public final SyncInputs inputs;

  /** Only its proofs change, when a signer gives them. */
  public NetworkSettings settings;

  public final RandomGenerator random;
  public final ChainParams params;
  public final Load load;
  public final Arrears arrears;

  /** Every open connection, in the order made. */
  public final SequencedMap<PeerId, Peer> connections = new LinkedHashMap<>();

  public TreePlace place = TreePlace.NOWHERE;

  final WorkLedger ledger;

  /** The peers whose debts of work the current event has changed. */
  private final SequencedSet<Peer> charged = new LinkedHashSet<>();

  private final List<Timer> timers = new ArrayList<>();
  private List<Effect> effects = new ArrayList<>();
  private @Nullable List<Peer> peers;
  private List<Peer> treePeers = List.of();
  private long nowMillis;

  /** Until then the node follows votes for the sake of its clients. */
  private long watchedUntilMillis = Long.MIN_VALUE;

  /** Until then it does so for the sake of its peers. {@link Routes} decides. */
  long relaysUntilMillis = Long.MIN_VALUE;

  private long ignoredUntilMillis = Long.MIN_VALUE;
  private Position position = Position.ZERO;
  private long movedMillis;

  public PeerContext(Consensus consensus, NetworkSettings settings, RandomGenerator random) {
    this.consensus = consensus;
    this.chain = consensus;
    this.inputs = consensus;
    this.settings = settings;
    this.random = random;
    this.params = consensus.genesis().params();
    this.ledger = new WorkLedger(this::now, units(RETRY_UNITS));
    this.load = new Load(this);
    this.arrears = new Arrears(this);
  }

  public void setTime(long millis) {
    nowMillis = millis;
  }

  /** The timer, on which all waits are measured (B1). */
  public long now() {
    return nowMillis;
  }

  public long slot() {
    return consensus.clock().slot();
  }

  public long millisIntoSlot() {
    return Math.floorMod(
        consensus.clock().nowMillis() - params.genesisMillis(), params.slotMillis());
  }

  /** So many U, in which waits are counted (B1.0), as milliseconds. */
  public long units(int count) {
    return count * params.unitMillis();
  }

  /** The number of the current U. */
  public long unit() {
    return params.unitAt(consensus.clock().nowMillis());
  }

  /** {@link #RETRY_UNITS}, as slots. */
  public long retrySlots() {
    return params.slotsIn(RETRY_UNITS);
  }

  /** What happened to a transaction before this is old enough to be tried again (N9). */
  public long staleMillis() {
    return nowMillis - units(2);
  }

  /** How long a small answer is waited for. Only this node's own load lengthens it (N14). */
  public long timeoutMillis() {
    return load.stretch(Math.clamp(params.gossipMillis() / 2, 200, 1000));
  }

  /** The same for one peer. Its own misses lengthen it too, since its link may be slow. */
  public long timeoutMillis(Peer peer) {
    return timeoutMillis() << peer.account.misses();
  }

  /**
   * Its clients will want to hear of finality, which votes show sooner than a justification does.
   * Returns whether that need is new.
   */
  public boolean clientCame() {
    boolean isNew = !hasNeed();
    watchedUntilMillis = nowMillis + units(WATCHED_UNITS);
    return isNew;
  }

  /** N5: blocks keep leaving out its challenge, or a pooled transaction. Noted once in each U. */
  public void noteIgnored() {
    ignoredUntilMillis = nowMillis + units(2);
  }

  /** Whether the chain itself shows that this node's peers may pass on nothing that it says. */
  public boolean isIgnored() {
    return nowMillis < ignoredUntilMillis && slot() >= retrySlots();
  }

  /**
   * Whether its position has stood still for as long as N5 allows. Asked at least once in each U.
   */
  boolean hasRoundStalled() {
    if (!position.equals(consensus.position())) {
      position = consensus.position();
      movedMillis = nowMillis;
    }
    return slot() >= retrySlots() && nowMillis - movedMillis >= units(RETRY_UNITS);
  }

  /** N13.1: whether the node needs votes and transactions for its own keys or clients. */
  boolean hasNeed() {
    return settings.followsVotes() || nowMillis < watchedUntilMillis;
  }

  /** N13.1: whether it relays. If not it rests, and takes only blocks and justifications. */
  public boolean followsVotes() {
    return (hasNeed() || nowMillis < relaysUntilMillis) && !arrears.callForRest();
  }

  public Timer newTimer() {
    Timer timer = new Timer(this);
    timers.add(timer);
    return timer;
  }

  public long wakeMillis() {
    long earliest = consensus.wakeMillis();
    for (Timer timer : timers) {
      earliest = Math.min(earliest, timer.dueMillis());
    }
    return earliest;
  }

  /** The connections that have greeted this node and been given room. */
  public List<Peer> peers() {
    if (peers == null) {
      peers = connections.values().stream().filter(Peer::isActive).toList();
    }
    return peers;
  }

  /** Its parents, children and fellow roots (N17). */
  public List<Peer> treePeers() {
    return treePeers;
  }

  /** Returns whether they have changed. */
  public boolean setTreePeers() {
    List<Peer> before = treePeers;
    treePeers =
        peers().stream().filter(peer -> peer.tree.isUpward() || peer.tree.isChild()).toList();
    return !treePeers.equals(before);
  }

  /**
   * N17: whether it wants of this peer what it would in the mesh. A root does so of those that are
   * not fed, so that the trees have whatever the mesh has.
   */
  public boolean usesMeshWith(Peer peer) {
    return !place.isFed() || (place.role() == Tree.Role.ROOT && !peer.tree.theirs.isFed());
  }

  /** The members whose keys it proves, by their indices in the current set. */
  public BitSet ownMembers() {
    BitSet own = new BitSet();
    settings.proofs().stream()
        .mapToInt(proof -> currentSet().indexOf(proof.key()))
        .filter(member -> member >= 0)
        .forEach(own::set);
    return own;
  }

  public boolean isConnected(Peer peer) {
    return connections.containsKey(peer.id);
  }

  void peersChanged() {
    peers = null;
    treePeers = treePeers.stream().filter(peer -> isConnected(peer) && peer.isActive()).toList();
  }

  public long finalizedNumber() {
    return consensus.checkpoint().header().number();
  }

  public ValidatorSet currentSet() {
    return consensus.checkpoint().set();
  }

  /** Whether the block is so old that only a node that is catching up would be busy with it. */
  public boolean isOld(Header header) {
    return header.slot() < slot() - retrySlots();
  }

  /** How many blocks may be too new to be old, with a few rivals. */
  public int latestBlocks() {
    return Math.toIntExact(retrySlots() + 3);
  }

  /**
   * A pause in the flow of transactions. With short slots, a longer one would leave blocks empty.
   */
  public long betweenBlocks(long millis) {
    return params.slotsIn(1) == 1 ? millis : Math.min(millis, params.slotMillis() / 3);
  }

  /** Lets consensus act on what it has been given. */
  public void settle() {
    for (Effect effect : consensus.settle(nowMillis)) {
      if (effect instanceof Effect.Execute(Header header)) {
        load.importing(header);
      }
      emit(effect);
    }
  }

  public void emit(Effect effect) {
    effects.add(effect);
  }

  public void send(Peer peer, Message message) {
    peer.sentMillis = nowMillis;
    emit(new Effect.Send(peer.id, message));
  }

  /** Charges {@link Budget#WORK}. A negative price is a refund. */
  public void charge(Peer peer, long price) {
    peer.account.charge(Budget.WORK, peer.tree.isParent() ? price / PARENTS_WORK : price);
    charged.add(peer);
  }

  /** N4: a peer in debt is not dropped, but is not read until it has paid. */
  public void pauseDebtors() {
    while (!charged.isEmpty()) {
      Peer peer = charged.removeFirst();
      long millis = peer.account.debtMillis(Budget.WORK);
      // Its Hello is always read, since that may show that another pays for it.
      if (peer.hello != null && (millis > 0 || peer.pausedUntilMillis > nowMillis)) {
        emit(new Effect.Pause(peer.id, millis));
        peer.pausedUntilMillis = nowMillis + millis;
      }
    }
  }

  public List<Effect> takeEffects() {
    List<Effect> taken = effects;
    effects = new ArrayList<>();
    return taken;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
