package kestrel.signer.pair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.SignerMessage.AskVotes;
import kestrel.protocol.pair.SignerMessage.Progress;
import kestrel.protocol.pair.Wish;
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

  /** For so long the nodes may take to show how a set ended. */
  private static final int DOUBT_SLOTS = 2;

  /** A key was left behind, unless that set ended by that round. */
  private record Doubt(long setId, long lastRound, long endsMillis) {
    boolean isClearedBy(Seat seat) {
      return seat.endOfSet instanceof Position end
          && end.setId() == setId
          && end.round() <= lastRound;
    }

    boolean awaits(Seat seat) {
      return seat.endOfSet == null || seat.endOfSet.setId() != setId;
    }
  }

  private final ChainParams params;
  private final boolean failsOver;
  private final LongSupplier wallSlot;
  private final Map<Key, Doubt> doubts = new LinkedHashMap<>();

  /** Where the pair was when its F was last recent. Null until a node has told. */
  private @Nullable Position followed;

  private long lastFinalizedSlot;

  /** The pair's highest position in this process. */
  private Position highest = Position.ZERO;

  /** F's slot when that was reached, unless it was the first. F can move without the rounds. */
  private @Nullable Long movedSlot;

  /** The highest slot floor that this process has ordered. */
  private long barredSlot;

  private long askMillis;

  /** The highest position that a present node has reached with no leap. */
  private Position walked = Position.ZERO;

  Failback(ChainParams params, boolean failsOver, LongSupplier wallSlot) {
    this.params = params;
    this.failsOver = failsOver;
    this.wallSlot = wallSlot;
  }

  /**
   * It goes by the lower of two claims, so that neither node can bar a key beside its partner. But
   * failing over it goes by the higher, since either node's word is then signed.
   */
  List<SigningRequest> takeDue(List<Seat> present, List<SigningLog> logs, long nowMillis) {
    Position position = null;
    long finalizedSlot = 0;
    for (Seat seat : present) {
      if (!(seat.progress instanceof Progress told)) {
        continue;
      }
      walked = later(walked, highest);
      if (!isPast(told.position(), walked, OPEN_ROUNDS)) {
        walked = later(walked, told.position());
      }
      if (position == null) {
        position = told.position();
        finalizedSlot = told.finalizedSlot();
      } else if (failsOver) {
        position = later(position, told.position());
        finalizedSlot = Math.max(finalizedSlot, told.finalizedSlot());
      } else {
        position = earlier(position, told.position());
        finalizedSlot = Math.min(finalizedSlot, told.finalizedSlot());
      }
    }
    if (position == null) {
      List<SigningLog> doubted = logs.stream().filter(log -> isInDoubt(log.key())).toList();
      doubts.clear();
      return bar(doubted, lastFinalizedSlot);
    }
    List<SigningLog> behind = new ArrayList<>();
    for (SigningLog log : logs) {
      boolean isFoundBehind = judge(log, position, finalizedSlot, nowMillis);
      if (settleDoubt(log.key(), present, nowMillis) || isFoundBehind) {
        behind.add(log);
      }
    }
    List<SigningRequest> orders = bar(behind, finalizedSlot);
    if (position.isAfter(highest)) {
      highest = position;
      movedSlot = followed == null ? null : finalizedSlot;
    }
    if (followed == null || !isOld(finalizedSlot)) {
      followed = position;
    }
    lastFinalizedSlot = finalizedSlot;
    return orders;
  }

  /**
   * Not even a vote of a key in doubt may be signed, since a restart would then forget the doubt.
   */
  boolean holdsBack(Wish wish) {
    return switch (wish) {
      case Wish.ToVote vote -> vote.keys().stream().anyMatch(this::isInDoubt);
      case Wish.ToSeal seal -> isInDoubt(seal.key());
    };
  }

  /** Whether a node has leapt to where its partner has yet to follow, so that it may not draft. */
  boolean isUnjudged(Position told, SigningLog log) {
    Position then = later(highest, lastVoted(log));
    return followed != null
        && (isPast(told, then, OPEN_ROUNDS)
            || (told.setId() > then.setId() && isOld(lastFinalizedSlot)));
  }

  private boolean isInDoubt(Key key) {
    return doubts.containsKey(key);
  }

  /** Asks for the votes that ended a set, of the nodes that have yet to show them. */
  List<Delivery> takeAsks(List<Seat> present, long nowMillis) {
    if (doubts.isEmpty() || nowMillis < askMillis) {
      return List.of();
    }
    askMillis = nowMillis + params.gossipMillis() / 2;
    Doubt oldest = doubts.values().iterator().next();
    return present.stream()
        .filter(oldest::awaits)
        .map(seat -> new Delivery(seat.index, new AskVotes(oldest.setId())))
        .toList();
  }

  /** Says whether the key is left behind for sure. If a set's end decides that, it is in doubt. */
  private boolean judge(SigningLog log, Position now, long finalizedSlot, long nowMillis) {
    if (!(followed instanceof Position before)) {
      return !log.votes().isEmpty()
          && judgeSince(lastVoted(log), LEASE_SLOTS, log.key(), now, nowMillis);
    }
    boolean hasCaughtUp = finalizedSlot > lastFinalizedSlot && isOld(lastFinalizedSlot);
    boolean hasMoved = now.isAfter(highest) && !isOld(finalizedSlot);
    if (!hasCaughtUp && !hasMoved) {
      return false;
    }
    Position then = later(before, lastVoted(log));
    if (hasCaughtUp || (movedSlot != null && isOld(movedSlot))) {
      return judgeSince(then, OPEN_ROUNDS, log.key(), now, nowMillis);
    }
    return movedSlot == null
        ? judgeSince(then, LEASE_SLOTS, log.key(), now, nowMillis)
        : isPast(now, later(then, walked), LEASE_SLOTS);
  }

  private boolean judgeSince(Position then, int rounds, Key key, Position now, long nowMillis) {
    if (isPast(now, then, rounds)) {
      return true;
    }
    if (now.setId() <= then.setId()) {
      return false;
    }
    long endsMillis = nowMillis + DOUBT_SLOTS * params.slotMillis();
    Doubt doubt = new Doubt(then.setId(), then.round() + rounds - now.round(), endsMillis);
    Doubt open = doubts.putIfAbsent(key, doubt);
    return open != null && open.setId() != doubt.setId();
  }

  /** Says whether a doubt has just ended against the key. One node's word is enough for it. */
  private boolean settleDoubt(Key key, List<Seat> present, long nowMillis) {
    if (!(doubts.get(key) instanceof Doubt doubt)) {
      return false;
    }
    boolean isCleared = present.stream().anyMatch(doubt::isClearedBy);
    if (!isCleared && nowMillis < doubt.endsMillis() && present.stream().anyMatch(doubt::awaits)) {
      return false;
    }
    doubts.remove(key);
    return !isCleared;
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

  /** By more than so many rounds, even if the earlier set had no more. */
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

  private static Position later(Position one, Position other) {
    return one.isAfter(other) ? one : other;
  }
}
