package kestrel.engine.validator;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.function.Supplier;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.Freshness;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Position;
import org.jspecify.annotations.Nullable;

/** S7: when this node's keys sign heartbeats, and what those say. */
public final class HeartbeatSender {
  /** From so far past F every member beats, in time to keep up the others' leases (S17). */
  private static final int RENEW_UNITS = 4;

  private final ChainParams params;
  private final SlotClock clock;
  private final BlockTree tree;
  private final ChainProgress progress;
  private final VotePool votes;
  private final HeartbeatPool heartbeats;
  private final LocalValidators keys;
  private final Freshness freshness;

  /** N12: what the next heartbeat of the lowest key carries for peers. */
  private @Nullable Challenge fold;

  /** N12.1: gives the next of the peers' claims, which any admitted key may carry. */
  private Supplier<@Nullable Challenge> peersClaims = () -> null;

  private boolean hasCarriedFoldLast;

  public HeartbeatSender(
      StartState start,
      SlotClock clock,
      Freshness freshness,
      BlockTree tree,
      ChainProgress progress,
      VotePool votes,
      HeartbeatPool heartbeats,
      LocalValidators keys) {
    this.params = start.genesis().params();
    this.freshness = freshness;
    this.clock = clock;
    this.tree = tree;
    this.progress = progress;
    this.votes = votes;
    this.heartbeats = heartbeats;
    this.keys = keys;
  }

  public void carry(Challenge newFold) {
    fold = newFold;
  }

  public void carryFrom(Supplier<@Nullable Challenge> claims) {
    peersClaims = claims;
  }

  /** F9's Beat. */
  public boolean beat() {
    if (clock.slot() < 0) {
      return false;
    }
    boolean any = false;
    List<LocalValidator> members = keys.members();
    for (LocalValidator own : keys.beating()) {
      any |= own.calls.isCalling() ? call(own) : beat(own, members.getFirst());
    }
    return any;
  }

  private boolean beat(LocalValidator own, LocalValidator lowest) {
    long slot = slotFor(own);
    if (own.lastBeatSlot == slot || clock.timerMillis() < own.twins.mayBeatMillis()) {
      return false;
    }
    Challenge forPeers = takeForPeers(own, lowest);
    Challenge carried = forPeers == null ? dueChallenge(own) : forPeers;
    if (carried != null) {
      own.twins.noteBeat(sign(own, slot, carried), tree.head().isFresh, clock.timerMillis());
    }
    return carried != null;
  }

  /** S6.4. */
  private boolean call(LocalValidator own) {
    long slot = slotFor(own);
    boolean isDue = own.calls.isDue(slot, clock.timerMillis());
    if (isDue) {
      own.twins.noteCall(sign(own, slot, freshness.challenge()));
      own.calls.noteCall(slot, clock.timerMillis());
    }
    return isDue;
  }

  private Beat sign(LocalValidator own, long slot, Challenge carried) {
    Position here = votes.position();
    Beat beat = new Beat(here, slot, tree.head().header.hash(), carried, own.standingAt(here));
    keys.order(own, new SigningRequest.SignBeat(own.key, beat));
    return beat;
  }

  /** When a heartbeat stops waiting for the current slot's block, which it would like to name. */
  public long patienceMillis() {
    return params.slotStartMillis(clock.slot()) + params.slotMillis() / 2;
  }

  /** The heartbeat of a twin whose clock is ahead would hide an answer of a lower slot (S7.2). */
  private long slotFor(LocalValidator own) {
    long latest = params.slotAt(clock.nowMillis() + SlotClock.CLOCK_ERROR_MILLIS);
    long slot = clock.slot();
    for (Beat held : heartbeats.of(own.key)) {
      if (held.slot() > slot && held.slot() <= latest && own.mustAnswer(held)) {
        slot = held.slot();
      }
    }
    return slot;
  }

  /**
   * N12: a fold or a peer's claim, in turn. But a heartbeat takes the place of the key's last, so
   * it must not drop a claim that has yet to be echoed.
   */
  private @Nullable Challenge takeForPeers(LocalValidator own, LocalValidator lowest) {
    // A later one could miss the next block, and would be too old for the one after (B7).
    boolean isInTime =
        clock.nowMillis() < params.slotStartMillis(clock.slot() + 1) - params.gossipMillis();
    if (!isInTime || own.awaitsEchoAt(tree.head())) {
      return null;
    }
    boolean hasFold = own == lowest && fold != null;
    if (own.isAdmitted()
        && (!hasFold || hasCarriedFoldLast)
        && peersClaims.get() instanceof Challenge claim) {
      hasCarriedFoldLast &= !hasFold;
      return claim;
    }
    if (!hasFold) {
      return null;
    }
    Challenge carried = fold;
    fold = null;
    hasCarriedFoldLast = true;
    return carried;
  }

  private Challenge challengeOf(LocalValidator own) {
    return requireNonNullElse(own.claimMessage(tree.finalized()), freshness.challenge());
  }

  /** Null if the key is not to beat now. */
  private @Nullable Challenge dueChallenge(LocalValidator own) {
    if (clock.slot() == 0 && own.twins.isLaunched()) {
      return challengeOf(own);
    }
    if (heartbeats.of(own.key).stream().anyMatch(own::mustAnswer)) {
      return challengeOf(own);
    }
    if (own.lastBeatSlot >= 0
        && tree.head().header.slot() != clock.slot()
        && clock.nowMillis() < patienceMillis()) {
      return null;
    }
    if (!own.isAdmitted() || !own.twins.hasShownItself() || progress.needsEcho()) {
      return challengeOf(own);
    }
    if (!keys.isBorneOut(clock.slot())) {
      // Or a member that seals only past slots could keep finality going, and all others waiting.
      return Challenge.NONE;
    }
    long renewSlots = params.slotsIn(RENEW_UNITS);
    if (clock.slot() >= clock.finalizedSlot() + renewSlots
        || progress.slotsSinceFinality() >= renewSlots) {
      return Challenge.NONE;
    }
    boolean isWanted =
        progress.hasFinalityStalled()
            && (clock.isLed() || progress.hasHeadStalled() || heartbeats.showsSilentMember());
    return isWanted ? Challenge.NONE : null;
  }
}
