package kestrel.engine.trees;

import java.util.List;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.wire.Tree.Portion;
import kestrel.protocol.wire.Tree.Role;

/**
 * The places of a hub or a root (N17.3). Nodes with no key have a few of their own, so that
 * wallets' nodes find one and strangers take no member's. A root keeps the others for hubs.
 */
final class Children {
  /**
   * Of each share. At 4,000 payments a second, a child takes 7 Mbit/s for all, and 1.5 for votes.
   */
  private static final int MEMBERS_PLACES = 7;

  private static final int OTHERS_PLACES = 2;

  /** For children that have lost their first parent. */
  private static final int SPARE_PLACES = 2;

  private final PeerContext context;
  private List<Peer> children = List.of();

  /** A leaf's, if the node is taking no children. */
  private Role role = Role.LEAF;

  Children(PeerContext context) {
    this.context = context;
  }

  /** Gives each peer what it asks for, as far as there are places. */
  void review(Role latest) {
    role = latest;
    for (Peer peer : context.peers()) {
      if (!isWelcome(peer) || peer.tree.theirs.takes() != peer.tree.gives) {
        // One that asks for more keeps what it has, unless it can be given that.
        boolean keeps = isWelcome(peer) && peer.tree.theirs.takes().covers(peer.tree.gives);
        peer.tree.gives = keeps ? peer.tree.gives : Portion.NOTHING;
      }
    }
    list();
    for (Peer peer : context.peers()) {
      Portion asked = peer.tree.theirs.takes();
      if (asked != peer.tree.gives && roomFor(peer).covers(asked)) {
        peer.tree.gives = asked;
        list();
      }
    }
  }

  List<Peer> all() {
    return children;
  }

  Portion roomFor(Peer peer) {
    if (!isWelcome(peer)) {
      return Portion.NOTHING;
    }
    boolean isMember = peer.isMemberOf(context.currentSet());
    int places = isMember ? MEMBERS_PLACES : OTHERS_PLACES;
    int all = 0;
    int first = 0;
    for (Peer child : children) {
      if (!child.equals(peer) && child.isMemberOf(context.currentSet()) == isMember) {
        all++;
        first += child.tree.isFirstChild() ? 1 : 0;
      }
    }
    if (all >= 2 * places) {
      return Portion.NOTHING;
    }
    return first < places + (isMember && peer.tree.isChild() ? SPARE_PLACES : 0)
        ? Portion.ALL
        : Portion.VOTES;
  }

  private boolean isWelcome(Peer peer) {
    return switch (role) {
      case LEAF -> false;
      case HUB -> peer.tree.role == Role.LEAF;
      case ROOT -> peer.tree.role != Role.LEAF || !peer.isMemberOf(context.currentSet());
    };
  }

  private void list() {
    children = context.peers().stream().filter(peer -> peer.tree.isChild()).toList();
  }
}
