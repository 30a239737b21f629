package kestrel.consensus;

import java.util.ArrayList;
import java.util.List;
import kestrel.codec.Ballot;
import kestrel.codec.Position;
import kestrel.codec.UnsealedHeader;
import kestrel.codec.VoteKind;
import kestrel.crypto.Key;

/**
 * One key's signing log (S1). The signer keeps the durable one. Consensus keeps a copy that runs
 * ahead by the orders in flight, and both change theirs by {@link #after}.
 *
 * @param votes those above the floor, in the order recorded
 */
public record KeyLog(Key key, boolean trusted, long lastSlot, Position floor, List<Ballot> votes) {
  public KeyLog {
    votes = votes.stream().filter(vote -> vote.position().isAfter(floor)).toList();
  }

  public static KeyLog empty(Key key, boolean trusted) {
    return new KeyLog(key, trusted, 0, Position.ZERO, List.of());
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
      case Order.Seal(_, UnsealedHeader header) ->
          new KeyLog(key, trusted, header.slot(), floor, votes);
      case Order.Trust(_, Position least) -> withFloor(least).withTrust(true);
      case Order.Distrust(_, Ballot seen) -> recording(seen).withTrust(false);
      case Order.Repeat _, Order.Beat _ -> this;
    };
  }

  public KeyLog withTrust(boolean nowTrusted) {
    return new KeyLog(key, nowTrusted, lastSlot, floor, votes);
  }

  /** A floor never goes down. */
  public KeyLog withFloor(Position least) {
    return least.isAfter(floor) ? new KeyLog(key, trusted, lastSlot, least, votes) : this;
  }

  private KeyLog recording(Ballot vote) {
    Position position = vote.position();
    if (has(position, vote.kind())) {
      return this;
    }
    List<Ballot> more = new ArrayList<>(votes);
    more.add(vote);
    return new KeyLog(key, trusted, lastSlot, floor, more)
        .withFloor(new Position(position.setId(), Math.max(position.round() - 2, 0)));
  }
}
