package kestrel.engine.validator;

import static java.util.Objects.requireNonNullElse;

import java.util.function.Supplier;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.Freshness;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.VotePool;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.Commitment;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Beat;
import org.jspecify.annotations.Nullable;

/** S7: when this node's keys sign heartbeats, and what those say. */
public final class HeartbeatSender {
  /** From so far past F every member beats, in time to keep up the others' leases (S4). */
  private static final int RENEW_UNITS = 4;

  private final ChainParams params;
  private final SlotClock clock;
  private final BlockTree tree;
  private final ChainProgress progress;
  private final VotePool votes;
  private final HeartbeatPool heartbeats;
  private final RollPool rolls;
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
      RollPool rolls,
      LocalValidators keys) {
    this.params = start.genesis().params();
    this.freshness = freshness;
    this.clock = clock;
    this.tree = tree;
    this.progress = progress;
    this.votes = votes;
    this.heartbeats = heartbeats;
    this.rolls = rolls;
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
    LocalValidator lowest = null;
    for (LocalValidator own : keys.active()) {
      boolean isMember = keys.isMember(own);
      if (isMember && lowest == null) {
        lowest = own;
      }
      if (isMember || heartbeats.isIncoming(own.key)) {
        any |= beat(own, own == lowest);
      }
    }
    return any;
  }

  private boolean beat(LocalValidator own, boolean isLowest) {
    long answerSlot = answerSlotOf(own);
    long slot = Math.max(answerSlot, clock.slot());
    Challenge due = valueFor(own, isLowest, slot, answerSlot >= 0);
    if (due == null) {
      return false;
    }
    Challenge value = requireNonNullElse(commitmentOf(own), due);
    if (own.claimant.claim() instanceof Claim claim && value.equals(claim.toChallenge())) {
      own.sentClaim = claim;
    }
    Beat plain =
        new Beat(votes.position(), slot, tree.head().header.hash(), value, standingOf(own));
    Beat beat = isToMakeRoll(own, slot) ? rolls.make(plain) : rolls.nameLatest(plain);
    own.listening.noteSigned(beat, clock.timerMillis());
    keys.order(own, new SigningRequest.SignBeat(own.key, beat));
    return true;
  }

  private boolean isToMakeRoll(LocalValidator own, long slot) {
    return rolls.isDue(own.key, slot, tree.head().header);
  }

  /** S7.1. Null unless the key is committed. */
  private @Nullable Challenge commitmentOf(LocalValidator own) {
    if (!(own.log.precommittedAt(votes.position()) instanceof BlockId target)
        || keys.standsDown(own)) {
      return null;
    }
    BlockId finalized = tree.finalized().header.id();
    BlockId named = target.number() > finalized.number() ? target : finalized;
    return Commitment.to(named.hash()).toChallenge(own.isAdmitted() ? 0 : runOf(own));
  }

  private Beat.Standing standingOf(LocalValidator own) {
    if (keys.standsDown(own)) {
      return Beat.Standing.UNTRUSTED;
    }
    return own.voting ? Beat.Standing.VOTING : Beat.Standing.SILENT;
  }

  /** When a heartbeat stops waiting for a block of this period, which it would like to name. */
  public long patienceMillis() {
    return periodStartMillis() + params.unitMillis() / 2;
  }

  private long periodStartMillis() {
    return params.genesisMillis() + params.periodOf(clock.slot()) * params.unitMillis();
  }

  private boolean isInThisPeriod(long slot) {
    return params.periodOf(slot) == params.periodOf(clock.slot());
  }

  /**
   * Negative if it has no heartbeat to answer. That of a twin whose clock is ahead would hide an
   * answer of a lower slot (S7.2).
   */
  private long answerSlotOf(LocalValidator own) {
    long slot = -1;
    for (Beat held : heartbeats.of(own.key)) {
      if (own.isTwins(held) && !keys.standsDown(own)) {
        long latest = params.slotAt(clock.nowMillis() + SlotClock.CLOCK_ERROR_MILLIS);
        slot = Math.max(slot, held.slot() <= latest ? held.slot() : clock.slot());
      }
    }
    return slot;
  }

  /** S7.1's table. Null if the key is not to beat now. */
  private @Nullable Challenge valueFor(
      LocalValidator own, boolean isLowest, long slot, boolean mustAnswer) {
    // A heartbeat of a later slot would hide a twin's answer, here and on every relay (S7.2).
    if (!own.isAdmitted() && !mustAnswer && clock.timerMillis() < own.listening.answeredMillis()) {
      return null;
    }
    if (own.claimant.claim() instanceof Claim claim
        && !claim.equals(own.sentClaim)
        && commitmentOf(own) == null
        && heartbeats.of(own.key).size() <= 1) {
      return ownValueOf(own);
    }
    long lastSlot = own.listening.lastSlot();
    if (lastSlot == slot || (isInThisPeriod(lastSlot) && !mustAnswer)) {
      return null;
    }
    if (commitmentOf(own) == null && takeForPeers(own, isLowest) instanceof Challenge peers) {
      // Or a stranger could have the key name a block that nobody has, and so back nobody.
      return Commitment.in(peers) == null ? peers : Challenge.NONE;
    }
    if (mustAnswer) {
      return ownValueOf(own);
    }
    if (lastSlot >= 0
        && !isInThisPeriod(tree.head().header.slot())
        && clock.nowMillis() < patienceMillis()
        && !isToMakeRoll(own, slot)) {
      return null;
    }
    if (!own.isAdmitted()) {
      return ownValueOf(own);
    }
    return isNeededByOthers() ? Challenge.NONE : null;
  }

  /** Also while finality goes on, since a faulty member may be having only past slots finalized. */
  private boolean isNeededByOthers() {
    long renewSlots = params.slotsIn(RENEW_UNITS);
    return !keys.isBorneOut(clock.slot())
        || clock.slot() >= clock.finalizedSlot() + renewSlots
        || progress.slotsSinceFinality() >= renewSlots;
  }

  /**
   * N12: a fold or a peer's claim, in turn. But a heartbeat takes the place of the key's last, so
   * it must not drop a claim that has yet to be echoed.
   */
  private @Nullable Challenge takeForPeers(LocalValidator own, boolean isLowest) {
    // A later one could miss the next block, and would be too old for the one after (B7).
    boolean isInTime =
        clock.nowMillis() < periodStartMillis() + params.unitMillis() - params.unitMillis() / 6;
    if (!isInTime || !keys.isMember(own) || own.awaitsEchoAt(tree.head())) {
      return null;
    }
    boolean hasFold = isLowest && fold != null;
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

  private Challenge ownValueOf(LocalValidator own) {
    Challenge challenge = requireNonNullElse(own.arrival.challenge(), freshness.challenge());
    return requireNonNullElse(own.claimMessage(tree.finalized()), challenge);
  }

  private long runOf(LocalValidator own) {
    return own.arrival.challenge() instanceof Challenge its ? Claim.of(its).run() : freshness.run();
  }
}
