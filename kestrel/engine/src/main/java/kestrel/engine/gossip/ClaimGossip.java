package kestrel.engine.gossip;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.wire.AskEcho;
import kestrel.protocol.wire.Claims;
import org.jspecify.annotations.Nullable;

/**
 * N12.1: gets a claim into a block when its key's own heartbeat cannot. Nobody else can check a
 * claim, so each peer has one short list here, and the peers take turns.
 */
public final class ClaimGossip {
  private static final int KEPT_UNITS = 2;

  private record Waiting(Deque<AskEcho> asks, long untilMillis) {}

  private final PeerContext context;
  private final long unitMillis;
  private final Timer sendTimer;

  /** In the order of their turns. */
  private final SequencedMap<Peer, Waiting> waiting = new LinkedHashMap<>();

  public ClaimGossip(PeerContext context) {
    this.context = context;
    this.unitMillis = context.consensus.genesis().params().unitMillis();
    this.sendTimer = context.newTimer();
    context.consensus.carryFrom(() -> take() instanceof AskEcho ask ? ask.challenge() : null);
  }

  public void receive(Peer peer, Claims claims) {
    long untilMillis = context.now() + KEPT_UNITS * unitMillis;
    waiting.put(peer, new Waiting(new ArrayDeque<>(claims.asks()), untilMillis));
    if (context.consensus.carriesClaims()) {
      context.settle();
    }
  }

  public void forget(Peer peer) {
    waiting.remove(peer);
  }

  public void advance() {
    List<Challenge> own = context.consensus.unechoedClaims();
    boolean passesOn = !waiting.isEmpty() && !context.consensus.carriesClaims();
    if (!own.isEmpty() || passesOn) {
      sendTimer.paced(unitMillis);
    }
    if (sendTimer.fires()) {
      send(new ArrayList<>(own), passesOn);
    }
  }

  private void send(List<Challenge> own, boolean passesOn) {
    Collections.shuffle(own, context.random);
    List<AskEcho> asks = new ArrayList<>();
    while (asks.size() < Claims.MAX_ASKS && (!own.isEmpty() || (passesOn && !waiting.isEmpty()))) {
      if (!own.isEmpty()) {
        asks.add(new AskEcho(own.removeLast(), AskEcho.MAX_HOPS));
      }
      if (passesOn
          && asks.size() < Claims.MAX_ASKS
          && take() instanceof AskEcho ask
          && ask.hops() > 0) {
        asks.add(new AskEcho(ask.challenge(), ask.hops() - 1));
      }
    }
    if (!asks.isEmpty()) {
      Claims claims = new Claims(List.copyOf(asks));
      ChallengeFolding.carriersAmong(context.peers(), context)
          .forEach(peer -> context.send(peer, claims));
    }
  }

  /** The next value of the peer whose turn it is, unless it is on its way to a block already. */
  private @Nullable AskEcho take() {
    while (waiting.pollFirstEntry() instanceof Map.Entry<Peer, Waiting> turn) {
      Waiting its = turn.getValue();
      if (context.now() <= its.untilMillis) {
        AskEcho ask = its.asks.remove();
        if (!its.asks.isEmpty()) {
          waiting.put(turn.getKey(), its);
        }
        if (!context.consensus.isCarried(ask.challenge())) {
          return ask;
        }
      }
    }
    return null;
  }
}
