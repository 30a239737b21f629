package kestrel.engine.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Event;
import kestrel.engine.api.News;
import kestrel.engine.api.Reasons;
import kestrel.engine.api.ShadowVote;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.OwnKeys;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.signing.HighSlot;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Roll;
import org.jspecify.annotations.Nullable;

/**
 * One node's consensus. A driver gives it inputs, which are only taken in; calls {@link #settle},
 * which fires F9's rules; carries out the effects; and gives their answers as further inputs.
 *
 * <p>Signatures on votes and heartbeats must have been checked. Bodies stay with the driver. One
 * thread owns all of it.
 */
public final class Consensus extends ConsensusView implements SyncInputs {
  private final Policy policy;
  private final ConsensusRules rules;

  /** For a node that holds its own keys, or has none. */
  public Consensus(StartState start, EngineLimits limits) {
    this(start, limits, OwnKeys::new);
  }

  public Consensus(
      StartState start, EngineLimits limits, Function<KeyHolder.Parts, KeyHolder> newHolder) {
    this(new ConsensusParts(start, limits, newHolder), RunningPolicy::new);
  }

  private Consensus(ConsensusParts parts, Function<ConsensusParts, Policy> newPolicy) {
    super(parts);
    policy = newPolicy.apply(parts);
    rules = new ConsensusRules(parts, policy);
    holdSavedVotes();
  }

  /** C5: the same parts and rules, without the limits and the policy of a running node. */
  public static Consensus forScripts(StartState start) {
    return new Consensus(
        new ConsensusParts(start, EngineLimits.NONE, OwnKeys::new), _ -> Policy.NONE);
  }

  // Inputs.

  /**
   * Every event is shown to the keys' holder first. What that gives must come to {@link #arrived}.
   */
  public KeyHolder.Arrivals showHolder(Event event) {
    return parts.holder.take(event);
  }

  /** A faulty partner can have far rounds signed, which must not be kept as own votes are. */
  public void arrived(KeyHolder.Arrivals arrivals) {
    for (Vote vote : arrivals.cast()) {
      hear(hold(List.of(vote), vote.ballot().position().round() <= position().round() + 1));
    }
    votes(arrivals.votes());
    heartbeats(arrivals.heartbeats());
    words(arrivals.words());
    for (Header header : arrivals.headers()) {
      parts.placement.needed().add(header.id());
      header(header);
    }
    arrivals.blocks().forEach(block -> takeWhole(block.header()));
  }

  /** B1.2: before any other input. */
  public void restore(HighSlot saved) {
    parts.progress.restore(saved);
  }

  /** C5's {@code admitted}, for scripts and tests alone: before any other input. */
  public void admitLaunchedKeys() {
    parts.claims.admitLaunchedKeys();
  }

  /** Give the timer before other inputs. It never goes back. */
  public void tick(long timerMillis) {
    parts.clock.tick(timerMillis);
  }

  /** The wall clock has been set, and is now this far ahead of the timer. */
  public void wallClockMoved(long offsetMillis) {
    parts.clock.setWallOffset(offsetMillis);
  }

  /** Whether peers are asked for votes (N3), as they are at first. */
  public void followVotes(boolean follows) {
    parts.turns.setFollowsVotes(follows);
  }

  /** N13: a node that rests in arrears hears no twin, and so signs nothing. */
  public void restInArrears(boolean rests) {
    parts.rest.setInArrears(rests);
  }

  /** Whether most of its last imports ended after half of the members had voted (B8.1). */
  public boolean hasBeenSlow() {
    return parts.pace.hasBeenSlow();
  }

  /** N13: a node that has stopped pooling says that its keys are not able. */
  public void stayBehind(boolean stays) {
    parts.pace.stayBehind(stays);
  }

  /** N12: has a member key beat with this fold. Says whether there is such a key. */
  public boolean carry(Challenge fold) {
    boolean hasMember = !parts.keys.members().isEmpty();
    if (hasMember) {
      parts.beating.carry(fold);
    }
    return hasMember;
  }

  /** S13.2: whether a restarted key needs to hear the votes that are being cast. */
  public boolean isListeningForTwins() {
    return parts.claims.isListening();
  }

  /** S13.2: peers have shown that no other process votes with this node's keys. */
  public void noteKeysIdle() {
    parts.claims.noteKeysIdle();
  }

  /** N12.1: where admitted member keys get the claims that they carry for peers. */
  public void carryFrom(Supplier<@Nullable Challenge> peersClaims) {
    parts.beating.carryFrom(peersClaims);
  }

  @Override
  public void header(Header header) {
    if (!isDiverged()) {
      parts.placement.receive(header);
    }
  }

  /** F13: any header but the one that is sought is ignored. */
  @Override
  public void headerBelowCheckpoint(Header header) {
    parts.expiry.found(header);
  }

  /** A header that an earlier run saved. */
  public void reload(Header header) {
    parts.freshness.noteReloaded(header);
    header(header);
    parts.placement.needed().addSaved(header);
  }

  /** D3: an earlier run diverged, on a block that is still rejected. */
  public void stayDiverged() {
    parts.finalizing.stayDiverged();
  }

  /** D3: a node that fetches a rejected block again rests until it has checked that again. */
  public void beginRecheck() {
    parts.rest.beginRecheck();
  }

  public void endRecheck() {
    parts.rest.endRecheck();
  }

  /** The driver holds the body of a header that it has given. */
  @Override
  public void body(Hash hash) {
    BlockStatus status = parts.placement.statusOf(hash);
    if (status == BlockStatus.WAITING || status == BlockStatus.HEADER) {
      parts.placement.receiveBody(hash);
      parts.savedHeaders.bodyArrived(hash);
    }
  }

  /** D3.1: the body has its header's root, but does not decode. */
  @Override
  public void malformedBody(Block block) {
    parts.finalizing.noteMalformed(block);
  }

  public void votes(List<Vote> batch) {
    hear(hold(batch, false));
  }

  public void heartbeats(List<Heartbeat> batch) {
    for (Heartbeat heartbeat : batch) {
      if (parts.heartbeats.hold(heartbeat)) {
        parts.claims.noteVoiceOf(heartbeat.member());
        parts.holder.noteHeld(heartbeat);
        if (heartbeat.beat().standing() == Beat.Standing.SILENT
            && parts.votes.set().contains(heartbeat.member())) {
          parts.turns.noteSilent(heartbeat.member());
        }
      }
      parts.rolls.noteArrived(heartbeat);
    }
  }

  public void words(List<Word> batch) {
    for (Word word : batch) {
      if (parts.words.hold(word, parts.tree.head())) {
        parts.turns.noteWord();
        parts.outbox.tell(new News.WordHeld(word));
      }
    }
  }

  public void roll(Roll roll) {
    heartbeats(List.of(roll.heartbeat()));
    parts.rolls.hold(roll);
  }

  /** F8: it is ignored unless its target is live, so give it again once that is so. */
  @Override
  public void justification(ValidJustification justification) {
    parts.finalizing.receive(justification, genesis().hash());
  }

  /**
   * Exempts a justification's target and its ancestors from the {@link EngineLimits}, for this
   * round.
   */
  public void want(BlockId target) {
    parts.placement.needed().add(target);
  }

  /** The same, for a justification of the current set whose target is not live yet. */
  @Override
  public void await(ValidJustification valid) {
    want(valid.justification().target());
    policy.await(valid.justification());
  }

  /** F10: drops the votes of those rounds above r+1 that are not wanted (N7). */
  public void dropRoundsUnless(LongPredicate wanted) {
    parts.votes.dropFutureRoundsUnless(wanted);
  }

  /** N13: how many transactions this node's next blocks may hold. */
  public void limitBlocks(int transactions) {
    parts.authoring.limitBlocks(transactions);
  }

  /** Works out how another node's key should vote. It changes nothing that this node does. */
  public void shadow(Key key) {
    parts.shadow.follow(key);
  }

  /** Has the reason for each vote and each thing dropped told to this listener. */
  public void explainTo(Reasons listener) {
    parts.outbox.explainTo(listener);
  }

  /** For the parts of the engine around consensus, which drop things too. */
  public void dropped(Drop reason, Object what) {
    parts.outbox.reasons().dropped(reason, what);
  }

  // Answers to effects.

  /** A local fault is no verdict, and is not reported here. */
  public void executed(Hash hash, boolean valid) {
    if (!isDiverged()) {
      if (valid && parts.tree.find(hash) instanceof LiveBlock block) {
        parts.pace.noteValid(block);
      }
      parts.tree.giveVerdict(hash, valid);
      parts.placement.executed(hash);
    }
  }

  public void built(UnsealedHeader header) {
    parts.authoring.built(header);
  }

  public void buildFailed() {
    parts.authoring.buildFailed();
  }

  public void persisted() {
    parts.writes.persisted(parts.holder);
  }

  public void signed(SigningResult signatures) {
    parts.writes.signed();
    hold(signatures.repeated(), true);
    hear(hold(signatures.cast(), true));
    heartbeats(signatures.heartbeats());
    words(signatures.words());
    signatures.sealed().forEach(header -> parts.pace.noteSealed(header.slot()));
    signatures.sealed().forEach(this::takeWhole);
  }

  private void takeWhole(Header header) {
    parts.placement.needed().add(header.id());
    header(header);
    body(header.hash());
  }

  /** S3: answers a Persist or a Sign that failed. The node goes on as one without keys. */
  public void signingFailed() {
    parts.keys.fail();
    parts.writes.signingFailed();
  }

  /** S11.1. */
  public void wantKeyChange() {
    parts.writes.wantKeyChange();
  }

  public void keysChanged(Event.KeysChanged change) {
    parts.keys.change(change, parts.freshness);
    if (!change.come().isEmpty()) {
      parts.claims.hearOthersOutAgain();
    }
  }

  /** The second half of F9's Finalize. */
  public void finalized() {
    if (rules.finishFinalizing()) {
      holdSavedVotes();
    }
  }

  /** S3.2: on starting and on entering a set. */
  private void holdSavedVotes() {
    hold(parts.votes.savedVotes(), false);
    parts.keys.repeatLoggedVotes();
  }

  /** Returns those that are newly held. */
  private List<Vote> hold(List<Vote> batch, boolean own) {
    List<Vote> held = new ArrayList<>();
    for (Vote vote : batch) {
      if (!isDiverged() && parts.votes.hold(vote, own)) {
        parts.holder.noteHeld(vote, own);
        parts.shadow.noteHeld(vote);
        held.add(vote);
      }
    }
    return held;
  }

  /**
   * A vote from the node's own disk says nothing of who is running now, and one of a far round is
   * not relayed, so other nodes would not hear it. Neither is heard (B8).
   */
  private void hear(List<Vote> held) {
    for (Vote vote : held) {
      parts.claims.noteVoiceOf(vote.voter());
      if (vote.ballot().position().round() <= position().round() + 1) {
        parts.turns.noteVoteOf(vote.voter());
      }
    }
  }

  // The rules.

  /** Fires rules until none applies or a write must be waited for. */
  public List<Effect> settle(long timerMillis) {
    return rules.settle(timerMillis);
  }

  /** Fires one rule, and says whether one applied. See {@link ConsensusRules#fireRule}. */
  public boolean fireRule() {
    return rules.fireRule();
  }

  /** When, on the timer, time alone may next make a rule apply; {@code Long.MAX_VALUE} if never. */
  public long wakeMillis() {
    return rules.wakeMillis();
  }

  // Outputs.

  public List<Effect> takeEffects() {
    return parts.outbox.takeEffects();
  }

  public List<News> takeNews() {
    return parts.outbox.takeNews();
  }

  /** Must be taken now and then, once any key is shadowed. */
  public List<ShadowVote> takeShadowVotes() {
    return parts.shadow.takeClosed();
  }
}
