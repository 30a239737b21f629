package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.PeerId;

/**
 * N8: sends every held heartbeat to every follower that is not known to have it. Nothing shows a
 * peer that it has missed one, so what it wants is no guide.
 */
public final class HeartbeatGossip {
  private final PeerContext context;
  private final VerificationQueue<Heartbeat> unchecked;
  private final Timer timer;

  /** Only a good signature makes an entry, so no peer can push out what is known of another. */
  private final Map<Key, RecentBeats> recent = new HashMap<>();

  public HeartbeatGossip(PeerContext context) {
    Hash genesisHash = context.consensus.genesis().hash();
    this.context = context;
    this.unchecked =
        new VerificationQueue<>(
            context, (peer, beats) -> new SignatureCheck.OfHeartbeats(peer, beats, genesisHash));
    this.timer = context.newTimer();
  }

  public void receive(Peer peer, Heartbeats message) {
    List<Heartbeat> news = new ArrayList<>();
    for (Heartbeat heartbeat : message.heartbeats()) {
      if (recent.get(heartbeat.member()) instanceof RecentBeats beats
          && beats.find(heartbeat.beat()) instanceof RecentBeats.Entry seen) {
        seen.seats.set(peer.seat);
      }
      if (context.consensus.wouldHold(heartbeat)) {
        news.add(heartbeat);
      }
    }
    context.charge(peer, unchecked.offer(peer.id, news) * Prices.SIGNATURE);
  }

  /** Returns the good heartbeats. */
  public List<Heartbeat> checked(SignatureCheck.OfHeartbeats check, int good) {
    for (Heartbeat heartbeat : check.heartbeats().subList(0, good)) {
      BitSet seats = recentOf(heartbeat).note(heartbeat.beat()).seats;
      for (PeerId sender : unchecked.sendersOf(heartbeat)) {
        if (context.connections.get(sender) instanceof Peer peer) {
          seats.set(peer.seat);
        }
      }
    }
    return unchecked.checked(check.peer(), check.heartbeats(), good);
  }

  public void sendSoon() {
    timer.paced(context.load.stretch(context.params.gossipMillis() / 5));
  }

  public void forget(Peer peer) {
    recent.values().forEach(beats -> beats.forget(peer.seat));
  }

  public void setChanged() {
    recent.clear();
  }

  public void advance() {
    if (!timer.fires()) {
      return;
    }
    List<Peer> peers = Followers.of(context).stream().filter(peer -> !peer.isCongested).toList();
    Map<Peer, List<Heartbeat>> due = new HashMap<>();
    context.consensus.heldHeartbeats().forEach(held -> address(held, peers, due));
    context.consensus.heldCalls().forEach(held -> address(held, peers, due));
    for (Peer peer : peers) {
      Batches.of(due.getOrDefault(peer, List.of()), ValidatorSet.MAX_MEMBERS)
          .forEach(batch -> context.send(peer, new Heartbeats(batch)));
    }
  }

  private void address(Heartbeat heartbeat, List<Peer> peers, Map<Peer, List<Heartbeat>> due) {
    RecentBeats beats = recentOf(heartbeat);
    RecentBeats.Entry entry = beats.note(heartbeat.beat());
    long unit = Math.floorDiv(context.now(), context.units(1));
    for (Peer peer : peers) {
      if (entry.seats.get(peer.seat)) {
        continue;
      }
      if (!beats.maySend(entry, unit)) {
        timer.at(context.units(1) * (unit + 1));
        return;
      }
      entry.seats.set(peer.seat);
      due.computeIfAbsent(peer, _ -> new ArrayList<>()).add(heartbeat);
    }
  }

  private RecentBeats recentOf(Heartbeat heartbeat) {
    return recent.computeIfAbsent(heartbeat.member(), _ -> new RecentBeats());
  }
}
