package kestrel.engine.gossip;

import java.util.List;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;

/** The peers that are sent votes and heartbeats (N7, N8). */
final class Followers {
  private Followers() {}

  static List<Peer> of(PeerContext context) {
    return context.peers().stream().filter(peer -> peer.status().followsVotes()).toList();
  }
}
