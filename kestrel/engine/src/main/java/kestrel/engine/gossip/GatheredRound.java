package kestrel.engine.gossip;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Timer;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/**
 * N7: the far round in which members have gathered after a skip (S12). Its votes must cross nodes
 * that did not skip. Those never enter it on heartbeats, since they would not know its estimate.
 */
public final class GatheredRound {
  private final PeerContext context;
  private final Timer timer;
  private Position gathered = Position.ZERO;

  public GatheredRound(PeerContext context) {
    this.context = context;
    this.timer = context.newTimer();
  }

  /** Null unless it is of the current set, and above the next round. */
  @Nullable Position position() {
    return isFar(gathered) ? gathered : null;
  }

  public void held(Heartbeat heartbeat) {
    if (isFar(heartbeat.beat().position())) {
      timer.paced(context.params.gossipMillis() / 5);
    }
  }

  /** Says whether there is a new one. */
  boolean advance() {
    if (!timer.fires()) {
      return false;
    }
    Map<Position, Set<Key>> members = new HashMap<>();
    Position before = gathered;
    for (Heartbeat heartbeat : context.consensus.heldHeartbeats()) {
      Position at = heartbeat.beat().position();
      if (isFar(at) && at.isAfter(gathered)) {
        Set<Key> there = members.computeIfAbsent(at, _ -> new HashSet<>());
        there.add(heartbeat.member());
        gathered = there.size() > context.currentSet().tolerated() ? at : gathered;
      }
    }
    return !gathered.equals(before);
  }

  private boolean isFar(Position other) {
    Position own = context.consensus.position();
    return other.setId() == own.setId() && other.round() > own.round() + 1;
  }
}
