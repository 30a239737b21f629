package kestrel.engine.consensus;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Outbox;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.ExecutionOrder;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.LiveHeaderBudget;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.forkchoice.WantedBodies;
import kestrel.engine.grandpa.Finalizer;
import kestrel.engine.grandpa.VotePool;
import kestrel.engine.validator.BlockAuthor;
import kestrel.engine.validator.ChainProgress;
import kestrel.engine.validator.ClaimRules;
import kestrel.engine.validator.HeartbeatPool;
import kestrel.engine.validator.HeartbeatSender;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.LocalValidators;
import kestrel.engine.validator.RollPool;
import kestrel.engine.validator.ShadowVoter;
import kestrel.engine.validator.Voter;
import kestrel.engine.validator.WriteSequencer;
import kestrel.protocol.block.Header;
import kestrel.protocol.signing.HighSlot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;

/**
 * F9: the order in which the rules fire. Each rule is a method of the part that it concerns, which
 * acts if the rule applies, and says whether it did. So a chain of {@code ||} is the spec's list.
 *
 * <p>To follow a block to finality, read {@link #place}, which has it executed; {@link #sign},
 * where it is prevoted and precommitted; and {@link #fireLaterRule}, where it is marked and
 * finalized.
 */
final class ConsensusRules {
  private final ConsensusParts parts;
  private final Policy policy;
  private final SlotClock clock;
  private final ChainProgress progress;
  private final HeartbeatSender beating;
  private final Outbox outbox;
  private final BlockTree tree;
  private final HeaderAdmission placement;
  private final LiveHeaderBudget budget;
  private final Expiry expiry;
  private final WantedBodies bodies;
  private final ExecutionOrder executions;
  private final VotePool votes;
  private final HeartbeatPool heartbeats;
  private final RollPool rolls;
  private final WriteSequencer writes;
  private final LocalValidators keys;
  private final ClaimRules claims;
  private final ShadowVoter shadow;
  private final BlockAuthor authoring;
  private final Finalizer finalizing;
  private final KeyHolder holder;
  private final Rest rest;

  /** The blocks by which F last moved, or is moving. */
  private List<Header> lastMove = List.of();

  ConsensusRules(ConsensusParts parts, Policy policy) {
    this.parts = parts;
    this.policy = policy;
    clock = parts.clock;
    progress = parts.progress;
    beating = parts.beating;
    outbox = parts.outbox;
    tree = parts.tree;
    placement = parts.placement;
    budget = parts.budget;
    expiry = parts.expiry;
    bodies = parts.bodies;
    executions = parts.executions;
    votes = parts.votes;
    heartbeats = parts.heartbeats;
    rolls = parts.rolls;
    writes = parts.writes;
    keys = parts.keys;
    claims = parts.claims;
    shadow = parts.shadow;
    authoring = parts.authoring;
    finalizing = parts.finalizing;
    holder = parts.holder;
    rest = parts.rest;
  }

  /** Fires rules until none applies or a write must be waited for. */
  List<Effect> settle(long timerMillis) {
    clock.tick(timerMillis);
    boolean fired;
    do {
      fired = fireRule();
    } while (fired);
    bodies.giveSurplusBlocksTheirTurns();
    finalizing.raiseAlarms();
    if (finalizing.hasDiverged() || !expiry.hasExpired()) {
      holder.afterRules(voting(), finalizing.hasDiverged());
    }
    return outbox.takeEffects();
  }

  /**
   * F9: fires the first rule that applies, and says whether one did. A driver that answers every
   * effect before the next call gets exactly the spec's order; {@link #settle} is as late as F10
   * allows.
   */
  boolean fireRule() {
    if (writes.beginKeyChange()) {
      return true;
    }
    if (finalizing.hasDiverged()) {
      return false;
    }
    if (place()
        || (progress.slotsSinceFinality() == 0 && clock.adoptWallClockOfFinality())
        || clock.adoptWallClock(
            progress.hasFinalityStalled(), progress.isCaughtUp(), this::highestSlotHeard)) {
      return true;
    }
    progress.noteHead();
    if (progress.takeHighSlot() instanceof HighSlot high && !keys.isEmpty()) {
      outbox.ask(new Effect.KeepHighSlot(high));
    }
    heartbeats.dropStale();
    rolls.dropStale();
    if (heartbeats.leadClock(progress.slotsSinceFinality())) {
      return true;
    }
    holder.beforeRules();
    heartbeats.confirmClock();
    if (!writes.isIdle()) {
      return false;
    }
    if (writes.isFinalizing()) {
      return finalizing.isMoveRoutine()
          && !progress.hasFinalityStalled()
          && (writes.flush(holder) || finalizing.mark() || takePart());
    }
    return writes.flush(holder) || fireLaterRule();
  }

  /** Rules 2 to 4, and then the rest. */
  private boolean fireLaterRule() {
    return finalizing.mark()
        || finalizing.diverge()
        || finalizing.divergeOnHeader(placement)
        || finalizing.divergeOnBody()
        || beginFinalizing()
        || (!expiry.hasExpired() && takePart());
  }

  /** Rules 5 to 14. */
  private boolean takePart() {
    return voting().jump() || (!holder.isReading() && sign()) || voting().leave();
  }

  /** Rules 6 to 13. */
  private boolean sign() {
    if (rest.isResting()) {
      return false;
    }
    return claims.fire()
        || beating.beat()
        || keys.resume()
        || keys.clearResumed()
        || authoring.author(clock.nowMillis(), holder)
        || voting().wake(clock.timerMillis())
        || voting().propose()
        || voting().prevote(clock.timerMillis(), clock.nowMillis() < policy.prevoteDueMillis())
        || voting().precommit(clock.timerMillis())
        || policy.speak();
  }

  /** Rule 1, which never waits for the disk. Says whether it has asked for a verdict. */
  private boolean place() {
    placement.place(clock.nowMillis());
    budget.trim();
    LiveBlock block = executions.take(finalizing::willStayLive);
    if (block != null) {
      outbox.ask(new Effect.Execute(block.header));
    }
    return block != null;
  }

  private boolean beginFinalizing() {
    LiveBlock next = finalizing.next();
    if (next != null && !claims.giveWayBefore(next)) {
      Effect.Finalize write = finalizing.begin(next);
      lastMove = write.chain();
      writes.beginFinalizing(write);
    }
    return next != null;
  }

  /** The second half of Finalize, once its write is durable. Says whether a new set has begun. */
  boolean finishFinalizing() {
    Justification mark = finalizing.finish(placement);
    writes.finalized();
    Header block = finalizing.checkpoint().header();
    Position marked = new Position(votes.position().setId(), mark.round());
    clock.follow(block);
    boolean hasFollowedRound = votes.hasFollowed(mark.round());
    progress.noteFinalized();
    claims.noteMark(marked, hasFollowedRound);
    holder.noteFinalized(lastMove, marked);
    votes.noteFinalized(mark);
    boolean endsSet = block.announcement() != null;
    if (endsSet) {
      parts.enterNextSet();
    }
    return endsSet;
  }

  /** When, on the timer, time alone may next make a rule apply; {@code Long.MAX_VALUE} if never. */
  long wakeMillis() {
    if (finalizing.hasDiverged() || expiry.hasExpired()) {
      return Long.MAX_VALUE;
    }
    long blocksMillis =
        Math.min(
            holder.wakeMillis(),
            Math.min(tree.nextOpeningMillis(), upcoming(placement.nextWindowMillis())));
    if (keys.isEmpty() && shadow.isEmpty()) {
      return blocksMillis;
    }
    long dutiesMillis =
        Math.min(
            Math.min(
                upcoming(authoring.nextWindowMillis(clock.nowMillis())),
                upcoming(policy.wordDueMillis())),
            Math.min(upcoming(beating.patienceMillis()), upcoming(policy.prevoteDueMillis())));
    long timersMillis =
        Math.min(
            Math.min(keys.nextWaitMillis(), claims.nextWaitMillis()),
            voting().nextTimerMillis(clock.timerMillis()));
    return Math.min(Math.min(blocksMillis, dutiesMillis), timersMillis);
  }

  private long upcoming(long millis) {
    return millis > clock.nowMillis() && millis != Long.MAX_VALUE
        ? clock.timerAt(millis)
        : Long.MAX_VALUE;
  }

  private long highestSlotHeard() {
    return LongStream.concat(
            tree.blocks().stream()
                .filter(block -> !block.isFinalized())
                .mapToLong(block -> block.header.slot()),
            heartbeats.all().stream().mapToLong(heartbeat -> heartbeat.beat().slot()))
        .max()
        .orElse(0);
  }

  private Voter voting() {
    return parts.voting();
  }
}
