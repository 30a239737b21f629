package kestrel.pair.signer;

import java.util.List;
import kestrel.crypto.Hash;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.Reply;
import kestrel.protocol.pair.SignerMessage.AskBlock;
import kestrel.protocol.pair.Wish;
import org.jspecify.annotations.Nullable;

/** Notices disagreements in which neither node refuses anything, and raises the dispute (G11). */
final class Stalls {
  private static final int STALL_UNITS = 3;
  private static final int UNPROVED_UNITS = 8;
  private static final int CATCHING_UP_UNITS = 16;

  /** Right clocks may be a second apart, of which a node allows its partner half (G3.3). */
  private static final long SPARE_SKEW_MILLIS = 500;

  /** For one draft. Each of a slot's authors may give a sound node a new head. */
  private static final int MAX_HEADS_ASKED = 4;

  private final ChainParams params;
  private final Attendance attendance;
  private final Dispute dispute;

  Stalls(ChainParams params, Attendance attendance, Dispute dispute) {
    this.params = params;
    this.attendance = attendance;
    this.dispute = dispute;
  }

  /**
   * A sound node may wait for T with a short draft, or for its clock, before it sets to work
   * (G3.3).
   */
  void noteWait(Seat.Open open, Reply.Wait wait, long nowMillis) {
    long soundMillis =
        Math.max(2 * params.gossipMillis(), SPARE_SKEW_MILLIS + params.gossipMillis());
    if (open.wait == Reply.Wait.TIME
        && wait == Reply.Wait.WORK
        && nowMillis - open.sinceMillis <= soundMillis) {
      open.objectedMillis = 0;
    }
    open.wait = wait;
  }

  /** Two nodes that each run, and each wait for the other, disagree on the rules of consensus. */
  void noticeWaiting(Seat seat, long millis, long nowMillis) {
    Seat partner = attendance.partnerOf(seat);
    // A slow node wishes from a stale view, which is no sign that it disagrees.
    boolean counts = !attendance.isAnyoneSlow(nowMillis);
    boolean isFetching = countFetching(partner, millis, nowMillis);
    for (Wish.Kind kind : List.of(Wish.Kind.PREVOTE, Wish.Kind.PRECOMMIT, Wish.Kind.DRAFT)) {
      Seat.Open open = seat.open.get(kind);
      if (open == null
          || open.wish.isKeyless()
          || open.isApproved
          || mayHaveLost(seat, open)
          || !isNeeded(seat, open.wish)
          || !seat.isPresent()
          || !partner.isPresent()) {
        seat.unmetMillis.remove(kind);
      } else if (counts && open.wait instanceof Reply.Wait wait) {
        boolean isExcused =
            (wait == Reply.Wait.BETTER && isCatchingUp(partner, nowMillis))
                || ((wait == Reply.Wait.BLOCK || wait == Reply.Wait.VOTES) && isFetching);
        if ((wait == Reply.Wait.TIME || wait == Reply.Wait.BETTER)
            && partner.stillNeeds(open.wish)) {
          open.objection = wait;
          open.objectedMillis += isExcused ? 0 : millis;
        }
        if (!isExcused && seat.unmetMillis.merge(kind, millis, Long::sum) >= longWaitMillis()) {
          dispute.stuck(partner, seat, open.wish, wait, nowMillis);
        }
      }
    }
  }

  /**
   * A wisher may get the better block too late to concede, or never, so the node that prefers it is
   * asked for it. That is done at once, since finality may pass it by.
   */
  @Nullable AskBlock askOfObjector(Seat seat) {
    if (attendance.partnerOf(seat).open.get(Wish.Kind.DRAFT) instanceof Seat.Open draft
        && draft.wait == Reply.Wait.BETTER
        && !(draft.isApproved || draft.isConceded || draft.isBeaten)
        && seat.head instanceof Hash head
        && !head.equals(draft.wish.base().hash())
        && draft.askedHeads.size() < MAX_HEADS_ASKED
        && draft.askedHeads.add(head)) {
      draft.awaitedHeads.add(head);
      return new AskBlock(head);
    }
    return null;
  }

  /** Says whether this answers the signer's own Ask. */
  boolean objectorShows(Seat seat, Header head) {
    Seat wisher = attendance.partnerOf(seat);
    for (Seat.Open open : new Seat.Open[] {wisher.open.get(Wish.Kind.DRAFT), wisher.overtaken}) {
      if (open != null
          && open.wish instanceof Wish.ToSeal wish
          && open.awaitedHeads.remove(head.hash())) {
        open.isBeaten |= beatsInTime(head, wish.draft().header());
        return true;
      }
    }
    return false;
  }

  /** B6. A block of a later slot comes to beat any draft that is held up, so it shows nothing. */
  private static boolean beatsInTime(Header head, Header draft) {
    if (head.slot() > draft.slot() || head.number() < draft.number()) {
      return false;
    }
    return head.number() > draft.number()
        || head.slot() < draft.slot()
        || head.rank() <= draft.rank();
  }

  /** An absent node refuses nothing anew, but its bans can keep its partner silent for good. */
  void noticeBansOfAbsent(Seat seat, long nowMillis) {
    if (seat.isPresent() || seat.refused.isEmpty() || attendance.chosen() != null) {
      return;
    }
    long stalledMillis = nowMillis - attendance.partnerOf(seat).finalizedMillis;
    if (seat.hasNoRoomForBans()) {
      dispute.absent(seat, "has refused too many blocks to be signed without (G11)", nowMillis);
    } else if (stalledMillis >= STALL_UNITS * params.unitMillis()) {
      dispute.absent(seat, "nothing is finalized while its bans hold (G4)", nowMillis);
    }
  }

  /** A node that lacks the proof, or whose partner showed a false set, needs its operator (G12). */
  void noticeUnproved(Seat seat, @Nullable String unproved, long millis, long nowMillis) {
    seat.unprovedMillis = unproved != null ? seat.unprovedMillis + millis : 0;
    if (seat.unprovedMillis >= UNPROVED_UNITS * params.unitMillis()) {
      String trouble = seat.client + " " + unproved + " (G12)";
      dispute.absent(attendance.partnerOf(seat), trouble, nowMillis);
    }
  }

  /**
   * Unless the wisher concedes, a worse block took the slot while the partner objected. A
   * concession may follow the Progress that ends the draft, so it has as long as any answer.
   */
  void dropOvertakenDraft(Seat seat, long nowMillis) {
    if (seat.open.get(Wish.Kind.DRAFT) instanceof Seat.Open draft
        && !draft.isApproved
        && !isNeeded(seat, draft.wish)) {
      seat.open.remove(Wish.Kind.DRAFT);
      seat.overtaken = draft;
      seat.overtakenMillis = nowMillis;
    }
    if (seat.overtaken instanceof Seat.Open lost
        && nowMillis - seat.overtakenMillis >= params.gossipMillis() / 4) {
      seat.overtaken = null;
      if (!lost.isConceded && !lost.isBeaten && 2 * lost.objectedMillis >= params.widthMillis()) {
        dispute.stuck(attendance.partnerOf(seat), seat, lost.wish, lost.objection, nowMillis);
      }
    }
  }

  /** A long chain is shown one block at a time, which is no sign of a disagreement. */
  private boolean countFetching(Seat seat, long millis, long nowMillis) {
    boolean isFetching = seat.fetchedMillis >= nowMillis - 2 * params.gossipMillis();
    seat.fetchingMillis += isFetching ? millis : 0;
    return isFetching && seat.fetchingMillis < CATCHING_UP_UNITS * params.unitMillis();
  }

  /** It shows the chain that it prefers only by its own wishes, and has none until then (G2). */
  private boolean isCatchingUp(Seat seat, long nowMillis) {
    return seat.isReturning
        && nowMillis - seat.connectedMillis < CATCHING_UP_UNITS * params.unitMillis();
  }

  /** Above F there are votes to wish for, and those show any disagreement. */
  private static boolean mayHaveLost(Seat wisher, Seat.Open open) {
    return open.wish instanceof Wish.ToSeal
        && (open.isConceded
            || (open.wait == Reply.Wait.BETTER && !wisher.hasFinalized(open.wish.base().hash())));
  }

  /** A partner that has been passed a draft makes none, so one node's word must not end it. */
  private boolean isNeeded(Seat seat, Wish wish) {
    Seat partner = attendance.partnerOf(seat);
    return seat.stillNeeds(wish) || (partner.isPresent() && partner.stillNeeds(wish));
  }

  /** Longer than a round's timers. */
  private long longWaitMillis() {
    return Math.max(params.unitMillis() * 5 / 4, 7 * params.gossipMillis());
  }
}
