package kestrel.engine.consensus;

import java.util.function.Function;
import kestrel.crypto.Key;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.Outbox;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.AuthorTurns;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.ExecutionOrder;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.forkchoice.Freshness;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.forkchoice.ImportPace;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.LiveHeaderBudget;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.forkchoice.WantedBodies;
import kestrel.engine.forkchoice.WordPool;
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
import kestrel.engine.validator.SavedHeaders;
import kestrel.engine.validator.SealRules;
import kestrel.engine.validator.ShadowVoter;
import kestrel.engine.validator.Voter;
import kestrel.engine.validator.WriteSequencer;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Checkpoint;

/** The wiring: the parts of one node's consensus, and what each may ask of those built after it. */
final class ConsensusParts {
  final Header genesis;
  final SlotClock clock;
  final Freshness freshness;
  final ChainProgress progress;
  final HeartbeatSender beating;
  final Outbox outbox = new Outbox();
  final WordPool words;
  final ImportPace pace;
  final AuthorTurns turns;
  final BlockTree tree;
  final HeaderAdmission placement;
  final LiveHeaderBudget budget;
  final Expiry expiry;
  final WantedBodies bodies;
  final ExecutionOrder executions;
  final VotePool votes;
  final HeartbeatPool heartbeats;
  final RollPool rolls;
  final SavedHeaders savedHeaders;
  final WriteSequencer writes;
  final LocalValidators keys;
  final SealRules seals;
  final ClaimRules claims;
  final Rest rest;
  final ShadowVoter shadow;
  final BlockAuthor authoring;
  final Finalizer finalizing;
  final KeyHolder holder;

  private Voter voting;

  ConsensusParts(
      StartState start, EngineLimits limits, Function<KeyHolder.Parts, KeyHolder> newHolder) {
    Checkpoint checkpoint = start.finalized();
    genesis = start.genesis();

    // The blocks: which are held, and which is the head.
    clock = new SlotClock(genesis.params(), start.startedMillis(), checkpoint.header());
    freshness = new Freshness(start.challenge());
    words = new WordPool(genesis, clock, this::isOwn);
    turns = new AuthorTurns(genesis, clock, words, this::threshold);
    tree = new BlockTree(checkpoint, clock, turns, freshness);
    progress = new ChainProgress(genesis.params(), tree, clock, start.launch() && clock.slot() < 0);
    placement = new HeaderAdmission(genesis, limits, tree, outbox);

    // What other validators have signed.
    votes = new VotePool(start, limits, tree, placement, outbox);
    heartbeats = new HeartbeatPool(genesis.params(), clock, tree, votes, outbox, this::onlyRelays);
    rolls = new RollPool(genesis.params(), clock, freshness, votes, heartbeats, outbox);

    // This node's own keys, and the writes that come before each signature.
    savedHeaders = new SavedHeaders(tree, placement);
    writes = new WriteSequencer(votes, savedHeaders, outbox);
    keys = new LocalValidators(start, clock, tree, progress, votes, heartbeats, rolls, writes);
    beating =
        new HeartbeatSender(
            start, clock, freshness, tree, progress, votes, heartbeats, rolls, keys);
    seals = new SealRules(clock, tree, progress, votes, heartbeats, keys);
    claims =
        new ClaimRules(genesis.params(), clock, tree, progress, votes, heartbeats, keys, seals);
    pace = new ImportPace(genesis.params(), tree, clock, this::areOthersAhead);
    rest = new Rest(clock, claims);
    shadow = new ShadowVoter(votes);
    authoring = new BlockAuthor(genesis, tree, turns, keys, seals, heartbeats, outbox);

    // Finality, and the work that it makes urgent.
    expiry = new Expiry(tree, clock);
    finalizing = new Finalizer(checkpoint, tree, votes, expiry, outbox);
    budget = new LiveHeaderBudget(genesis, limits, tree, clock, this::isNeeded, outbox);
    bodies = new WantedBodies(genesis.params(), tree, clock, this::isBacked, this::decidedNumber);
    executions = new ExecutionOrder(tree, clock, limits, this::isBacked);
    voting = newVoter();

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
  }

  /** Each set has its own. */
  Voter voting() {
    return voting;
  }

  /** S16: F has become a change block, and so the set that it announces takes over. */
  void enterNextSet() {
    ValidatorSet before = votes.set();
    votes.enterSet(finalizing.checkpoint());
    keys.noteSetChanged(before);
    turns.noteSetChanged();
    words.noteSetChanged(votes.set());
    heartbeats.noteSetChanged();
    voting = newVoter();
  }

  boolean isBacked(LiveBlock block) {
    return votes.hasHonestBacker(block) || finalizing.isMarkedFromAbove(block);
  }

  private boolean areOthersAhead(LiveBlock block) {
    return block.header.number() <= decidedNumber() || votes.isBackedByHalf(block);
  }

  private Voter newVoter() {
    return new Voter(genesis.params(), tree, finalizing::destination, votes, keys, shadow, outbox);
  }

  private boolean isNeeded(LiveBlock block) {
    return placement.needed().contains(block.header.id()) || isBacked(block);
  }

  private boolean isOwn(Key key) {
    return keys.holds(key);
  }

  private boolean onlyRelays() {
    return keys.isEmpty() && progress.hasFinalityStalled();
  }

  private long decidedNumber() {
    return Math.max(finalizing.bestMarked().number(), finalizing.awaitedNumber());
  }

  private int threshold() {
    return votes.set().threshold();
  }
}
