package kestrel.protocol.signing;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import kestrel.crypto.Key;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;

/**
 * One key's signing log (S1). The signer keeps the durable one. Consensus keeps a copy that runs
 * ahead by the orders in flight, and both change theirs by {@link #after}.
 *
 * @param slots the sealed slots above the slot floor, ascending
 * @param votes those above the floor, in the order recorded
 */
public record SigningLog(
    Key key,
    boolean trusted,
    long slotFloor,
    List<Long> slots,
    Position floor,
    List<Ballot> votes,
    Term term) {
  /** S14: how far past the confirmed time a key whose log was lost may have sealed, with slack. */
  public static final int LOST_LOG_UNITS = 16;

  public SigningLog {
    slots = slotsAbove(slotFloor, slots);
    votes = votesAbove(floor, votes);
  }

  // A start makes tens of thousands of logs before anything is compiled, when streams are slow.

  private static List<Long> slotsAbove(long slotFloor, List<Long> slots) {
    return slots.isEmpty()
        ? List.of()
        : List.copyOf(new TreeSet<>(slots).tailSet(slotFloor, false));
  }

  private static List<Ballot> votesAbove(Position floor, List<Ballot> votes) {
    List<Ballot> above = new ArrayList<>(votes);
    above.removeIf(vote -> !vote.position().isAfter(floor));
    return List.copyOf(above);
  }

  public static SigningLog empty(Key key, boolean trusted) {
    return new SigningLog(key, trusted, 0, List.of(), Position.ZERO, List.of(), Term.NONE);
  }

  /** S3: it leaves this round and the last open. Before round 1, that was the last set's. */
  public static Position floorUnder(Position position) {
    return position.round() > 1
        ? new Position(position.setId(), position.round() - 2)
        : new Position(Math.max(position.setId() - 1, 0), 0);
  }

  /** S3. */
  public boolean maySign(Position position, VoteKind kind) {
    for (Ballot vote : votes) {
      if (vote.position().isAfter(position)) {
        return false;
      }
    }
    return position.isAfter(floor) && !has(position, kind);
  }

  /** S1: a node at this position has yet to come back to where the key has been. */
  public boolean isAheadOf(Position position) {
    return reached().isAfter(position);
  }

  /** The highest position of its floor and votes. */
  public Position reached() {
    Position highest = floor;
    for (Ballot vote : votes) {
      highest = vote.position().isAfter(highest) ? vote.position() : highest;
    }
    return highest;
  }

  /** S4. */
  public boolean maySeal(long slot) {
    return slot > slotFloor && !slots.contains(slot);
  }

  /** Whether that place is taken, by a vote or by its pass. */
  public boolean has(Position position, VoteKind kind) {
    for (Ballot vote : votes) {
      if (vote.kind().stage() == kind.stage() && vote.position().equals(position)) {
        return true;
      }
    }
    return false;
  }

  /** What it has precommitted at this position, or null. A pass does not count. */
  public @Nullable BlockId precommittedAt(Position position) {
    for (Ballot vote : votes) {
      if (vote.kind() == VoteKind.PRECOMMIT && vote.position().equals(position)) {
        return vote.target();
      }
    }
    return null;
  }

  /** S6: the key signed this, and the log should know it but does not. */
  public boolean misses(Ballot vote) {
    return vote.position().isAfter(floor) && !votes.contains(vote);
  }

  /** The log once the order has been carried out. Whether it may be is not asked here. */
  public SigningLog after(SigningRequest order) {
    return switch (order) {
      case SigningRequest.Cast(_, Ballot ballot) -> recording(ballot);
      case SigningRequest.Seal(_, UnsealedHeader header, long finalizedSlot) ->
          withSlots(finalizedSlot, List.of(header.slot()));
      case SigningRequest.Trust(_, Position least, long leastSlot) ->
          withFloor(least).withSlots(leastSlot, List.of()).withTrust(true);
      case SigningRequest.LogClaim(_, Claim claim) -> withTerm(term.logging(claim));
      case SigningRequest.BeginTerm(_, Claim claim) -> withTerm(term.raisedTo(claim));
      case SigningRequest.LowerTerm(_, Claim claim) -> withTerm(new Term(claim, term.later()));
      case SigningRequest.Distrust(_, Ballot seen) ->
          (seen == null ? this : recording(seen)).withTrust(false);
      case SigningRequest.Repeat _, SigningRequest.SignBeat _, SigningRequest.SignWord _ -> this;
    };
  }

  public SigningLog withTrust(boolean nowTrusted) {
    return new SigningLog(key, nowTrusted, slotFloor, slots, floor, votes, term);
  }

  public SigningLog withTerm(Term newTerm) {
    return new SigningLog(key, trusted, slotFloor, slots, floor, votes, newTerm);
  }

  /** A floor never goes down. */
  public SigningLog withFloor(Position least) {
    return least.isAfter(floor)
        ? new SigningLog(key, trusted, slotFloor, slots, least, votes, term)
        : this;
  }

  /** Raises the slot floor to at least this, and records these slots as sealed. */
  public SigningLog withSlots(long leastFloor, List<Long> sealed) {
    List<Long> all = new ArrayList<>(slots);
    all.addAll(sealed);
    return new SigningLog(key, trusted, Math.max(slotFloor, leastFloor), all, floor, votes, term);
  }

  /**
   * S10: with the other's floors, votes, slots and claims too. Its own votes and its own trust
   * stay.
   */
  public SigningLog joining(SigningLog other) {
    List<Ballot> all = new ArrayList<>(votes);
    for (Ballot vote : other.votes) {
      if (!has(vote.position(), vote.kind())) {
        all.add(vote);
      }
    }
    return new SigningLog(key, trusted, slotFloor, slots, floor, all, term.joining(other.term))
        .withFloor(other.floor)
        .withSlots(other.slotFloor, other.slots);
  }

  /** A vote of the other's whose place this log has given to another, or null. */
  public @Nullable Ballot conflictWith(SigningLog other) {
    return other.votes.stream()
        .filter(vote -> has(vote.position(), vote.kind()) && !votes.contains(vote))
        .findFirst()
        .orElse(null);
  }

  private SigningLog recording(Ballot vote) {
    Position position = vote.position();
    if (has(position, vote.kind())) {
      return this;
    }
    List<Ballot> more = new ArrayList<>(votes);
    more.add(vote);
    return new SigningLog(key, trusted, slotFloor, slots, floor, more, term)
        .withFloor(floorUnder(position));
  }
}
