package kestrel.engine.trees;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.api.ParentLoss;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Tree.Portion;
import kestrel.protocol.wire.Tree.Role;
import org.jspecify.annotations.Nullable;

/** N17.1: asks one near hub or root for everything, and another for votes. */
final class Parents {
  private static final int REFUSED_UNITS = 2;
  private static final int FAILED_UNITS = 16;

  private final PeerContext context;

  /** By the member's key, so that reconnecting renews nothing. */
  private final Map<Key, Long> shunnedUntilMillis = new BoundedMap<>(256);

  /** For the peers that have yet to give what is asked of them. */
  private final Map<Peer, Long> askedMillis = new HashMap<>();

  /** Those that have given it. */
  private final Set<Peer> givers = new HashSet<>();

  private long lostMillis = Long.MIN_VALUE;

  Parents(PeerContext context) {
    this.context = context;
  }

  @Nullable Peer first() {
    return asked(Portion.ALL) instanceof Peer peer && peer.tree.isFirstParent() ? peer : null;
  }

  List<Peer> all() {
    return context.peers().stream().filter(peer -> peer.tree.isParent()).toList();
  }

  boolean hasLostOneSince(long millis) {
    return lostMillis > millis;
  }

  /** Whether it has found nobody to ask for one of the shares, or none that is a root. */
  boolean lacks(Portion share, boolean needsRoot) {
    return !(asked(share) instanceof Peer peer && (!needsRoot || peer.tree.role == Role.ROOT));
  }

  /**
   * A hub that dropped a root with none to take its place would send all its children to the mesh.
   * It does better to use the mesh itself, and go on giving.
   */
  boolean canSpare(Peer parent) {
    return context.place.children() == 0
        || (all().size() > 1
            && (!parent.tree.isFirstParent() || !offering(Portion.ALL, Role.ROOT).isEmpty()));
  }

  /** Notes who has begun or ceased to give. */
  void review() {
    for (Peer peer : context.peers()) {
      if (peer.tree.takes == Portion.NOTHING) {
        continue;
      }
      if (peer.tree.role != Role.LEAF && peer.tree.theirs.gives().covers(peer.tree.takes)) {
        askedMillis.remove(peer);
        givers.add(peer);
      } else if (!(askedMillis.get(peer) instanceof Long since)
          || context.now() - since >= context.params.gossipMillis()) {
        drop(peer, ParentLoss.WITHDREW);
      }
    }
  }

  /** A node that would be a hub leaves a hub for a root. Once it is one, it takes only roots. */
  void choose(boolean wouldBeHub) {
    Role preferred = wouldBeHub || context.settings.proofs().isEmpty() ? Role.ROOT : Role.HUB;
    if (preferred == Role.ROOT
        && asked(Portion.ALL) instanceof Peer first
        && first.tree.role != Role.ROOT
        && !offering(Portion.ALL, Role.ROOT).isEmpty()) {
      drop(first, ParentLoss.NEEDLESS);
    }
    if (asked(Portion.ALL) == null) {
      // The second is known to work, and is sending already.
      Peer second = asked(Portion.VOTES);
      if (second != null
          && second.tree.theirs.room() == Portion.ALL
          && (second.tree.role == preferred || offering(Portion.ALL, preferred).isEmpty())) {
        ask(second, Portion.ALL);
      } else {
        askOne(Portion.ALL, preferred, false);
      }
    }
    boolean needsRoot = wouldBeHub && !lacks(Portion.ALL, true);
    if (needsRoot && asked(Portion.VOTES) instanceof Peer second && second.tree.role != Role.ROOT) {
      drop(second, ParentLoss.NEEDLESS);
    }
    if (asked(Portion.VOTES) == null) {
      askOne(Portion.VOTES, preferred, needsRoot);
    }
  }

  void dropAll() {
    context.peers().forEach(peer -> drop(peer, ParentLoss.NEEDLESS));
  }

  void drop(Peer peer, ParentLoss why) {
    if (peer.tree.takes == Portion.NOTHING) {
      return;
    }
    peer.tree.takes = Portion.NOTHING;
    askedMillis.remove(peer);
    if (givers.remove(peer)) {
      context.consensus.reasons().lostParent(why, peer.origin.address());
      lostMillis = why == ParentLoss.NEEDLESS ? lostMillis : context.now();
    }
    int units =
        switch (why) {
          case NEEDLESS -> 0;
          case GONE, WITHDREW -> REFUSED_UNITS;
          case SILENT, LATE, LEFT_OUT -> FAILED_UNITS;
        };
    if (peer.keyIn(context.currentSet()) instanceof Key key) {
      shunnedUntilMillis.put(key, context.now() + context.units(units));
    }
  }

  private void askOne(Portion share, Role preferred, boolean insists) {
    List<Peer> choices = offering(share, preferred);
    if (choices.isEmpty() && !insists) {
      choices = offering(share, preferred == Role.ROOT ? Role.HUB : Role.ROOT);
    }
    if (!choices.isEmpty()) {
      ask(context.pick(choices), share);
    }
  }

  private void ask(Peer peer, Portion share) {
    peer.tree.takes = share;
    askedMillis.put(peer, context.now());
  }

  private List<Peer> offering(Portion share, Role role) {
    return context.peers().stream()
        .filter(peer ->
            peer.tree.role == role
                && !peer.tree.takes.covers(share)
                && peer.tree.theirs.room().covers(share)
                && peer.isNear()
                && !peer.isShortOfTime()
                && isEligible(peer))
        .toList();
  }

  /** The two nodes of a pair have one key, and may well have one fate. */
  private boolean isEligible(Peer peer) {
    return peer.keyIn(context.currentSet()) instanceof Key key
        && shunnedUntilMillis.getOrDefault(key, Long.MIN_VALUE) <= context.now()
        && context.peers().stream()
            .noneMatch(other ->
                other.tree.takes != Portion.NOTHING && !other.equals(peer) && other.hasProved(key));
  }

  private @Nullable Peer asked(Portion share) {
    for (Peer peer : context.peers()) {
      if (peer.tree.takes == share) {
        return peer;
      }
    }
    return null;
  }
}
