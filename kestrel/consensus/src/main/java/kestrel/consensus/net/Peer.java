package kestrel.consensus.net;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import kestrel.codec.BlockId;
import kestrel.codec.Position;
import kestrel.codec.ValidatorSet;
import kestrel.codec.wire.Address;
import kestrel.codec.wire.Hello;
import kestrel.codec.wire.Status;
import kestrel.consensus.Event;
import kestrel.consensus.Origin;
import kestrel.consensus.PeerId;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** One connection, and what is known of the node at its other end. */
final class Peer {
  /** Whether the node has room for the peer (N5). */
  enum Standing {
    GREETING,
    ORDINARY,
    /** In one of the places kept for validators. */
    RESERVED,
    /** About to be closed. */
    LEAVING
  }

  private static final BlockId NOWHERE = new BlockId(Hash.ZERO, 0);
  private static final Status NO_STATUS = new Status(NOWHERE, NOWHERE, Position.ZERO);

  final PeerId id;
  final Key identity;
  final Origin origin;
  final @Nullable Address dialled;
  final long connectedMillis;

  /** A small number that no other open connection has, to stand for this one in bitmaps. */
  final int seat;

  final Set<Hash> knownBlocks = BoundedMap.newSet(64);

  Standing standing = Standing.GREETING;
  @Nullable Hello hello;
  List<Key> provedKeys = List.of();
  Ledger.Account account;

  /** The member that pays for it, if its address does not. */
  @Nullable Key payingMember;

  /** When it was last heard, or when its pause ends: it cannot be called silent while not read. */
  long heardMillis;

  /** How far its wall clock was ahead of this node's timer, by its last Status that said. */
  @Nullable Long wallOffsetMillis;

  long closeMillis = Long.MAX_VALUE;
  String closeReason = "";
  private @Nullable Status status;

  Peer(Event.Connected connection, int seat, Ledger.Account account, long nowMillis) {
    this.id = connection.peer();
    this.identity = connection.identity();
    this.origin = connection.origin();
    this.dialled = connection.dialled();
    this.seat = seat;
    this.connectedMillis = nowMillis;
    this.heardMillis = nowMillis;
    this.account = account;
  }

  boolean hasStatus() {
    return status != null;
  }

  Status status() {
    return status == null ? NO_STATUS : status;
  }

  void setStatus(Status latest) {
    status = latest;
    knownBlocks.add(latest.head().hash());
  }

  boolean isAdmitted() {
    return standing == Standing.ORDINARY || standing == Standing.RESERVED;
  }

  boolean isActive() {
    return isAdmitted() && hasStatus();
  }

  boolean isMemberOf(ValidatorSet set) {
    return keyIn(set) != null;
  }

  /** The first key that it has proved of this set. */
  @Nullable Key keyIn(ValidatorSet set) {
    for (Key key : provedKeys) {
      if (set.contains(key)) {
        return key;
      }
    }
    return null;
  }

  PeerSummary summary(ValidatorSet set) {
    Hello greeting = requireNonNull(hello);
    String address = dialled == null ? greeting.address() : dialled.toString();
    return new PeerSummary(
        id,
        identity,
        greeting.client(),
        address,
        dialled != null,
        isMemberOf(set),
        status(),
        wallOffsetMillis);
  }
}
