package kestrel.engine.copies;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.engine.api.ListedKeeper;
import kestrel.engine.peers.Peer;
import kestrel.engine.peers.PeerConnections;
import kestrel.engine.peers.PeerContext;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.CopyName;
import kestrel.protocol.wire.KeepFor;
import kestrel.protocol.wire.PeerId;
import org.jspecify.annotations.Nullable;

/** The peers that may be asked for a copy, and the order of their turns (N15.1). */
final class CopyCandidates {
  /** Each new try of a peer that keeps nothing delays some answers by a timeout. */
  private static final int DISGRACE_UNITS = 64;

  /** A peer that is so far below this node's F is probably catching up, and so keeps nothing. */
  private static final int BEHIND_UNITS = 8;

  private final PeerContext context;
  private final PeerConnections roster;
  private final Map<PeerId, Long> answeredMillis = new HashMap<>();
  private final Map<PeerId, Long> failedMillis = new HashMap<>();
  private final Set<Key> familiar = new HashSet<>();
  private CopyName name = CopyName.NOBODY;
  private List<Address> named = List.of();
  private @Nullable PeerId lastKeeper;

  CopyCandidates(PeerContext context, PeerConnections roster) {
    this.context = context;
    this.roster = roster;
  }

  void begin(CopyName ownName, List<Address> namedKeepers) {
    name = ownName;
    named = namedKeepers;
    named.forEach(address -> roster.want(address, null, true));
  }

  CopyName name() {
    return name;
  }

  /** If the same keepers serve from start to start, an old list still names them (R5.7). */
  void prefer(List<ListedKeeper> keepers) {
    keepers.stream().map(ListedKeeper::identity).filter(Objects::nonNull).forEach(familiar::add);
  }

  boolean includes(Peer peer) {
    return named.isEmpty() ? peer.isVetted() : namedAddressOf(peer) != null;
  }

  boolean hasAny() {
    return context.peers().stream().anyMatch(this::includes);
  }

  /** Those that can be asked now. */
  List<Peer> inTurn() {
    List<Peer> peers = new ArrayList<>(context.peers());
    peers.removeIf(peer -> !includes(peer) || peer.isCongested);
    Collections.shuffle(peers, context.random);
    peers.sort(
        Comparator.comparing(Peer::isQuiet)
            .thenComparing(this::isUnlikely)
            .thenComparing(peer -> !peer.wasDialled())
            .thenComparing(peer -> peer.isMemberOf(context.currentSet()))
            .thenComparing(Peer::isBootNode)
            .thenComparing(peer -> !familiar.contains(peer.identity()))
            .thenComparing(peer -> !peer.id.equals(lastKeeper)));
    return peers;
  }

  void ask(Peer peer, List<Transaction> transactions) {
    context.send(peer, new KeepFor(name, transactions));
  }

  void answered(Peer peer) {
    lastKeeper = peer.id;
    answeredMillis.put(peer.id, context.now());
    failedMillis.remove(peer.id);
  }

  /** A peer that has kept something else meanwhile has only refused, and has not failed. */
  void timedOut(PeerId peer, long askedMillis) {
    if (answeredMillis.getOrDefault(peer, Long.MIN_VALUE) < askedMillis) {
      failedMillis.put(peer, context.now());
    }
  }

  void forget(Peer peer) {
    answeredMillis.remove(peer.id);
    failedMillis.remove(peer.id);
  }

  ListedKeeper listing(Peer keeper) {
    Address reached = keeper.wasDialled() ? keeper.dialled() : namedAddressOf(keeper);
    if (reached != null) {
      return new ListedKeeper(keeper.identity(), reached, true, name);
    }
    Address given = Address.parse(requireNonNull(keeper.hello).address());
    return new ListedKeeper(
        keeper.identity(),
        given != null && given.isDiallable() ? given : null,
        keeper.origin.isPrivate(),
        name);
  }

  private boolean isUnlikely(Peer peer) {
    return peer.status().finalized().number() + context.params.slotsIn(BEHIND_UNITS)
            < context.finalizedNumber()
        || failedMillis.getOrDefault(peer.id, Long.MIN_VALUE)
            > context.now() - context.units(DISGRACE_UNITS);
  }

  private @Nullable Address namedAddressOf(Peer peer) {
    return named.stream()
        .filter(address -> roster.book.leadsTo(address, peer.identity()))
        .findFirst()
        .orElse(null);
  }
}
