package kestrel.engine.gossip;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import kestrel.engine.forkchoice.Freshness;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Folded;
import kestrel.protocol.wire.PeerId;

/**
 * N12: gets the challenges of nodes without a member key into a block. However many ask, a node
 * passes on one value a slot, and tells those who asked what it stands for.
 */
public final class ChallengeFolding {
  private static final int PEERS_ASKED = 3;

  /** A member's one heartbeat should serve all who ask before the next block, so it folds late. */
  private static final long FOLD_BEFORE_SLOT_MILLIS = 1500;

  /** Each hop may wait a slot before it folds. */
  private static final int PASSING_ON_UNITS = AskEcho.MAX_HOPS + 1;

  /** The most lists that an honest peer can return for one fold, with room to spare. */
  private static final int MAX_PASSED_ON = 48;

  /** What is passed on uses up this node's own share at the next (N14). */
  private static final int MAX_PASSED_ON_FOR_A_STRANGER = 6;

  /**
   * A fold that was sent on, and who waits to hear of it. Each peer that it went to has its own set
   * of the values that stand for it, so that none can use up another's (N14).
   */
  private record Errand(long untilMillis, List<PeerId> askers, Map<Peer, Set<Challenge>> folds) {}

  private final PeerContext context;
  private final Freshness freshness;
  private final Timer askTimer;
  private final Timer foldTimer;
  private final SequencedMap<PeerId, AskEcho> asks = new LinkedHashMap<>();
  private final List<Errand> errands = new ArrayList<>();
  private long slotsAsked;
  private long nextFoldMillis = Long.MIN_VALUE;

  public ChallengeFolding(PeerContext context) {
    this.context = context;
    this.freshness = context.consensus.freshness();
    this.askTimer = context.newTimer();
    this.foldTimer = context.newTimer();
  }

  public void welcome(Peer peer) {
    if (!context.consensus.needsEcho()) {
      return;
    }
    List<Peer> members =
        context.peers().stream().filter(each -> each.isMemberOf(context.currentSet())).toList();
    boolean isWorthAsking =
        (members.contains(peer) ? members : context.peers()).size() <= PEERS_ASKED
            || (context.isIgnored() && peer.wasDialled());
    if (isWorthAsking) {
      context.send(peer, ownAsk());
    }
  }

  public void receive(Peer peer, AskEcho ask) {
    asks.put(peer.id, ask);
    peer.awaitsFold = true;
    long waitMillis = gathers() ? gatheredMillis() - context.millisIntoSlot() : 0;
    foldTimer.at(Math.max(nextFoldMillis, context.now() + waitMillis));
  }

  private boolean gathers() {
    return gatheredMillis() > 0
        && context.settings.proofs().stream()
            .anyMatch(own -> context.currentSet().contains(own.key()));
  }

  /** How far into a slot a member folds. */
  private long gatheredMillis() {
    return context.params.slotMillis() - Math.max(FOLD_BEFORE_SLOT_MILLIS, context.units(1) / 4);
  }

  public void receive(Peer peer, Folded folded) {
    freshness.learn(peer.id, folded);
    for (Errand errand : errands) {
      if (context.now() <= errand.untilMillis
          && errand.folds.get(peer) instanceof Set<Challenge> folds
          && folds.size() < (peer.isVetted() ? MAX_PASSED_ON : MAX_PASSED_ON_FOR_A_STRANGER)
          && folded.challenges().stream().anyMatch(folds::contains)
          && folds.add(folded.fold())) {
        tell(errand.askers, folded);
      }
    }
  }

  public void forget(Peer peer) {
    asks.remove(peer.id);
    if (peer.isVetted()) {
      freshness.keepForAWhile(peer.id);
    }
    freshness.forget(peer.id);
  }

  public void advance() {
    if (!context.consensus.needsEcho()) {
      slotsAsked = 0;
    }
    if (askTimer.fires() && context.consensus.needsEcho()) {
      ask(ownAsk());
      if (slotsAsked++ >= PeerContext.RETRY_UNITS) {
        context.noteIgnored();
      }
    }
    // A node that is caught up needs an echo again when its signer restarts (G8).
    if (context.consensus.needsEcho() || !context.consensus.isCaughtUp()) {
      askTimer.paced(context.units(1));
    }
    if (foldTimer.fires() && !asks.isEmpty()) {
      fold();
    }
  }

  private void fold() {
    nextFoldMillis =
        context.now()
            + context.units(1)
            - (gathers() ? context.millisIntoSlot() - gatheredMillis() : 0);
    List<PeerId> askers = asks.keySet().stream().limit(Folded.MAX_CHALLENGES - 1).toList();
    List<AskEcho> taken = askers.stream().map(asks::remove).toList();
    Folded folded = freshness.foldWith(taken.stream().map(AskEcho::challenge).toList());
    int hops = taken.stream().mapToInt(AskEcho::hops).max().orElseThrow();
    askers.forEach(id -> requireNonNull(context.connections.get(id)).awaitsFold = false);
    tell(askers, folded);
    errands.removeIf(errand -> context.now() > errand.untilMillis);
    if (context.consensus.carry(folded.fold())) {
      context.settle();
    } else if (hops > 0) {
      Map<Peer, Set<Challenge>> folds = new HashMap<>();
      for (Peer asked : ask(new AskEcho(folded.fold(), hops - 1))) {
        folds.put(asked, new HashSet<>(Set.of(folded.fold())));
      }
      errands.add(new Errand(context.now() + context.units(PASSING_ON_UNITS), askers, folds));
    }
  }

  private AskEcho ownAsk() {
    return new AskEcho(freshness.challenge(), AskEcho.MAX_HOPS);
  }

  /** Returns the peers that it has asked. */
  private List<Peer> ask(AskEcho ask) {
    List<Peer> asked = carriersAmong(context.peers(), context);
    asked.forEach(peer -> context.send(peer, ask));
    return asked;
  }

  /**
   * Chooses random peers, members first. Vetted ones come next, or strangers could soak up every
   * ask (N14). The last place is open to all alike, since the preferred may be silent, or lie.
   */
  static List<Peer> carriersAmong(Collection<Peer> able, PeerContext context) {
    List<Peer> peers = new ArrayList<>(able);
    Collections.shuffle(peers, context.random);
    peers.sort(Comparator.comparing(peer -> !peer.isVetted()));
    peers.sort(Comparator.comparing(peer -> !peer.isMemberOf(context.currentSet())));
    Collections.shuffle(
        peers.subList(Math.min(PEERS_ASKED - 1, peers.size()), peers.size()), context.random);
    return peers.stream().limit(PEERS_ASKED).toList();
  }

  private void tell(List<PeerId> askers, Folded folded) {
    askers.stream()
        .map(context.connections::get)
        .filter(Objects::nonNull)
        .forEach(peer -> context.send(peer, folded));
  }
}
