package kestrel.engine.peers;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.crypto.Key;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.PinnedPeer;
import org.jspecify.annotations.Nullable;

/**
 * What the operator has said of particular identities: who is pinned (N5.1), and who is dropped.
 */
final class Pins {
  static final String DROPPED = "the operator has dropped it";

  private final Map<Key, Set<Address>> pinned = new LinkedHashMap<>();
  private final Set<Address> addresses = new HashSet<>();
  private final Set<Key> dropped = new HashSet<>();
  boolean admitsOthers = true;

  void add(PinnedPeer peer) {
    dropped.remove(peer.identity());
    Set<Address> known = pinned.computeIfAbsent(peer.identity(), _ -> new HashSet<>());
    if (peer.address() != null) {
      known.add(peer.address());
      addresses.add(peer.address());
    }
  }

  void drop(Key identity) {
    dropped.add(identity);
  }

  void readmit(@Nullable Key identity) {
    dropped.remove(identity);
  }

  /** It stays so when it is dropped, or dropping a hidden validator would give it away. */
  boolean has(@Nullable Key identity) {
    return pinned.containsKey(identity);
  }

  boolean has(Address address) {
    return addresses.contains(address);
  }

  /** The pinned peers that this node cannot dial. */
  List<Key> callers() {
    return pinned.entrySet().stream()
        .filter(each -> each.getValue().isEmpty() && !dropped.contains(each.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean mayDial(AddressBook.Entry entry) {
    return (admitsOthers || has(entry.address))
        && !(entry.isProved && dropped.contains(entry.identity));
  }

  boolean expectsAnother(Address dialled, Key reached) {
    return has(dialled) && !pinned.getOrDefault(reached, Set.of()).contains(dialled);
  }

  /** Why a new connection must be closed, if it must. */
  @Nullable String refusalOf(Key identity, @Nullable Address dialled) {
    if (dropped.contains(identity)) {
      return DROPPED;
    }
    if (dialled != null && expectsAnother(dialled, identity)) {
      return "its identity is " + identity + ", which is not the pinned one";
    }
    return admitsOthers || has(identity) ? null : "it is not pinned";
  }
}
