package kestrel.consensus.net;

import java.util.ArrayList;
import java.util.List;

/** The peers that are sent votes and heartbeats (N7, N8). */
final class Followers {
  private static final int MAX_NON_MEMBERS = 12;

  private Followers() {}

  static List<Peer> of(Context context) {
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
