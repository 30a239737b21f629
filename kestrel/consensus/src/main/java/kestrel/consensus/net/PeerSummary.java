package kestrel.consensus.net;

import kestrel.codec.wire.Status;
import kestrel.consensus.PeerId;
import kestrel.crypto.Key;

/**
 * A connected peer as an operator sees it. {@code member} if it proved a key of the current set.
 */
public record PeerSummary(
    PeerId id,
    Key identity,
    String client,
    String address,
    boolean dialled,
    boolean member,
    Status status) {}
