package kestrel.engine.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Event;
import kestrel.engine.api.News;
import kestrel.engine.api.Outbox;
import kestrel.engine.api.Reasons;
import kestrel.engine.api.ShadowVote;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.AuthorTurns;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.ExecutionOrder;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.forkchoice.Freshness;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.forkchoice.ImportPace;
import kestrel.engine.forkchoice.LateRivals;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.LiveHeaderBudget;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.forkchoice.WantedBodies;
import kestrel.engine.forkchoice.WordPool;
import kestrel.engine.grandpa.Finalizer;
import kestrel.engine.grandpa.TargetVotes;
import kestrel.engine.grandpa.VotePool;
import kestrel.engine.validator.BlockAuthor;
import kestrel.engine.validator.ChainProgress;
import kestrel.engine.validator.ClaimRules;
import kestrel.engine.validator.HeartbeatPool;
import kestrel.engine.validator.HeartbeatSender;
import kestrel.engine.validator.KeyHolder;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.LocalValidators;
import kestrel.engine.validator.OwnKeys;
import kestrel.engine.validator.RollPool;
import kestrel.engine.validator.SavedHeaders;
import kestrel.engine.validator.SealRules;
import kestrel.engine.validator.ShadowVoter;
import kestrel.engine.validator.Voter;
import kestrel.engine.validator.WordSender;
import kestrel.engine.validator.WriteSequencer;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.UnsealedHeader;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.HighSlot;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.signing.SigningResult;
import kestrel.protocol.vote.Beat;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.ValidJustification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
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
public final class Consensus implements SyncView, SyncInputs {
  private final Header genesis;
  private final SlotClock clock;
  private final Freshness freshness;
  private final ChainProgress progress;
  private final HeartbeatSender beating;
  private final Outbox outbox = new Outbox();
  private final WordPool words;
  private final ImportPace pace;
  private final WordSender speaking;
  private final AuthorTurns turns;
  private final BlockTree tree;
  private final LateRivals rivals;
  private final HeaderAdmission placement;
  private final LiveHeaderBudget budget;
  private final Expiry expiry;
  private final WantedBodies bodies;
  private final ExecutionOrder executions;
  private final VotePool votes;
  private final HeartbeatPool heartbeats;
  private final RollPool rolls;
  private final SavedHeaders savedHeaders;
  private final WriteSequencer writes;
  private final LocalValidators keys;
  private final ClaimRules claims;
  private final ShadowVoter shadow;
  private final BlockAuthor authoring;
  private final Finalizer finalizing;
  private final KeyHolder holder;

  /** It fetches nothing, so it never diverges on a header (D3). */
  private final boolean isConformanceTarget;

  private Voter voting;
  private boolean isOnTrial;
  private long restsSinceMillis = Long.MAX_VALUE;

  /** The blocks by which F last moved, or is moving. */
  private List<Header> lastMove = List.of();

  /** For a node that holds its own keys, or has none. */
  public Consensus(StartState start, EngineLimits limits) {
    this(start, limits, OwnKeys::new);
  }

  public Consensus(
      StartState start, EngineLimits limits, Function<KeyHolder.Parts, KeyHolder> newHolder) {
    Checkpoint checkpoint = start.finalized();
    genesis = start.genesis();
    isConformanceTarget = limits.equals(EngineLimits.NONE);
    clock = new SlotClock(genesis.params(), start.startedMillis(), checkpoint.header());
    freshness = new Freshness(start.challenge());
    words = new WordPool(genesis, clock, this::isOwn);
    turns = new AuthorTurns(genesis, clock, words, this::threshold);
    tree = new BlockTree(checkpoint, clock, turns, freshness);
    rivals = new LateRivals(genesis.params(), clock, tree, turns);
    progress = new ChainProgress(genesis.params(), tree, clock, start.launch() && clock.slot() < 0);
    placement = new HeaderAdmission(genesis, limits, tree, outbox);
    votes = new VotePool(start, limits, tree, placement, outbox);
    heartbeats = new HeartbeatPool(genesis.params(), clock, tree, votes, outbox, this::onlyRelays);
    rolls = new RollPool(genesis.params(), clock, freshness, votes, heartbeats, outbox);
    savedHeaders = new SavedHeaders(tree, placement);
    writes = new WriteSequencer(votes, savedHeaders, outbox);
    keys = new LocalValidators(start, clock, tree, progress, votes, heartbeats, rolls, writes);
    beating =
        new HeartbeatSender(
            start, clock, freshness, tree, progress, votes, heartbeats, rolls, keys);
    SealRules seals = new SealRules(clock, tree, progress, votes, heartbeats, keys);
    claims =
        new ClaimRules(genesis.params(), clock, tree, progress, votes, heartbeats, keys, seals);
    pace = new ImportPace(genesis.params(), tree, clock, this::isBacked);
    speaking = new WordSender(genesis.params(), words, pace, seals);
    shadow = new ShadowVoter(votes);
    authoring = new BlockAuthor(genesis, tree, turns, keys, seals, heartbeats, outbox);
    expiry = new Expiry(tree, clock);
    finalizing = new Finalizer(checkpoint, tree, votes, expiry, outbox);
    budget = new LiveHeaderBudget(genesis, limits, tree, clock, this::isNeeded, outbox);
    bodies = new WantedBodies(genesis.params(), tree, clock, this::isBacked, this::decidedNumber);
    executions = new ExecutionOrder(tree, clock, limits, this::isBacked);
    voting =
        new Voter(genesis.params(), tree, finalizing::destination, votes, keys, shadow, outbox);
    holder =
        newHolder.apply(
            new KeyHolder.Parts(
                genesis,
                clock,
                tree,
                placement,
                votes,
                heartbeats,
                progress,
                keys,
                authoring,
                writes,
                outbox));
    holdSavedVotes();
    if (!isConformanceTarget) {
      authoring.awaitLateParents();
    }
  }

  // Inputs.

  /**
   * Every event is shown to the keys' holder first. What that gives must come to {@link #arrived}.
   */
  public KeyHolder.Arrivals showHolder(Event event) {
    return holder.take(event);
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
      placement.needed().add(header.id());
      header(header);
    }
    arrivals.blocks().forEach(block -> takeWhole(block.header()));
  }

  /** B1.2: before any other input. */
  public void restore(HighSlot saved) {
    progress.restore(saved);
  }

  /** C5's {@code admitted}, for scripts and tests alone: before any other input. */
  public void admitLaunchedKeys() {
    claims.admitLaunchedKeys();
  }

  /** Give the timer before other inputs. It never goes back. */
  public void tick(long timerMillis) {
    clock.tick(timerMillis);
  }

  /** The wall clock has been set, and is now this far ahead of the timer. */
  public void wallClockMoved(long offsetMillis) {
    clock.setWallOffset(offsetMillis);
  }

  /** Whether peers are asked for votes (N3), as they are at first. */
  public void followVotes(boolean follows) {
    turns.setFollowsVotes(follows);
  }

  /** N13: a node that rests in arrears hears no twin, and so signs nothing. */
  public void restInArrears(boolean rests) {
    if (rests || isOnTrial) {
      restsSinceMillis = Math.min(restsSinceMillis, clock.timerMillis());
    } else if (restsSinceMillis != Long.MAX_VALUE) {
      claims.listenAgain(restsSinceMillis);
      restsSinceMillis = Long.MAX_VALUE;
    }
  }

  /** N12: has a member key beat with this fold. Says whether there is such a key. */
  public boolean carry(Challenge fold) {
    boolean hasMember = !keys.members().isEmpty();
    if (hasMember) {
      beating.carry(fold);
    }
    return hasMember;
  }

  /** S13.2: whether a restarted key needs to hear the votes that are being cast. */
  public boolean isListeningForTwins() {
    return claims.isListening();
  }

  /** S13.2: peers have shown that no other process votes with this node's keys. */
  public void noteKeysIdle() {
    claims.noteKeysIdle();
  }

  /** N12.1: where admitted member keys get the claims that they carry for peers. */
  public void carryFrom(Supplier<@Nullable Challenge> peersClaims) {
    beating.carryFrom(peersClaims);
  }

  @Override
  public void header(Header header) {
    if (!isDiverged()) {
      placement.receive(header);
    }
  }

  /** F13: any header but the one that is sought is ignored. */
  @Override
  public void headerBelowCheckpoint(Header header) {
    expiry.found(header);
  }

  /** A header that an earlier run saved. */
  public void reload(Header header) {
    freshness.noteReloaded(header);
    header(header);
    placement.needed().addSaved(header);
  }

  /** D3: an earlier run diverged, on a block that is still rejected. */
  public void stayDiverged() {
    finalizing.stayDiverged();
  }

  /** D3: a node that fetches a rejected block again rests until the trial ends. */
  public void beginTrial() {
    isOnTrial = true;
    restInArrears(true);
  }

  public void endTrial() {
    isOnTrial = false;
  }

  /** The driver holds the body of a header that it has given. */
  @Override
  public void body(Hash hash) {
    BlockStatus status = placement.statusOf(hash);
    if (status == BlockStatus.WAITING || status == BlockStatus.HEADER) {
      placement.receiveBody(hash);
      savedHeaders.bodyArrived(hash);
    }
  }

  /** D3.1: the body has its header's root, but does not decode. */
  @Override
  public void malformedBody(Block block) {
    finalizing.noteMalformed(block);
  }

  public void votes(List<Vote> batch) {
    hear(hold(batch, false));
  }

  public void heartbeats(List<Heartbeat> batch) {
    for (Heartbeat heartbeat : batch) {
      if (heartbeats.hold(heartbeat)) {
        claims.noteVoiceOf(heartbeat.member());
        holder.noteHeld(heartbeat);
        if (heartbeat.beat().standing() == Beat.Standing.SILENT
            && votes.set().contains(heartbeat.member())) {
          turns.noteSilent(heartbeat.member());
        }
      }
      rolls.noteArrived(heartbeat);
    }
  }

  public void words(List<Word> batch) {
    for (Word word : batch) {
      if (words.hold(word, tree.head())) {
        turns.noteWord();
        outbox.tell(new News.WordHeld(word));
      }
    }
  }

  public void roll(Roll roll) {
    heartbeats(List.of(roll.heartbeat()));
    rolls.hold(roll);
  }

  /** F8: it is ignored unless its target is live, so give it again once that is so. */
  @Override
  public void justification(ValidJustification justification) {
    finalizing.receive(justification, genesis().hash());
  }

  /**
   * Exempts a justification's target and its ancestors from the {@link EngineLimits}, for this
   * round.
   */
  public void want(BlockId target) {
    placement.needed().add(target);
  }

  /** The same, for a justification of the current set whose target is not live yet. */
  @Override
  public void await(ValidJustification valid) {
    want(valid.justification().target());
    if (!isConformanceTarget) {
      finalizing.await(valid.justification());
    }
  }

  /** F10: drops the votes of those rounds above r+1 that are not wanted (N7). */
  public void dropRoundsUnless(LongPredicate wanted) {
    votes.dropFutureRoundsUnless(wanted);
  }

  /** N13: how many transactions this node's next blocks may hold. */
  public void limitBlocks(int transactions) {
    authoring.limitBlocks(transactions);
  }

  /** Works out how another node's key should vote. It changes nothing that this node does. */
  public void shadow(Key key) {
    shadow.follow(key);
  }

  /** Has the reason for each vote and each thing dropped told to this listener. */
  public void explainTo(Reasons listener) {
    outbox.explainTo(listener);
  }

  /** For the parts of the engine around consensus, which drop things too. */
  public void dropped(Drop reason, Object what) {
    outbox.reasons().dropped(reason, what);
  }

  // Answers to effects.

  /** A local fault is no verdict, and is not reported here. */
  public void executed(Hash hash, boolean valid) {
    if (!isDiverged()) {
      if (valid && tree.find(hash) instanceof LiveBlock block) {
        pace.noteValid(block);
      }
      tree.giveVerdict(hash, valid);
      placement.executed(hash);
    }
  }

  public void built(UnsealedHeader header) {
    authoring.built(header);
  }

  public void buildFailed() {
    authoring.buildFailed();
  }

  public void persisted() {
    writes.persisted(holder);
  }

  public void signed(SigningResult signatures) {
    writes.signed();
    hold(signatures.repeated(), true);
    hear(hold(signatures.cast(), true));
    heartbeats(signatures.heartbeats());
    words(signatures.words());
    signatures.sealed().forEach(header -> pace.noteSealed(header.slot()));
    signatures.sealed().forEach(this::takeWhole);
  }

  private void takeWhole(Header header) {
    placement.needed().add(header.id());
    header(header);
    body(header.hash());
  }

  /** S3: answers a Persist or a Sign that failed. The node goes on as one without keys. */
  public void signingFailed() {
    keys.fail();
    writes.signingFailed();
  }

  /** S11.1. */
  public void wantKeyChange() {
    writes.wantKeyChange();
  }

  public void keysChanged(Event.KeysChanged change) {
    keys.change(change, freshness);
    if (!change.come().isEmpty()) {
      claims.hearOthersOutAgain();
    }
  }

  /** The second half of F9's Finalize. */
  public void finalized() {
    Justification mark = finalizing.finish(placement);
    writes.finalized();
    Header block = checkpoint().header();
    Position marked = new Position(position().setId(), mark.round());
    clock.follow(block);
    boolean hasFollowedRound = votes.hasFollowed(mark.round());
    progress.noteFinalized();
    claims.noteMark(marked, hasFollowedRound);
    holder.noteFinalized(lastMove, marked);
    votes.noteFinalized(mark);
    if (block.announcement() != null) {
      ValidatorSet before = votes.set();
      votes.enterSet(checkpoint());
      keys.noteSetChanged(before);
      turns.noteSetChanged();
      words.noteSetChanged(votes.set());
      heartbeats.noteSetChanged();
      voting =
          new Voter(genesis.params(), tree, finalizing::destination, votes, keys, shadow, outbox);
      holdSavedVotes();
    }
  }

  /** S3.2: on starting and on entering a set. */
  private void holdSavedVotes() {
    hold(votes.savedVotes(), false);
    keys.repeatLoggedVotes();
  }

  // The rules.

  /** Fires rules until none applies or a write must be waited for. */
  public List<Effect> settle(long timerMillis) {
    tick(timerMillis);
    boolean fired;
    do {
      fired = fireRule();
    } while (fired);
    bodies.giveSurplusBlocksTheirTurns();
    finalizing.raiseAlarms();
    if (isDiverged() || !expiry.hasExpired()) {
      holder.afterRules(voting, isDiverged());
    }
    return takeEffects();
  }

  /**
   * F9: fires the first rule that applies, and says whether one did. A driver that answers every
   * effect before the next call gets exactly the spec's order; {@link #settle} is as late as F10
   * allows.
   */
  public boolean fireRule() {
    if (writes.beginKeyChange()) {
      return true;
    }
    if (isDiverged()) {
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
    return voting.jump() || (!holder.isReading() && sign()) || voting.leave();
  }

  /** Rules 6 to 13. */
  private boolean sign() {
    if (restsSinceMillis != Long.MAX_VALUE) {
      return false;
    }
    return claims.fire()
        || beating.beat()
        || keys.resume()
        || keys.clearResumed()
        || authoring.author(clock.nowMillis(), holder)
        || voting.wake(clock.timerMillis())
        || voting.propose()
        || voting.prevote(clock.timerMillis(), clock.nowMillis() < rivalsDueMillis())
        || voting.precommit(clock.timerMillis())
        || (!isConformanceTarget && speaking.speak());
  }

  private long rivalsDueMillis() {
    return !isConformanceTarget
            && rivals.areCommon()
            && voting.candidate() instanceof LiveBlock candidate
        ? rivals.dueMillis(candidate)
        : Long.MIN_VALUE;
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

  private boolean onlyRelays() {
    return keys.isEmpty() && progress.hasFinalityStalled();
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

  /** Returns those that are newly held. */
  private List<Vote> hold(List<Vote> batch, boolean own) {
    List<Vote> held = new ArrayList<>();
    for (Vote vote : batch) {
      if (!isDiverged() && votes.hold(vote, own)) {
        holder.noteHeld(vote, own);
        shadow.noteHeld(vote);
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
      claims.noteVoiceOf(vote.voter());
      if (vote.ballot().position().round() <= position().round() + 1) {
        turns.noteVoteOf(vote.voter());
      }
    }
  }

  private long decidedNumber() {
    return Math.max(bestMarked().number(), awaitedNumber());
  }

  private int threshold() {
    return votes.set().threshold();
  }

  // Outputs.

  public List<Effect> takeEffects() {
    return outbox.takeEffects();
  }

  public List<News> takeNews() {
    return outbox.takeNews();
  }

  /** Must be taken now and then, once any key is shadowed. */
  public List<ShadowVote> takeShadowVotes() {
    return shadow.takeClosed();
  }

  /** When, on the timer, time alone may next make a rule apply; {@code Long.MAX_VALUE} if never. */
  public long wakeMillis() {
    if (isDiverged() || expiry.hasExpired()) {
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
                upcoming(speaking.dueMillis())),
            Math.min(upcoming(beating.patienceMillis()), upcoming(rivalsDueMillis())));
    long timersMillis =
        Math.min(
            Math.min(keys.nextWaitMillis(), claims.nextWaitMillis()),
            voting.nextTimerMillis(clock.timerMillis()));
    return Math.min(Math.min(blocksMillis, dutiesMillis), timersMillis);
  }

  private long upcoming(long millis) {
    return millis > clock.nowMillis() && millis != Long.MAX_VALUE
        ? clock.timerAt(millis)
        : Long.MAX_VALUE;
  }

  // Queries.

  public SlotClock clock() {
    return clock;
  }

  public Expiry expiry() {
    return expiry;
  }

  @Override
  public Expiry.Standing standing() {
    return expiry.standing();
  }

  /** F13: the next block on the way down from the operator's checkpoint, if one is sought. */
  @Override
  public @Nullable Hash soughtBelowCheckpoint() {
    return expiry.sought();
  }

  @Override
  public boolean isRecent(Header header) {
    return clock.isRecent(header);
  }

  public Freshness freshness() {
    return freshness;
  }

  /** N12: whether the node still waits for a block to echo its challenge. */
  public boolean needsEcho() {
    return progress.needsEcho();
  }

  /** N12.1: what this node's keys need a member to carry into a block. */
  public List<Challenge> unechoedClaims() {
    List<Challenge> unechoed = claims.unechoed();
    return unechoed.isEmpty() || isDiverged() || expiry.hasExpired() || writes.isLoggingClaim()
        ? List.of()
        : unechoed;
  }

  /** N12.1: whether a key of this node beats with its peers' claims. */
  public boolean carriesClaims() {
    return keys.hasAdmittedMember();
  }

  /** N12.1: whether a held heartbeat carries this value, or the head echoes it. */
  public boolean isCarried(Challenge value) {
    return heartbeats.anyCarries(value) || head().echo().contains(value);
  }

  public Header genesis() {
    return genesis;
  }

  /** F and the current set. It is always durable. */
  @Override
  public Checkpoint checkpoint() {
    return finalizing.checkpoint();
  }

  /** F8: the best block that the current set is known to have decided, or else F. */
  @Override
  public Header bestMarked() {
    return finalizing.bestMarked();
  }

  /** The number of a block that the current set has decided and that is not live, or else 0. */
  public long awaitedNumber() {
    return finalizing.awaitedNumber();
  }

  /** Once the node has diverged, no clock moves it (D3). */
  @Override
  public Header head() {
    return headBlock().header;
  }

  private LiveBlock headBlock() {
    return isDiverged() ? progress.notedHead() : tree.head();
  }

  /** What this node will probably be asked to build when the next slot starts, if anything. */
  public Effect.@Nullable Build likelyBuild() {
    return isDiverged() || !isCaughtUp() ? null : authoring.likelyBuild();
  }

  public Position position() {
    return votes.position();
  }

  /** S9. */
  public boolean isCaughtUp() {
    return progress.isCaughtUp();
  }

  @Override
  public boolean isDiverged() {
    return finalizing.hasDiverged();
  }

  /** F's header, or a live, dead or waiting one. */
  @Override
  public @Nullable Header findHeader(Hash hash) {
    return placement.findHeader(hash);
  }

  @Override
  public BlockStatus statusOf(Hash hash) {
    return placement.statusOf(hash);
  }

  /** The block of this number from F to the head. */
  @Override
  public @Nullable Header headChainAt(long number) {
    LiveBlock block = headBlock().ancestorAt(number);
    return block.number() == number ? block.header : null;
  }

  /** B2: the set that authors the children of F or of a live block. */
  public @Nullable ValidatorSet authorsAfter(Hash hash) {
    LiveBlock block = tree.find(hash);
    return block == null ? null : block.nextAuthors;
  }

  /** F8: whether this is F or a live block, and its children are the current set's to finalize. */
  @Override
  public boolean areChildrenInCurrentSet(Hash hash) {
    return tree.find(hash) instanceof LiveBlock block && block.areChildrenInCurrentSet();
  }

  /** The sets that valid blocks above F announce (N5). */
  public List<ValidatorSet> announcedSets() {
    return tree.changeBlocks().stream()
        .filter(LiveBlock::isValid)
        .map(block -> block.nextAuthors)
        .toList();
  }

  /** Whether the vote is worth checking. */
  public boolean wouldHold(Vote vote) {
    return !isDiverged() && votes.wouldHold(vote);
  }

  public boolean wouldHold(Heartbeat heartbeat) {
    return heartbeats.wouldHold(heartbeat);
  }

  public boolean wouldHold(Word word) {
    return words.wouldHold(word, tree.head());
  }

  /** B2, for a child of the head in a slot that is about to begin. */
  public List<Key> authorsOf(long slot) {
    return words.authorsOf(slot, tree.head());
  }

  public boolean isOwn(Key key) {
    return keys.holds(key);
  }

  public boolean wouldHold(Roll roll) {
    return rolls.wouldHold(roll);
  }

  /** One round of the current set, by kind and target. */
  public List<TargetVotes> heldVotes(long round) {
    return votes.targets(round);
  }

  public List<Heartbeat> heldHeartbeats() {
    return heartbeats.all();
  }

  /** S7: the held heartbeats of keys that are not members. */
  public List<Heartbeat> heldCalls() {
    return heartbeats.calls();
  }

  public boolean isIncoming(Key key) {
    return heartbeats.isIncoming(key);
  }

  /** N6: the targets of held votes, and the parents of waiting headers, that are not held. */
  @Override
  public List<BlockId> missingHeaders() {
    return placement.missingHeaders(progress.hasFinalityStalled());
  }

  @Override
  public List<TargetVotes> heldVotes() {
    return votes.rounds().stream().flatMap(round -> votes.targets(round).stream()).toList();
  }

  /** Whether a vote, a justification or the saved rounds need this header (F10). */
  @Override
  public boolean needs(BlockId block) {
    return placement.needed().contains(block);
  }

  /** N6: live blocks whose bodies are wanted, parents first. */
  @Override
  public List<Header> missingBodies() {
    return bodies.all().stream().map(block -> block.header).toList();
  }

  @Override
  public boolean wantsBody(Hash hash) {
    return tree.find(hash) instanceof LiveBlock block && bodies.contains(block);
  }

  /** Whether a mark, or more than f members' votes, are on this live block or above it. */
  @Override
  public boolean isBacked(Hash hash) {
    return tree.find(hash) instanceof LiveBlock block && isBacked(block);
  }

  private boolean isNeeded(LiveBlock block) {
    return needs(block.header.id()) || isBacked(block);
  }

  private boolean isBacked(LiveBlock block) {
    return votes.hasHonestBacker(block) || finalizing.isMarkedFromAbove(block);
  }

  /** The position with the votes of every held round, which is what C5's restart keeps. */
  public SavedRounds allHeldRounds() {
    return votes.save(Long.MAX_VALUE);
  }

  public List<Header> liveAndDeadHeaders() {
    Stream<Header> live = tree.blocks().stream().skip(1).map(block -> block.header);
    return Stream.concat(live, placement.deadHeaders().stream()).toList();
  }

  /** N17.1: whether none of the node's keys is silent or listening. */
  public boolean areKeysAtWork() {
    return keys.areAtWork();
  }

  public Reasons reasons() {
    return outbox.reasons();
  }

  public List<KeyState> keyStates() {
    return keys.states();
  }

  /** R5.3: whether the node itself holds so many keys that nothing is finalized without it. */
  public boolean isSufficient() {
    return holder instanceof OwnKeys
        && keys.size() >= checkpoint().set().threshold()
        && keyStates().stream().filter(key -> key.member() && key.voting()).count()
            >= checkpoint().set().threshold();
  }

  /** Takes time in proportion to the tree and the set, so it is not for every input. */
  public ConsensusStatus status() {
    return new ConsensusStatus(
        head(),
        checkpoint(),
        position(),
        isCaughtUp(),
        expiry.standing(),
        isDiverged() || isOnTrial,
        !keys.hasFailed() && !isDiverged() && !isOnTrial,
        keys.states(),
        List.of(
            ConsensusStatus.RoundTally.of(votes, VoteKind.PREVOTE),
            ConsensusStatus.RoundTally.of(votes, VoteKind.PRECOMMIT)),
        votes.restsOnRejected(),
        ConsensusStatus.Tip.allOf(tree),
        heartbeats.beating(),
        clock.slot(),
        clock.ledMillis(),
        clock.satOutMillis());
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
}
