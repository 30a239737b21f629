package kestrel.consensus.net;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.codec.Heartbeat;
import kestrel.codec.wire.Heartbeats;
import kestrel.consensus.PeerId;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;

/** N8: sends each follower the held heartbeats that it is not known to have. */
final class HeartbeatGossip {
  private final Context context;
  private final Unchecked<Heartbeat> unchecked;
  private final Timer timer;

  /** For each peer and member, the highest slot that the peer is known to hold. */
  private final Map<PeerId, Map<Key, Long>> known = new HashMap<>();

  HeartbeatGossip(Context context) {
    Hash genesisHash = context.consensus.genesis().hash();
    this.context = context;
    this.unchecked =
        new Unchecked<>(context, (peer, beats) -> new Check.OfHeartbeats(peer, beats, genesisHash));
    this.timer = context.newTimer();
  }

  void receive(Peer peer, Heartbeats message) {
    for (Heartbeat heartbeat : message.heartbeats()) {
      if (context.currentSet().contains(heartbeat.member())) {
        knownTo(peer).merge(heartbeat.member(), heartbeat.slot(), Math::max);
      }
    }
    List<Heartbeat> news =
        message.heartbeats().stream().filter(context.consensus::wouldHold).toList();
    context.charge(peer, unchecked.offer(peer.id, news) * Prices.SIGNATURE);
  }

  /** Returns the good heartbeats. */
  List<Heartbeat> checked(Check.OfHeartbeats check, int good) {
    return unchecked.checked(check.peer(), check.heartbeats(), good);
  }

  void sendSoon() {
    timer.paced(context.params.gossipMillis() / 10);
  }

  void forget(Peer peer) {
    known.remove(peer.id);
  }

  void setChanged() {
    known.clear();
  }

  void advance() {
    if (!timer.fires()) {
      return;
    }
    Collection<Heartbeat> held = context.consensus.heldHeartbeats();
    for (Peer peer : held.isEmpty() ? List.<Peer>of() : Followers.of(context)) {
      Map<Key, Long> slots = knownTo(peer);
      List<Heartbeat> lacks = new ArrayList<>();
      for (Heartbeat heartbeat : held) {
        if (heartbeat.slot() > slots.getOrDefault(heartbeat.member(), -1L)) {
          slots.put(heartbeat.member(), heartbeat.slot());
          lacks.add(heartbeat);
        }
      }
      if (!lacks.isEmpty()) {
        context.send(peer, new Heartbeats(lacks));
      }
    }
  }

  private Map<Key, Long> knownTo(Peer peer) {
    return known.computeIfAbsent(peer.id, _ -> new HashMap<>());
  }
}
