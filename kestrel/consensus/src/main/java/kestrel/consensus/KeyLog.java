package kestrel.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import kestrel.codec.Ballot;
import kestrel.codec.Position;
import kestrel.codec.UnsealedHeader;
import kestrel.codec.VoteKind;
import kestrel.crypto.Key;

/**
 * One key's signing log (S1). The signer keeps the durable one. Consensus keeps a copy that runs
 * ahead by the orders in flight, and both change theirs by {@link #after}.
 *
 * @param slots the sealed slots above the slot floor, ascending
 * @param votes those above the floor, in the order recorded
 */
public record KeyLog(
    Key key,
    boolean trusted,
    long slotFloor,
    List<Long> slots,
    Position floor,
    List<Ballot> votes) {
  public KeyLog {
    slots = slots.stream().filter(slot -> slot > slotFloor).sorted().distinct().toList();
    votes = votes.stream().filter(vote -> vote.position().isAfter(floor)).toList();
  }

  public static KeyLog empty(Key key, boolean trusted) {
    return new KeyLog(key, trusted, 0, List.of(), Position.ZERO, List.of());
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

  /** S4. */
  public boolean maySeal(long slot) {
    return slot > slotFloor && !slots.contains(slot);
  }

  public boolean has(Position position, VoteKind kind) {
    for (Ballot vote : votes) {
      if (vote.kind() == kind && vote.position().equals(position)) {
        return true;
      }
    }
    return false;
  }

  /** S6: the key signed this, and the log should know it but does not. */
  public boolean misses(Ballot vote) {
    return vote.position().isAfter(floor) && !votes.contains(vote);
  }

  /** The log once the order has been carried out. Whether it may be is not asked here. */
  public KeyLog after(Order order) {
    return switch (order) {
      case Order.Cast(_, Ballot ballot) -> recording(ballot);
      case Order.Seal(_, UnsealedHeader header, long finalizedSlot) ->
          withSlots(finalizedSlot, List.of(header.slot()));
      case Order.Trust(_, Position least, long leastSlot) ->
          withFloor(least).withSlots(leastSlot, List.of()).withTrust(true);
      case Order.Distrust(_, Ballot seen) ->
          (seen == null ? this : recording(seen)).withTrust(false);
      case Order.Repeat _, Order.SignBeat _ -> this;
    };
  }

  public KeyLog withTrust(boolean nowTrusted) {
    return new KeyLog(key, nowTrusted, slotFloor, slots, floor, votes);
  }

  /** A floor never goes down. */
  public KeyLog withFloor(Position least) {
    return least.isAfter(floor) ? new KeyLog(key, trusted, slotFloor, slots, least, votes) : this;
  }

  /** Raises the slot floor to at least this, and records these slots as sealed. */
  public KeyLog withSlots(long leastFloor, List<Long> sealed) {
    List<Long> all = Stream.concat(slots.stream(), sealed.stream()).toList();
    return new KeyLog(key, trusted, Math.max(slotFloor, leastFloor), all, floor, votes);
  }

  private KeyLog recording(Ballot vote) {
    Position position = vote.position();
    if (has(position, vote.kind())) {
      return this;
    }
    List<Ballot> more = new ArrayList<>(votes);
    more.add(vote);
    return new KeyLog(key, trusted, slotFloor, slots, floor, more)
        .withFloor(new Position(position.setId(), Math.max(position.round() - 2, 0)));
  }
}
