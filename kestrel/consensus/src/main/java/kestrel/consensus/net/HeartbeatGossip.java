package kestrel.consensus.net;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.codec.Beat;
import kestrel.codec.Heartbeat;
import kestrel.codec.ValidatorSet;
import kestrel.codec.wire.Heartbeats;
import kestrel.consensus.PeerId;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;

/** N8: sends each follower the held heartbeats that it is not known to have. */
final class HeartbeatGossip {
  private static final int KNOWN_PER_MEMBER = 4;

  private final Context context;
  private final Unchecked<Heartbeat> unchecked;
  private final Timer timer;

  /** For each peer and member, the last few beats that the peer is known to have had. */
  private final Map<PeerId, Map<Key, Set<Beat>>> known = new HashMap<>();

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
        learns(peer, heartbeat);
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

      List<Heartbeat> lacks = new ArrayList<>();
      for (Heartbeat heartbeat : held) {
        if (learns(peer, heartbeat)) {
          lacks.add(heartbeat);
        }
      }
      for (List<Heartbeat> batch : Batches.of(lacks, ValidatorSet.MAX_MEMBERS)) {
        context.send(peer, new Heartbeats(batch));
      }
    }
  }

  /** Notes that the peer has the heartbeat, and says whether that is news. */
  private boolean learns(Peer peer, Heartbeat heartbeat) {
    return known
        .computeIfAbsent(peer.id, _ -> new HashMap<>())
        .computeIfAbsent(heartbeat.member(), _ -> BoundedMap.newSet(KNOWN_PER_MEMBER))
        .add(heartbeat.beat());
  }
}
