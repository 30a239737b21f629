package kestrel.engine.gossip;

import java.util.ArrayList;
import java.util.List;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;

/** The peers that are sent votes and heartbeats (N7, N8). */
final class Followers {
  private static final int MAX_NON_MEMBERS = 12;

  private Followers() {}

  static List<Peer> of(PeerContext context) {
    List<Peer> followers = new ArrayList<>();
    int nonMembers = 0;
    for (Peer peer : context.peers()) {
      if (peer.status().followsVotes()
          && (peer.isMemberOf(context.currentSet()) || ++nonMembers <= MAX_NON_MEMBERS)) {
        followers.add(peer);
      }
    }
    return followers;
  }
}
