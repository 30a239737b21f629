package kestrel.consensus;

import java.util.List;
import kestrel.codec.Beat;
import kestrel.codec.Challenge;
import kestrel.codec.Params;
import org.jspecify.annotations.Nullable;

/** S7: when this node's keys sign heartbeats, and what those say. */
final class Beating {
  private final Params params;
  private final SlotClock clock;
  private final BlockTree tree;
  private final Progress progress;
  private final HeldVotes votes;
  private final HeldHeartbeats heartbeats;
  private final OwnKeys keys;
  private final Challenge challenge;

  /** N12: what the next heartbeat of the lowest key carries for peers. */
  private @Nullable Challenge fold;

  Beating(
      Start start,
      SlotClock clock,
      BlockTree tree,
      Progress progress,
      HeldVotes votes,
      HeldHeartbeats heartbeats,
      OwnKeys keys) {
    this.params = start.genesis().params();
    this.challenge = start.challenge();
    this.clock = clock;
    this.tree = tree;
    this.progress = progress;
    this.votes = votes;
    this.heartbeats = heartbeats;
    this.keys = keys;
  }

  void carry(Challenge newFold) {
    fold = newFold;
  }

  /** F9's Beat. */
  boolean beat() {
    long slot = clock.slot();
    boolean any = false;
    List<OwnKey> members = slot < 0 ? List.of() : keys.members();
    for (OwnKey own : members) {
      Challenge carried = own.lastBeatSlot == slot ? null : dueChallenge(own, members.getFirst());
      if (carried != null) {
        Beat beat =
            new Beat(votes.position(), slot, tree.head().header.hash(), carried, own.standing());
        keys.order(own, new Order.SignBeat(own.key, beat));
        any = true;
      }
    }
    return any;
  }

  /** When a heartbeat stops waiting for the current slot's block, which it would like to name. */
  long patienceMillis() {
    return params.slotStartMillis(clock.slot()) + params.slotMillis() / 2;
  }

  /** Null if the key is not to beat now. */
  private @Nullable Challenge dueChallenge(OwnKey own, OwnKey lowest) {
    if (own == lowest && fold instanceof Challenge carried) {
      fold = null;
      return carried;
    }
    if (own.lastBeatSlot >= 0
        && tree.head().header.slot() != clock.slot()
        && clock.nowMillis() < patienceMillis()) {
      return null;
    }
    if (!own.voting || progress.needsEcho()) {
      return challenge;
    }
    boolean isWanted =
        progress.hasFinalityStalled()
            && (progress.hasHeadStalled() || heartbeats.showsSilentMember());
    return isWanted ? Challenge.NONE : null;
  }
}
