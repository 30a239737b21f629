package kestrel.pair.signer;

import java.util.List;
import java.util.Objects;
import kestrel.crypto.Hash;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.pair.Reply;
import org.jspecify.annotations.Nullable;

/** The signer's two seats, and which of them are waited for (G10). */
final class Attendance {
  /** In a dispute a slow node is waited for, but not one whose work has stopped for this long. */
  private static final int HANG_UNITS = 2;

  /** After this long a node's own record lets it back in, whatever its partner claims. */
  private static final int RETURN_UNITS = 4;

  /** By then a connection that has not recovered has been closed (G1). */
  private static final int SILENT_UNITS = 3;

  /** A dial that began while the signer was out of reach may take this long to fail. */
  private static final long REDIAL_MILLIS = 5000;

  private final long gossipMillis;
  private final long silentMillis;
  private final long returnMillis;
  private final long hangMillis;
  private final List<Seat> both;
  private final List<Seat> configured;
  private @Nullable Seat chosen;

  /** Since either node was last heard, counting time in which the signer was held up. */
  private long outOfTouchMillis;

  private boolean hasHeardAnyone;

  Attendance(ChainParams params, int nodes, int keys) {
    this.gossipMillis = params.gossipMillis();
    this.silentMillis = SILENT_UNITS * params.unitMillis();
    this.returnMillis = RETURN_UNITS * params.unitMillis();
    this.hangMillis = HANG_UNITS * params.unitMillis();
    this.both = List.of(new Seat(0, params, keys), new Seat(1, params, keys));
    this.configured = both.subList(0, nodes);
  }

  List<Seat> seats() {
    return configured;
  }

  Seat partnerOf(Seat seat) {
    return both.get(1 - seat.index);
  }

  /** Whether the operator has chosen its partner. */
  boolean isSetAside(Seat seat) {
    return chosen != null && !chosen.equals(seat);
  }

  @Nullable Seat chosen() {
    return chosen;
  }

  void choose(@Nullable Seat seat) {
    boolean isNew = !Objects.equals(seat, chosen);
    chosen = seat;
    if (isNew && seat != null) {
      partnerOf(seat).refused.clear();
      leave(partnerOf(seat));
    }
  }

  /** A signer that had no connection may itself have been cut off, so it expects both nodes. */
  void connected(Seat seat, long nowMillis) {
    boolean wasPresent = seat.isPresent() && (!seat.isConnected || seat.graceMillis > 0);
    seat.disconnect();
    if (!partnerOf(seat).isConnected) {
      configured.forEach(each -> each.heardMillis = nowMillis);
      configured.forEach(this::enter);
    } else if (wasPresent) {
      enter(seat);
    }
    seat.isConnected = true;
    seat.graceMillis = 0;
    outOfTouchMillis = 0;
    seat.isReturning = !seat.isPresent();
    seat.connectedMillis = nowMillis;
    seat.heardMillis = nowMillis;
  }

  void disconnected(Seat seat) {
    boolean isExpectedBack = seat.isPresent() && seat.graceMillis > 0;
    seat.disconnect();
    if (isExpectedBack) {
      enter(seat);
      seat.graceMillis = REDIAL_MILLIS;
    } else {
      leave(seat);
    }
  }

  void heard(Seat seat, long nowMillis) {
    seat.heardMillis = nowMillis;
    hasHeardAnyone = true;
    outOfTouchMillis = 0;
  }

  /**
   * A signer that hears neither node may itself be paused or cut off. Each direction of each link
   * then recovers in its own time, or not at all.
   */
  void noteSilence(long millis) {
    outOfTouchMillis += hasHeardAnyone ? millis : 0;
    if (outOfTouchMillis > gossipMillis) {
      for (Seat seat : configured) {
        long neededMillis = seat.isConnected ? silentMillis + gossipMillis : REDIAL_MILLIS;
        seat.graceMillis = seat.isPresent() ? Math.max(seat.graceMillis, neededMillis) : 0;
        seat.freshWishes.clear();
      }
    }
  }

  /** Its answers are stuck behind its own flood, so there is no point in waiting for them. */
  void flooded(Seat seat) {
    seat.presence.forfeit();
    leave(seat);
  }

  /** A node that has just shown that it disagrees must not be passed over. */
  void refused(Seat seat) {
    if (!seat.isPresent()) {
      enter(seat);
    }
  }

  void asked(Seat seat, Hash block, long nowMillis) {
    seat.excusedUntilMillis.put(block, nowMillis + 2 * gossipMillis);
  }

  /** It has as long to answer a block as a wish, since both must get there and back. */
  void shown(Seat seat, Hash block, long nowMillis) {
    if (seat.excusedUntilMillis.containsKey(block) && seat.fetched.add(block)) {
      seat.fetchedMillis = nowMillis;
    }
    seat.excusedUntilMillis.computeIfPresent(
        block, (_, millis) -> Math.min(millis, nowMillis + gossipMillis / 4));
  }

  /** Counts the time since the last call, in which nothing has changed. */
  void pass(long millis, long nowMillis, boolean isInDispute) {
    for (Seat seat : configured) {
      // A node that has gone keeps the credit that it had, so coming back gains it nothing.
      if (!seat.isConnected && !seat.isPresent()) {
        continue;
      }
      seat.absentMillis = seat.isPresent() ? 0 : seat.absentMillis + millis;
      long heldUpMillis = countHoldingUp(seat, millis, nowMillis);
      boolean isLate =
          isSilent(seat, nowMillis)
              || (isInDispute ? heldUpMillis > hangMillis : keepsPartnerWaiting(seat, nowMillis));
      boolean hasRunOut = !(isLate && seat.graceMillis > 0) && seat.presence.spend(millis, isLate);
      seat.graceMillis = Math.max(0, seat.graceMillis - millis);
      boolean hasDiverged = seat.progress != null && seat.progress.diverged();
      if (seat.isPresent() && (hasRunOut || hasDiverged)) {
        leave(seat);
      }
    }
  }

  /** Lets in a node that keeps up again. */
  void admit() {
    for (Seat seat : configured) {
      Seat partner = partnerOf(seat);
      boolean keepsUp =
          seat.presence.hasFullCredit()
              && (seat.isLevelWith(partner) || seat.absentMillis >= returnMillis);
      if (!seat.isPresent() && seat.isRunning() && (keepsUp || !partner.isPresent())) {
        enter(seat);
      }
      if (seat.isPresent() && seat.isRunning() && seat.hasOldRefusals) {
        seat.hasOldRefusals = false;
        seat.refused.clear();
      }
    }
  }

  /** Whether its partner's wish waits for nothing but this node's own work. */
  boolean isHeldUpBy(Seat seat, Seat.Open open, long nowMillis) {
    long ageMillis = nowMillis - open.sinceMillis;
    return switch (open.wait) {
      case null -> ageMillis > gossipMillis / 4;
      case WORK -> true;
      case BLOCK -> ageMillis > gossipMillis && !waitsToBeShown(seat, nowMillis);
      case TIME, VOTES, BETTER -> false;
    };
  }

  /** Whether either node is late, so that its last answer or wish may be out of date. */
  boolean isAnyoneSlow(long nowMillis) {
    return configured.stream()
        .anyMatch(seat -> isSilent(seat, nowMillis) || keepsPartnerWaiting(seat, nowMillis));
  }

  private boolean isSilent(Seat seat, long nowMillis) {
    return nowMillis - seat.heardMillis > gossipMillis;
  }

  /** Gives the longest that it has held up any kind of wish that it is holding up now. */
  private long countHoldingUp(Seat seat, long millis, long nowMillis) {
    long longest = 0;
    for (Seat.Open open : partnerOf(seat).open.values()) {
      if (isHeldUpBy(seat, open, nowMillis)) {
        longest = Math.max(longest, seat.heldUpMillis.merge(open.wish.kind(), millis, Long::sum));
      }
    }
    return longest;
  }

  private boolean waitsToBeShown(Seat seat, long nowMillis) {
    return seat.excusedUntilMillis.values().stream().anyMatch(millis -> nowMillis < millis);
  }

  private boolean keepsPartnerWaiting(Seat seat, long nowMillis) {
    return (seat.askedForVotesMillis < nowMillis - gossipMillis
            && seat.open.values().stream().anyMatch(open -> open.wait == Reply.Wait.VOTES))
        || partnerOf(seat).open.values().stream()
            .anyMatch(open -> isHeldUpBy(seat, open, nowMillis));
  }

  private void enter(Seat seat) {
    if (!isSetAside(seat)) {
      seat.presence.enter();
      seat.heldUpMillis.clear();
    }
  }

  private void leave(Seat seat) {
    seat.presence.leave();
    Seat partner = partnerOf(seat);
    if (!partner.isPresent() && partner.isRunning()) {
      enter(partner);
    }
  }
}
