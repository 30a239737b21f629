package kestrel.engine.peers;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.Event;
import kestrel.engine.api.PeerSummary;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.wire.Address;
import kestrel.protocol.wire.BoundedMap;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.Hello;
import kestrel.protocol.wire.Origin;
import kestrel.protocol.wire.PeerId;
import kestrel.protocol.wire.Route;
import kestrel.protocol.wire.Status;
import kestrel.protocol.wire.Wants;
import org.jspecify.annotations.Nullable;

/** One connection, and what is known of the node at its other end. */
public final class Peer {
  /** Whether the node has room for the peer (N5). */
  enum Standing {
    GREETING,
    ORDINARY,
    /** In one of the places kept for validators. */
    RESERVED,
    /** In a place of its own (N5.1). */
    PINNED,
    /** In a place that it keeps only while the trees use the connection (N17). */
    FOR_TREES,
    /** About to be closed. */
    LEAVING
  }

  /** A little over a slot, in which every node sends a Status (N3). */
  private static final int QUIET_BEATS = 8;

  private static final BlockId NOWHERE = new BlockId(Hash.ZERO, 0);
  private static final Status NO_STATUS = new Status(NOWHERE, NOWHERE, Position.ZERO);

  public final PeerId id;
  final Key identity;
  public final Origin origin;
  final @Nullable Address dialled;
  boolean isBootNode;
  boolean isPinned;
  final long connectedMillis;

  /** A small number that no other open connection has, to stand for this one in bitmaps. */
  public final int seat;

  public final Set<Hash> knownBlocks = BoundedMap.newSet(64);

  Standing standing = Standing.GREETING;
  public @Nullable Hello hello;
  Set<Feature> features = Set.of();
  List<Key> provedKeys = List.of();

  /** Those of this node's own Hello. */
  List<Hello.Proof> shownProofs = List.of();

  public WorkLedger.Account account;

  /** The member or the pinned identity that pays for it, if its address does not. */
  @Nullable Key payer;

  /** What it wants from this node, and what this node has said that it wants from it (N13). */
  public Wants wants = Wants.NOTHING;

  public Wants wanted = Wants.NOTHING;

  /** The last that it sent (N13.1). */
  public Route route = Route.UNKNOWN;

  public final TreeLink tree = new TreeLink();

  /** When the last message came from it, and went to it. */
  public long heardMillis;

  public long sentMillis;

  /** N8: of the last roll that it sent. */
  public @Nullable Beat lastRoll;

  /** While this is so, it is sent only what cannot wait. */
  public boolean isCongested;

  /** For how many periods of T this node has listened and heard nothing from it. */
  public int silentBeats;

  /** Whether it has sent a challenge that this node has yet to fold (N12). */
  public boolean awaitsFold;

  long pausedUntilMillis = Long.MIN_VALUE;

  public final PeerClock clock = new PeerClock();
  public final RoundTrip roundTrip = new RoundTrip();

  long closeMillis = Long.MAX_VALUE;
  String closeReason = "";
  private @Nullable Status status;

  Peer(Event.Connected connection, int seat, WorkLedger.Account account, long nowMillis) {
    this.id = connection.peer();
    this.identity = connection.identity();
    this.origin = connection.origin();
    this.dialled = connection.dialled();
    this.seat = seat;
    this.connectedMillis = nowMillis;

    this.account = account;
  }

  /** What belongs to a feature may be sent only to a peer whose greeting lists it (N3.1). */
  public boolean understands(Feature feature) {
    return features.contains(feature);
  }

  /** N13.1: whether it takes transactions, and so has some to pass on. */
  public boolean relays() {
    return status().followsVotes();
  }

  /** N13: it wants only reports, and so probably passes votes on late. */
  public boolean isShortOfTime() {
    return wants.leastPriority() instanceof Long least && Wants.isReport(least);
  }

  /** N16. */
  public boolean isNear() {
    return roundTrip.isWithin(Pings.NEAR_MILLIS);
  }

  /** N17: the connection would be closed if the trees had no use for it. */
  public boolean isOnlyForTrees() {
    return standing == Standing.FOR_TREES;
  }

  public boolean hasStatus() {
    return status != null;
  }

  public Status status() {
    return status == null ? NO_STATUS : status;
  }

  public void setStatus(Status latest) {
    status = latest;
    knownBlocks.add(latest.head().hash());
  }

  boolean isAdmitted() {
    return standing != Standing.GREETING && standing != Standing.LEAVING;
  }

  public boolean isLeaving() {
    return standing == Standing.LEAVING;
  }

  public boolean isActive() {
    return isAdmitted() && hasStatus();
  }

  /** Whether it has probably gone, or been cut off, though it is too soon to close. */
  public boolean isQuiet() {
    return silentBeats >= QUIET_BEATS;
  }

  public Key identity() {
    return identity;
  }

  public @Nullable Address dialled() {
    return dialled;
  }

  public boolean isBootNode() {
    return isBootNode;
  }

  public boolean wasDialled() {
    return dialled != null;
  }

  /** N14: whether it is a peer that nobody can become just by connecting. */
  public boolean isVetted() {
    return dialled != null || isBootNode || payer != null;
  }

  /** Lower is asked sooner: vetted peers before strangers, and each kind by its recent misses. */
  public int rank() {
    int misses = isQuiet() ? WorkLedger.MAX_MISSES : account.misses();
    return misses + (isVetted() ? 0 : WorkLedger.MAX_MISSES + 1);
  }

  public boolean hasProvedKey() {
    return payer != null;
  }

  public boolean hasProved(Key key) {
    return provedKeys.contains(key);
  }

  public boolean isMemberOf(ValidatorSet set) {
    return keyIn(set) != null;
  }

  /** The members whose keys it has proved, by their indices in this set. */
  public BitSet membersIn(ValidatorSet set) {
    BitSet members = new BitSet();
    provedKeys.stream().mapToInt(set::indexOf).filter(index -> index >= 0).forEach(members::set);
    return members;
  }

  /** The first key that it has proved of this set. */
  public @Nullable Key keyIn(ValidatorSet set) {
    for (Key key : provedKeys) {
      if (set.contains(key)) {
        return key;
      }
    }
    return null;
  }

  public PeerSummary summary(ValidatorSet set) {
    Hello greeting = requireNonNull(hello);
    String address = dialled == null ? origin.address() : dialled.toString();
    return new PeerSummary(
        id,
        identity,
        greeting.client(),
        address,
        dialled != null,
        isMemberOf(set),
        provedKeys,
        isPinned,
        status(),
        clock.offsetMillis());
  }
}
