package kestrel.engine.api;

import java.util.List;
import kestrel.crypto.Key;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/**
 * A connected peer as an operator sees it. {@code member} if it proved a key of the current set.
 *
 * @param wallOffsetMillis how far its wall clock is ahead of this node's timer, if it has said
 */
public record PeerSummary(
    PeerId id,
    Key identity,
    String client,
    String address,
    boolean dialled,
    boolean member,
    List<Key> provedKeys,
    boolean pinned,
    Status status,
    @Nullable Long wallOffsetMillis) {
  /** Those whose word may raise a warning: the vetted ones (N14), or all if there are none. */
  public static List<PeerSummary> mostCredible(List<PeerSummary> peers) {
    List<PeerSummary> vetted =
        peers.stream().filter(peer -> peer.dialled || peer.member || peer.pinned).toList();
    return vetted.isEmpty() ? peers : vetted;
  }
}
