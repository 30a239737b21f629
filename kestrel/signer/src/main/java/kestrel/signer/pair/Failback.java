package kestrel.signer.pair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key that the chain went on without from the slots that a standby may still seal (G8.3). A
 * node does so too, but forgets when it or the signer restarts.
 */
final class Failback {
  private static final int STALL_SLOTS = 3;
  private static final int LEASE_SLOTS = 16;
  private static final int FAILBACK_SLOTS = 20;

  /** A key that takes part is never more than this behind its nodes. */
  private static final int OPEN_ROUNDS = 2;

  private final LongSupplier wallSlot;

  /** Where the pair was when its F was last recent. Null until a node has told. */
  private @Nullable Position followed;

  private long lastFinalizedSlot;

  /** The highest slot floor that this process has ordered. */
  private long barredSlot;

  Failback(LongSupplier wallSlot) {
    this.wallSlot = wallSlot;
  }

  /** It goes by the lower of two claims, so that neither node can bar a key beside its partner. */
  List<SigningRequest> takeDue(List<Seat> present, List<SigningLog> logs) {
    Position position = null;
    long finalizedSlot = Long.MAX_VALUE;
    for (Seat seat : present) {
      if (seat.progress instanceof Progress told) {
        position = position == null ? told.position() : earlier(position, told.position());
        finalizedSlot = Math.min(finalizedSlot, told.finalizedSlot());
      }
    }
    if (position == null) {
      return List.of();
    }
    List<SigningRequest> orders = bar(leftBehind(logs, position, finalizedSlot), finalizedSlot);
    if (followed == null || !isOld(finalizedSlot)) {
      followed = position;
    }
    lastFinalizedSlot = finalizedSlot;
    return orders;
  }

  private List<SigningLog> leftBehind(List<SigningLog> logs, Position now, long finalizedSlot) {
    if (!(followed instanceof Position before)) {
      return logs.stream()
          .filter(log -> !log.votes().isEmpty() && isPast(now, lastVoted(log), LEASE_SLOTS))
          .toList();
    }
    boolean hasCaughtUp = finalizedSlot > lastFinalizedSlot && isOld(lastFinalizedSlot);
    if (!hasCaughtUp || !isPast(now, before, OPEN_ROUNDS)) {
      return List.of();
    }
    return logs.stream().filter(log -> isPast(now, lastVoted(log), OPEN_ROUNDS)).toList();
  }

  /**
   * A floor that bars only old slots is not worth a write, of which a long sync would make many.
   */
  private List<SigningRequest> bar(List<SigningLog> logs, long finalizedSlot) {
    long now = wallSlot.getAsLong();
    long slotFloor = Math.min(now - LEASE_SLOTS, finalizedSlot) + LEASE_SLOTS + FAILBACK_SLOTS;
    List<SigningRequest> orders = new ArrayList<>();
    for (SigningLog log : logs) {
      if (log.trusted() && slotFloor >= now && slotFloor > log.slotFloor()) {
        orders.add(new SigningRequest.Trust(log.key(), log.floor(), slotFloor));
        barredSlot = Math.max(barredSlot, slotFloor);
      }
    }
    return orders;
  }

  /** Until the wait is over, a short absence is enough to renew the standby's lease. */
  private boolean isOld(long finalizedSlot) {
    long slots = finalizedSlot < barredSlot ? STALL_SLOTS : LEASE_SLOTS;
    return wallSlot.getAsLong() - finalizedSlot >= slots;
  }

  /** By more than so many rounds. How many the earlier set still had is not known. */
  private static boolean isPast(Position now, Position then, int rounds) {
    long sets = now.setId() - then.setId();
    return sets > 1 || (sets >= 0 && now.round() - (sets == 0 ? then.round() : 0) > rounds);
  }

  private static Position lastVoted(SigningLog log) {
    return log.votes().stream()
        .map(Ballot::position)
        .max(Comparator.naturalOrder())
        .orElse(log.floor());
  }

  private static Position earlier(Position one, Position other) {
    return one.isAfter(other) ? other : one;
  }
}
