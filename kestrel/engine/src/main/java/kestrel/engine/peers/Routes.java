package kestrel.engine.peers;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Route;

/**
 * N13.1: finds the way to the validators, and has the full nodes along it relay.
 *
 * <p>A node that is only asked asks none but nearer peers. So no ring of nodes can keep one another
 * relaying once the need has gone. A node that knows no way relays unasked, so that a network with
 * no central member carries everything.
 */
public final class Routes {
  private static final int CENTRAL_MEMBER_PEERS = 8;
  private static final int WAYS = 3;

  private final PeerContext context;
  private final Timer timer;
  private final Map<Peer, Route> sent = new HashMap<>();
  private final Set<PeerId> owners = new HashSet<>();

  private Position position = Position.ZERO;
  private boolean isInArrears;

  /** Since when it has had a use for votes, at this position. */
  private long waitingSinceMillis = Long.MAX_VALUE;

  public Routes(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
  }

  /** The peers have changed, or their routes, or the node's own need. */
  public void reconsider() {
    timer.paced(context.params.gossipMillis() / 10);
  }

  public void clientCame() {
    if (context.clientCame()) {
      reconsider();
    }
  }

  /** The copies' owner gets them to the authors. Once it has gone, this node must. */
  public void keptFor(PeerId owner) {
    if (context.connections.containsKey(owner)) {
      owners.add(owner);
    } else {
      clientCame();
    }
  }

  public void forget(Peer peer) {
    if (owners.remove(peer.id)) {
      clientCame();
    }
    sent.remove(peer);
    reconsider();
  }

  public void advance() {
    if (isInArrears != context.arrears.callForRest()) {
      isInArrears = !isInArrears;
      reconsider();
    }
    if (!timer.fires()) {
      return;
    }
    timer.after(context.units(1));
    boolean isAsked = context.peers().stream().anyMatch(peer -> peer.route.asks());
    boolean isOut =
        isInArrears || context.consensus.isDiverged() || context.consensus.expiry().hasExpired();
    boolean isStuck = isStuck(isAsked || context.hasNeed());
    int distance = isOut || isStuck ? Route.LOST : distance();
    if (isAsked || distance == Route.LOST) {
      context.relaysUntilMillis = Long.MAX_VALUE;
    } else {
      // Each new beginning has the peers send their votes and offers again.
      context.relaysUntilMillis =
          Math.min(
              context.relaysUntilMillis, context.now() + context.units(PeerContext.RETRY_UNITS));
    }
    List<Peer> asked = whomToAsk(distance, isAsked);
    // Those that ask a member that is behind then turn to a quicker one, if they have any.
    int given = distance == 0 && context.load.behind.isShedding() ? 1 : distance;
    for (Peer peer : context.peers()) {
      Route route = new Route(given, !isOut && (isStuck || asked.contains(peer)));
      if (!route.equals(sent.put(peer, route))) {
        context.send(peer, route);
      }
    }
  }

  /** It lasts though nobody asks any more, or the node would draw the same route again. */
  private boolean isStuck(boolean hasUseForVotes) {
    Position before = position;
    position = context.consensus.position();
    if ((!position.equals(before) && position.round() > 1) || context.slot() < 1) {
      waitingSinceMillis = context.now();
    }
    if (waitingSinceMillis <= context.now() - context.units(PeerContext.RETRY_UNITS)) {
      return true;
    }
    waitingSinceMillis =
        hasUseForVotes ? Math.min(waitingSinceMillis, context.now()) : Long.MAX_VALUE;
    return false;
  }

  private int distance() {
    return isCentral() ? 0 : distanceByPeers();
  }

  private boolean isCentral() {
    ValidatorSet set = context.currentSet();
    BitSet near = context.ownMembers();
    if (near.isEmpty() || context.hasRoundStalled()) {
      return false;
    }
    List<Peer> members = context.peers().stream().filter(peer -> peer.isMemberOf(set)).toList();
    members.forEach(peer -> near.or(peer.membersIn(set)));
    // Without discovery, its peers may all be behind the same sentries as it is.
    return near.cardinality() >= set.threshold()
        || (context.settings.discovery() && members.size() >= CENTRAL_MEMBER_PEERS);
  }

  private int distanceByPeers() {
    return context.peers().stream()
        .filter(Peer::isVetted)
        .mapToInt(peer -> peer.route.distance() + 1)
        .reduce(Route.LOST, Math::min);
  }

  private List<Peer> whomToAsk(int distance, boolean isAsked) {
    if (distance == 0) {
      return List.of();
    }
    List<Peer> ways =
        context.peers().stream()
            .filter(peer -> context.hasNeed() || (isAsked && peer.route.distance() < distance))
            .toList();
    if (distance == Route.LOST || context.isIgnored() || !context.settings.proofs().isEmpty()) {
      return ways;
    }
    return ways.stream()
        .filter(Peer::isVetted)
        .sorted(
            Comparator.<Peer>comparingInt(peer -> peer.route.distance())
                .thenComparing(peer -> !sent.getOrDefault(peer, Route.UNKNOWN).asks()))
        .limit(WAYS)
        .toList();
  }
}
