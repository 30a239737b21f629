package kestrel.engine.sync;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import kestrel.crypto.Hash;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Header;
import kestrel.protocol.wire.BoundedMap;

/**
 * Keeps the requests for whole bodies within what the node's own link can carry (N14).
 *
 * <p>When that link is the slow part, every answer is late, and asking another peer only makes all
 * later. So, as in TCP, the window of heights that are asked for grows with each quick answer and
 * closes when answers are slow, and a request is repeated only after twice the time that answers
 * have lately taken. That time is the least of several peers', so one quick peer undoes what slow
 * ones have shown. Strangers' answers set it only for strangers.
 *
 * <p>A far peer is late however idle the link is, and needs a wide window all the more. So an
 * answer is quick or slow by what it took beyond the peer's round trip.
 */
final class BodyWindow {
  /** How far bodies may run ahead of execution, which bounds what waits to be stored. */
  static final int MOST_HEIGHTS = 80;

  private static final int LEAST_HEIGHTS = 2;
  private static final int FIRST_HEIGHTS = 4;
  private static final int REQUESTS_IN_A_WINDOW = 5;
  private static final int PEERS_TIMED = 3;

  /** These are in timeouts. */
  private static final int QUICK = 2;

  private static final int SLOW = 4;
  private static final int LONGEST_WAIT = 64;

  /** A peer can seem as far as it likes, and a link that is full makes a new peer seem so. */
  private static final long LONGEST_ROUND_TRIP_MILLIS = 2000;

  /** A request for a run of bodies. */
  static final class Flight {
    private final Peer peer;
    private final long askedMillis;
    private boolean isAnswered;

    private Flight(Peer peer, long askedMillis) {
      this.peer = peer;
      this.askedMillis = askedMillis;
    }
  }

  private record Delivery(long tookMillis, long atMillis) {}

  /** What has been asked of the vetted peers, or of the strangers, and how they have answered. */
  private static final class Side {
    final Map<Hash, Flight> latest = new HashMap<>();
    final SequencedMap<Peer, Delivery> deliveries = new BoundedMap<>(PEERS_TIMED);

    /** Since when requests have been open and no body has come. */
    long silentSinceMillis;

    /** The round trip of the peer that was last asked. */
    long roundTripMillis;

    /** Since when a body could have come, had the link been idle. */
    long lateSinceMillis() {
      return silentSinceMillis + roundTripMillis;
    }
  }

  private final PeerContext context;
  private final Timer timer;
  private final Side vetted = new Side();
  private final Side strangers = new Side();
  private int heights = FIRST_HEIGHTS;

  BodyWindow(PeerContext context, Timer timer) {
    this.context = context;
    this.timer = timer;
  }

  /** How far above the last executed block bodies are asked for. */
  int heights() {
    long lateMillis =
        context.now() - Math.max(vetted.lateSinceMillis(), strangers.lateSinceMillis());
    boolean isWaiting = !vetted.latest.isEmpty() || !strangers.latest.isEmpty();
    return isWaiting && lateMillis >= timeouts(SLOW) ? LEAST_HEIGHTS : heights;
  }

  int bodiesPerRequest() {
    return Math.ceilDiv(heights(), REQUESTS_IN_A_WINDOW);
  }

  /** Whether the body is probably on its way, so that this peer should not be asked for it yet. */
  boolean holdsBack(Peer peer, Header header) {
    boolean mayCostAVote = !context.isOld(header) && !context.settings.proofs().isEmpty();
    return !mayCostAVote
        && (awaits(vetted, header) || (!peer.isVetted() && awaits(strangers, header)));
  }

  Flight asked(Peer peer, List<Header> run) {
    Side side = sideOf(peer);
    if (side.latest.isEmpty()) {
      side.silentSinceMillis = context.now();
    }
    side.roundTripMillis = roundTripOf(peer);
    Flight flight = new Flight(peer, context.now());
    run.forEach(header -> side.latest.put(header.hash(), flight));
    return flight;
  }

  /** The answer had so many bodies that were still lacked. */
  void answered(Flight flight, int bodies) {
    flight.isAnswered = true;
    if (bodies == 0) {
      return;
    }
    long tookMillis = context.now() - flight.askedMillis;
    Side side = sideOf(flight.peer);
    side.silentSinceMillis = context.now();
    side.deliveries.putLast(flight.peer, new Delivery(tookMillis, context.now()));
    long queuedMillis = tookMillis - roundTripOf(flight.peer);
    if (queuedMillis < timeouts(QUICK)) {
      heights = Math.min(heights + 2 * bodies, MOST_HEIGHTS);
    } else if (queuedMillis >= timeouts(SLOW)) {
      heights = Math.max(heights / 2, LEAST_HEIGHTS);
    }
  }

  void forgetIf(Predicate<Hash> isUnwanted) {
    vetted.latest.keySet().removeIf(isUnwanted);
    strangers.latest.keySet().removeIf(isUnwanted);
  }

  private boolean awaits(Side side, Header header) {
    Flight flight = side.latest.get(header.hash());
    if (flight == null || flight.isAnswered || !context.isConnected(flight.peer)) {
      return false;
    }
    // Only for an old block is a link presumed slow, and does the wait double while nothing comes.
    boolean isOld = context.isOld(header);
    long paceMillis =
        side.deliveries.values().stream()
            .filter(each -> each.atMillis > context.now() - 2 * timeouts(LONGEST_WAIT))
            .mapToLong(Delivery::tookMillis)
            .min()
            .orElse(isOld ? timeouts(SLOW) : 0);
    long waitMillis =
        Math.max(2 * paceMillis, isOld ? flight.askedMillis - side.silentSinceMillis : 0);
    long dueMillis = flight.askedMillis + Math.min(waitMillis, timeouts(LONGEST_WAIT));
    if (context.now() < dueMillis) {
      timer.at(dueMillis);
    }
    return context.now() < dueMillis;
  }

  private static long roundTripOf(Peer peer) {
    return Math.min(peer.roundTrip.leastMillis(), LONGEST_ROUND_TRIP_MILLIS);
  }

  private Side sideOf(Peer peer) {
    return peer.isVetted() ? vetted : strangers;
  }

  private long timeouts(int count) {
    return count * context.timeoutMillis();
  }
}
