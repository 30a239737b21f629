package kestrel.engine.trees;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerConnections;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Tree;
import kestrel.protocol.wire.Tree.Portion;
import kestrel.protocol.wire.Tree.Role;

/**
 * The roots that the node knows of, and whether it should be one (N17). Each node lists only those
 * that are its own peers, so a root that has gone is forgotten at once.
 */
final class Roots {
  private static final int NEAR_ROOTS = 7;

  /** Each hub needs so many, so with fewer a hub becomes a root too. */
  private static final int LEAST_NEAR_ROOTS = 2;

  private static final int REDIAL_UNITS = 8;

  private final PeerContext context;
  private final PeerConnections roster;
  private final Map<String, Long> dialledMillis = new BoundedMap<>(256);

  Roots(PeerContext context, PeerConnections roster) {
    this.context = context;
    this.roster = roster;
  }

  /** What this peer is told. */
  List<Tree.Root> listFor(Peer reader, List<Peer> roots) {
    return roots.stream()
        .filter(root -> roster.mayName(addressOf(root), reader))
        .limit(Tree.MAX_ROOTS)
        .map(root -> new Tree.Root(addressOf(root), root.isNear(), root.tree.theirs.room()))
        .toList();
  }

  List<Peer> connected() {
    return context.peers().stream().filter(peer -> peer.tree.role == Role.ROOT).toList();
  }

  /**
   * Asked once in each U. So that few stand together, the answer is mostly no, and the more so for
   * a node whose thread is kept waiting.
   */
  boolean areTooFew(boolean isHub) {
    long odds =
        Math.max(4, context.currentSet().size() / 16) * (2000 + context.load.waitMicros()) / 2000;
    return known(false).size() < Tree.MAX_ROOTS
        && known(true).size() < (isHub || hasAnyRoom() ? LEAST_NEAR_ROOTS : NEAR_ROOTS)
        && context.random.nextLong(odds) == 0;
  }

  private boolean hasAnyRoom() {
    return !listed(true, root -> root.room() == Portion.ALL).isEmpty();
  }

  boolean areEnoughWithoutThisOne() {
    List<Peer> lower =
        connected().stream()
            .filter(root -> root.identity().compareTo(context.settings.identity()) < 0)
            .toList();
    return lower.size() >= Tree.MAX_ROOTS
        || lower.stream().filter(Peer::isNear).count() >= NEAR_ROOTS;
  }

  void dialAll() {
    dial(Tree.MAX_ROOTS, false, _ -> true);
  }

  void dialNear(Portion room) {
    dial(1, true, root -> root.room().covers(room));
  }

  private void dial(int most, boolean near, Predicate<Tree.Root> suits) {
    Map<String, Peer> namers = listed(near, suits);
    context.peers().forEach(peer -> namers.remove(addressOf(peer)));
    long lateMillis = context.now() - context.units(REDIAL_UNITS);
    List<String> addresses = new ArrayList<>(namers.keySet());
    addresses.removeIf(each -> dialledMillis.getOrDefault(each, Long.MIN_VALUE) > lateMillis);
    Collections.shuffle(addresses, context.random);
    for (String address : addresses.subList(0, Math.min(most, addresses.size()))) {
      dialledMillis.put(address, context.now());
      roster.dialRoot(address, requireNonNull(namers.get(address)));
    }
  }

  private Set<String> known(boolean near) {
    Set<String> addresses = new LinkedHashSet<>(listed(near, _ -> true).keySet());
    connected().stream()
        .filter(root -> !near || root.isNear())
        .forEach(root -> addresses.add(addressOf(root)));
    return addresses;
  }

  /** Each address with a peer that has listed it. Only members are listened to (N14). */
  private Map<String, Peer> listed(boolean near, Predicate<Tree.Root> suits) {
    Map<String, Peer> namers = new LinkedHashMap<>();
    for (Peer peer : context.peers()) {
      if (peer.isMemberOf(context.currentSet()) && (!near || peer.isNear())) {
        peer.tree.theirs.roots().stream()
            .filter(root -> (!near || root.isNear()) && suits.test(root))
            .forEach(root -> namers.putIfAbsent(root.address(), peer));
      }
    }
    return namers;
  }

  private static String addressOf(Peer peer) {
    return requireNonNull(peer.hello).address();
  }
}
