package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.SignatureCheck;
import kestrel.engine.peers.Batches;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.engine.peers.Prices;
import kestrel.engine.peers.Timer;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Heartbeats;
import kestrel.protocol.wire.PeerId;

/** N8: sends each follower the held heartbeats that it wants, and is not known to have. */
public final class HeartbeatGossip {
  private static final int KNOWN_PER_MEMBER = 6;

  /** So many go to every follower, since nothing shows a peer that it has missed one. */
  private static final int FEW = 16;

  private final PeerContext context;
  private final VerificationQueue<Heartbeat> unchecked;
  private final Timer timer;

  /** For each peer and member, the last few beats that the peer is known to have had. */
  private final Map<PeerId, Map<Key, Set<Beat>>> known = new HashMap<>();

  private final Set<Beat> fromRoots = BoundedMap.newSet(4 * ValidatorSet.MAX_MEMBERS);

  public HeartbeatGossip(PeerContext context) {
    Hash genesisHash = context.consensus.genesis().hash();
    this.context = context;
    this.unchecked =
        new VerificationQueue<>(
            context, (peer, beats) -> new SignatureCheck.OfHeartbeats(peer, beats, genesisHash));
    this.timer = context.newTimer();
  }

  public void receive(Peer peer, Heartbeats message) {
    for (Heartbeat heartbeat : message.heartbeats()) {
      Key key = heartbeat.member();
      if (context.currentSet().contains(key) || context.consensus.isIncoming(key)) {
        learns(peer, heartbeat);
        if (peer.tree.isFellowRoot) {
          fromRoots.add(heartbeat.beat());
        }
      }
    }
    List<Heartbeat> news =
        message.heartbeats().stream().filter(context.consensus::wouldHold).toList();
    context.charge(peer, unchecked.offer(peer.id, news) * Prices.SIGNATURE);
  }

  /** Returns the good heartbeats. */
  public List<Heartbeat> checked(SignatureCheck.OfHeartbeats check, int good) {
    return unchecked.checked(check.peer(), check.heartbeats(), good);
  }

  public void sendSoon() {
    timer.paced(context.load.stretch(context.params.gossipMillis() / 5));
  }

  public void forget(Peer peer) {
    known.remove(peer.id);
  }

  public void setChanged() {
    known.clear();
  }

  public void advance() {
    if (!timer.fires()) {
      return;
    }
    List<Heartbeat> held = context.consensus.heldHeartbeats();
    int[] members =
        held.stream().mapToInt(each -> context.currentSet().indexOf(each.member())).toArray();
    BitSet own = context.ownMembers();
    List<Heartbeat> calls = context.consensus.heldCalls();
    for (Peer peer : held.isEmpty() && calls.isEmpty() ? List.<Peer>of() : Followers.of(context)) {
      List<Heartbeat> lacks = new ArrayList<>();
      for (int i = 0; i < members.length; i++) {
        boolean isWanted =
            !peer.isCongested
                && (held.size() <= FEW
                    || peer.wants.members().names(members[i])
                    || rises(held.get(i), peer));
        if ((isWanted || own.get(members[i])) && learns(peer, held.get(i))) {
          lacks.add(held.get(i));
        }
      }
      // No Wants can name a key that is not a member.
      for (Heartbeat call : calls) {
        if (!peer.isCongested && learns(peer, call)) {
          lacks.add(call);
        }
      }
      for (List<Heartbeat> batch : Batches.of(lacks, ValidatorSet.MAX_MEMBERS)) {
        context.send(peer, new Heartbeats(batch));
      }
    }
  }

  /** N17.2 and N17.3. */
  private boolean rises(Heartbeat heartbeat, Peer peer) {
    return peer.tree.isUpward() && !fromRoots.contains(heartbeat.beat());
  }

  /** Notes that the peer has the heartbeat, and says whether that is news. */
  private boolean learns(Peer peer, Heartbeat heartbeat) {
    return known
        .computeIfAbsent(peer.id, _ -> new HashMap<>())
        .computeIfAbsent(heartbeat.member(), _ -> BoundedMap.newSet(KNOWN_PER_MEMBER))
        .add(heartbeat.beat());
  }
}
