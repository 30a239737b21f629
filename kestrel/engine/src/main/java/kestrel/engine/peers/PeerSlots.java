package kestrel.engine.peers;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.wire.Feature;
import kestrel.protocol.wire.Tree;
import org.jspecify.annotations.Nullable;

/** Whom the node has places for (N5). */
final class PeerSlots {
  private static final int TURN_UNITS = 5;

  /** For callers: other roots, children, and some that come to ask. */
  private static final int MEMBERS_TREE_PLACES = 64;

  private static final int OTHERS_TREE_PLACES = 8;

  private final PeerContext context;
  private final AddressBook book;
  private long madeRoomForCallerInUnit = -1;
  private long madeRoomForDialInUnit = -1;

  PeerSlots(PeerContext context, AddressBook book) {
    this.context = context;
    this.book = book;
  }

  int diallingTarget() {
    return Math.max(1, context.settings.maxPeers() / 2);
  }

  Stream<ValidatorSet> knownSets() {
    return Stream.concat(
        Stream.of(context.currentSet()), context.consensus.announcedSets().stream());
  }

  /** The current and announced sets in which this node has a key. */
  List<ValidatorSet> ownSets() {
    return knownSets()
        .filter(
            set -> context.settings.proofs().stream().anyMatch(proof -> set.contains(proof.key())))
        .distinct()
        .toList();
  }

  /**
   * Whether F is old (N5), or this member's round is. Peers that withhold votes and pass on
   * justifications would otherwise keep it out of every round, with no sign of trouble.
   */
  boolean isStalled() {
    long slot = context.slot();
    boolean hasRoundStalled = context.hasRoundStalled();
    long finalizedSlot = context.consensus.checkpoint().header().slot();
    boolean isMember = ownSets().contains(context.currentSet());
    return slot - context.retrySlots() >= finalizedSlot || (isMember && hasRoundStalled);
  }

  /** Whether the node dials someone new in each U, room or not (N5). */
  boolean needsOtherPeers() {
    return isStalled() || context.isIgnored();
  }

  /** The place that there is for a newcomer, which is {@code LEAVING} if there is none. */
  Peer.Standing placeFor(Peer newcomer) {
    if (newcomer.isPinned) {
      return Peer.Standing.PINNED;
    }
    if (book.isForTrees(newcomer.dialled)) {
      return Peer.Standing.FOR_TREES;
    }
    if (mayHaveReservedPlace(newcomer) && hasReservedPlace(newcomer)) {
      return Peer.Standing.RESERVED;
    }
    if (isUnwelcome(newcomer)) {
      return Peer.Standing.LEAVING;
    }
    boolean dialled = newcomer.dialled != null;
    int places = dialled ? diallingTarget() : context.settings.maxPeers() - diallingTarget();
    boolean fits =
        ordinary(dialled).size() < places
            || (dialled && !context.settings.discovery())
            || book.isWanted(newcomer.dialled);
    return fits ? Peer.Standing.ORDINARY : Peer.Standing.LEAVING;
  }

  /** N17: whether this is a root or a hub, with room to hear what a caller wants of it. */
  boolean hasTreePlace(Peer newcomer) {
    boolean isMember = newcomer.isMemberOf(context.currentSet());
    long taken =
        context.connections.values().stream()
            .filter(peer -> peer.standing == Peer.Standing.FOR_TREES && !peer.wasDialled())
            .filter(peer -> peer.isMemberOf(context.currentSet()) == isMember)
            .count();
    return context.place.role() != Tree.Role.LEAF
        && !newcomer.wasDialled()
        && newcomer.understands(Feature.TREES)
        && !isUnwelcome(newcomer)
        && taken < (isMember ? MEMBERS_TREE_PLACES : OTHERS_TREE_PLACES);
  }

  /**
   * A peer whose place the newcomer can have: the newest of a subnet or address that has more than
   * its share; a random one, if this node needs others; or else the newest caller, once that has
   * had its turn, unless that would favour a subnet. So a network that is full shuts nobody out,
   * and yet callers cannot push out those that came before them.
   */
  @Nullable Peer victimFor(Peer newcomer) {
    if (isUnwelcome(newcomer)) {
      return null;
    }
    List<Peer> rivals = ordinary(newcomer.dialled != null);
    List<Peer> crowd = Crowds.largerThan(newcomer.origin, rivals);
    if (!crowd.isEmpty()) {
      return crowd.getLast();
    }
    if (rivals.isEmpty()) {
      return null;
    }
    if (makesRoomFor(newcomer)) {
      return context.pick(rivals);
    }
    Peer newest = rivals.getLast();
    boolean hasHadTurn = context.now() - newest.connectedMillis >= context.units(TURN_UNITS);
    boolean keepsSharesEven = Crowds.canReplace(newcomer.origin, newest.origin, rivals);
    return newcomer.dialled == null && hasHadTurn && keepsSharesEven ? newest : null;
  }

  /** Once in each U each way, so that callers cannot use up the room for the node's own dial. */
  private boolean makesRoomFor(Peer newcomer) {
    long unit = context.unit();
    if (newcomer.dialled == null && isStalled() && unit != madeRoomForCallerInUnit) {
      madeRoomForCallerInUnit = unit;
      return true;
    }
    if (newcomer.dialled != null && needsOtherPeers() && unit != madeRoomForDialInUnit) {
      madeRoomForDialInUnit = unit;
      return true;
    }
    return false;
  }

  /** The peers in reserved places that no longer have a right to one. */
  List<Peer> formerFellows() {
    return reserved().stream().filter(peer -> !mayHaveReservedPlace(peer)).toList();
  }

  /** A node that a member calls may be its only way in, whether or not they share a set (N5). */
  private boolean mayHaveReservedPlace(Peer peer) {
    return (peer.wasDialled() ? ownSets().stream() : knownSets()).anyMatch(peer::isMemberOf);
  }

  /** Whether one address holds most of the places that this node fills by dialling. */
  boolean isDiallingCrowded() {
    int most = Crowds.largest(ordinary(true)).size();
    return most > 1 && 2 * most > diallingTarget();
  }

  private static boolean isUnwelcome(Peer newcomer) {
    return newcomer.dialled == null && newcomer.account.isPayerOverdrawn();
  }

  /**
   * One key has one place, under however many identities. Members of the current set cannot fill
   * the places that an announced one still needs.
   */
  private boolean hasReservedPlace(Peer newcomer) {
    List<Peer> reserved = reserved();
    int wanted = context.settings.validatorPeers();
    Set<Key> keys = new HashSet<>(newcomer.provedKeys);
    if (reserved.size() >= 3 * wanted
        || reserved.stream().anyMatch(peer -> !Collections.disjoint(keys, peer.provedKeys))) {
      return false;
    }
    Predicate<ValidatorSet> isShort =
        set -> reserved.stream().filter(peer -> peer.isMemberOf(set)).count() < wanted;
    List<ValidatorSet> shortSets = ownSets().stream().filter(isShort).toList();
    return reserved.size() < 2 * wanted
        || shortSets.isEmpty()
        || shortSets.stream().anyMatch(newcomer::isMemberOf);
  }

  private List<Peer> reserved() {
    return context.connections.values().stream()
        .filter(peer -> peer.standing == Peer.Standing.RESERVED)
        .toList();
  }

  private List<Peer> ordinary(boolean dialled) {
    return context.connections.values().stream()
        .filter(peer -> peer.standing == Peer.Standing.ORDINARY)
        .filter(peer -> (peer.dialled != null) == dialled && !book.isWanted(peer.dialled))
        .toList();
  }
}
