package kestrel.consensus.net;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import kestrel.codec.Header;
import kestrel.codec.Params;
import kestrel.codec.ValidatorSet;
import kestrel.codec.wire.Message;
import kestrel.consensus.Consensus;
import kestrel.consensus.Effect;
import kestrel.consensus.PeerId;
import org.jspecify.annotations.Nullable;

/**
 * What all the parts share: consensus, the peers, the time, and the effects of the current event.
 */
final class Context {
  /** N5, N7 and N9 each try again after this many slots. */
  static final int RETRY_SLOTS = 5;

  final Consensus consensus;
  final NetworkSettings settings;
  final RandomGenerator random;
  final Params params;

  /** Every open connection, in the order made. */
  final SequencedMap<PeerId, Peer> connections = new LinkedHashMap<>();

  final Ledger ledger = new Ledger(this::now);

  /** The peers whose debts of work the current event has changed. */
  private final SequencedSet<Peer> charged = new LinkedHashSet<>();

  private final List<Timer> timers = new ArrayList<>();
  private List<Effect> effects = new ArrayList<>();
  private @Nullable List<Peer> peers;
  private long nowMillis;

  Context(Consensus consensus, NetworkSettings settings, RandomGenerator random) {
    this.consensus = consensus;
    this.settings = settings;
    this.random = random;
    this.params = consensus.genesis().params();
  }

  void setTime(long millis) {
    nowMillis = millis;
  }

  /** The timer, on which all waits are measured (B1). */
  long now() {
    return nowMillis;
  }

  long slot() {
    return consensus.clock().slot();
  }

  long slots(int count) {
    return count * params.slotMillis();
  }

  /** What happened to a transaction before this is old enough to be tried again (N9). */
  long staleMillis() {
    return nowMillis - slots(2);
  }

  /** How long a small answer is waited for, before another peer is asked as well. */
  long patienceMillis() {
    return Math.clamp(params.gossipMillis() / 2, 200, 1000);
  }

  Timer newTimer() {
    Timer timer = new Timer(this);
    timers.add(timer);
    return timer;
  }

  long wakeMillis() {
    long earliest = consensus.wakeMillis();
    for (Timer timer : timers) {
      earliest = Math.min(earliest, timer.dueMillis());
    }
    return earliest;
  }

  /** The connections that have greeted this node and been given room. */
  List<Peer> peers() {
    if (peers == null) {
      peers = connections.values().stream().filter(Peer::isActive).toList();
    }
    return peers;
  }

  void peersChanged() {
    peers = null;
  }

  long finalizedNumber() {
    return consensus.checkpoint().header().number();
  }

  ValidatorSet currentSet() {
    return consensus.checkpoint().set();
  }

  /** Whether the block is so old that only a node that is catching up would be busy with it. */
  boolean isOld(Header header) {
    return header.slot() < slot() - RETRY_SLOTS;
  }

  /** Lets consensus act on what it has been given. */
  void settle() {
    effects.addAll(consensus.settle(nowMillis));
  }

  void emit(Effect effect) {
    effects.add(effect);
  }

  void send(Peer peer, Message message) {
    emit(new Effect.Send(peer.id, message));
  }

  /** Charges {@link Budget#WORK}. A negative price is a refund. */
  void charge(Peer peer, long price) {
    peer.account.charge(Budget.WORK, price);
    charged.add(peer);
  }

  /** N4: a peer in debt is not dropped, but is not read until it has paid. */
  void pauseDebtors() {
    while (!charged.isEmpty()) {
      Peer peer = charged.removeFirst();
      long millis = peer.account.debtMillis(Budget.WORK);
      // Its Hello is always read, since that may show that another pays for it.
      if (peer.hello != null && (millis > 0 || peer.heardMillis > nowMillis)) {
        emit(new Effect.Pause(peer.id, millis));
        peer.heardMillis = nowMillis + millis;
      }
    }
  }

  List<Effect> takeEffects() {
    List<Effect> taken = effects;
    effects = new ArrayList<>();
    return taken;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
