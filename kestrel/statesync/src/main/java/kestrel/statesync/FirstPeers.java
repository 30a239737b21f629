package kestrel.statesync;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.PinnedPeer;

/**
 * Where a join or a backfill begins.
 *
 * @param addresses of the boot nodes and the pinned peers
 */
public record FirstPeers(List<Address> addresses, List<PinnedPeer> pinned, boolean discovery) {
  /** N5.1: only a pinned peer is taken at its address. */
  boolean mayBeAt(Address address, Key identity) {
    return pinned.contains(new PinnedPeer(identity, address))
        || pinned.stream().noneMatch(pin -> address.equals(pin.address()));
  }
}
