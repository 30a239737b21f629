package kestrel.engine.consensus;

import java.util.List;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.api.Effect;
import kestrel.engine.api.Reasons;
import kestrel.engine.forkchoice.Expiry;
import kestrel.engine.forkchoice.Freshness;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.grandpa.TargetVotes;
import kestrel.engine.validator.KeyState;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Roll;
import org.jspecify.annotations.Nullable;

/**
 * The queries: what sync, gossip and the node's monitors may ask of consensus. Whoever holds only
 * this type can give no input, and fire no rule.
 */
public abstract sealed class ConsensusView implements SyncView permits Consensus {
  final ConsensusParts parts;

  ConsensusView(ConsensusParts parts) {
    this.parts = parts;
  }

  public SlotClock clock() {
    return parts.clock;
  }

  public Expiry expiry() {
    return parts.expiry;
  }

  @Override
  public Expiry.Standing standing() {
    return parts.expiry.standing();
  }

  /** F13: the next block on the way down from the operator's checkpoint, if one is sought. */
  @Override
  public @Nullable Hash soughtBelowCheckpoint() {
    return parts.expiry.sought();
  }

  @Override
  public boolean isRecent(Header header) {
    return parts.clock.isRecent(header);
  }

  public Freshness freshness() {
    return parts.freshness;
  }

  /** N12: whether the node still waits for a block to echo its challenge. */
  public boolean needsEcho() {
    return parts.progress.needsEcho();
  }

  /** N12.1: what this node's keys need a member to carry into a block. */
  public List<Challenge> unechoedClaims() {
    List<Challenge> unechoed = parts.claims.unechoed();
    return unechoed.isEmpty()
            || isDiverged()
            || parts.expiry.hasExpired()
            || parts.writes.isLoggingClaim()
        ? List.of()
        : unechoed;
  }

  /** N12.1: whether a key of this node beats with its peers' claims. */
  public boolean carriesClaims() {
    return parts.keys.hasAdmittedMember();
  }

  /** N12.1: whether a held heartbeat carries this value, or the head echoes it. */
  public boolean isCarried(Challenge value) {
    return parts.heartbeats.anyCarries(value) || head().echo().contains(value);
  }

  public Header genesis() {
    return parts.genesis;
  }

  /** F and the current set. It is always durable. */
  @Override
  public Checkpoint checkpoint() {
    return parts.finalizing.checkpoint();
  }

  /** F8: the best block that the current set is known to have decided, or else F. */
  @Override
  public Header bestMarked() {
    return parts.finalizing.bestMarked();
  }

  /** The number of a block that the current set has decided and that is not live, or else 0. */
  public long awaitedNumber() {
    return parts.finalizing.awaitedNumber();
  }

  /** Once the node has diverged, no clock moves it (D3). */
  @Override
  public Header head() {
    return headBlock().header;
  }

  private LiveBlock headBlock() {
    return isDiverged() ? parts.progress.notedHead() : parts.tree.head();
  }

  /** What this node will probably be asked to build when the next slot starts, if anything. */
  public Effect.@Nullable Build likelyBuild() {
    return isDiverged() || !isCaughtUp() ? null : parts.authoring.likelyBuild();
  }

  public Position position() {
    return parts.votes.position();
  }

  /** S9. */
  public boolean isCaughtUp() {
    return parts.progress.isCaughtUp();
  }

  @Override
  public boolean isDiverged() {
    return parts.finalizing.hasDiverged();
  }

  /** F's header, or a live, dead or waiting one. */
  @Override
  public @Nullable Header findHeader(Hash hash) {
    return parts.placement.findHeader(hash);
  }

  @Override
  public BlockStatus statusOf(Hash hash) {
    return parts.placement.statusOf(hash);
  }

  /** The block of this number from F to the head. */
  @Override
  public @Nullable Header headChainAt(long number) {
    LiveBlock block = headBlock().ancestorAt(number);
    return block.number() == number ? block.header : null;
  }

  /** B2: the set that authors the children of F or of a live block. */
  public @Nullable ValidatorSet authorsAfter(Hash hash) {
    LiveBlock block = parts.tree.find(hash);
    return block == null ? null : block.nextAuthors;
  }

  /** F8: whether this is F or a live block, and its children are the current set's to finalize. */
  @Override
  public boolean areChildrenInCurrentSet(Hash hash) {
    return parts.tree.find(hash) instanceof LiveBlock block && block.areChildrenInCurrentSet();
  }

  /** The sets that valid blocks above F announce (N5). */
  public List<ValidatorSet> announcedSets() {
    return parts.tree.changeBlocks().stream()
        .filter(LiveBlock::isValid)
        .map(block -> block.nextAuthors)
        .toList();
  }

  /** Whether the vote is worth checking. */
  public boolean wouldHold(Vote vote) {
    return !isDiverged() && parts.votes.wouldHold(vote);
  }

  public boolean wouldHold(Heartbeat heartbeat) {
    return parts.heartbeats.wouldHold(heartbeat);
  }

  public boolean wouldHold(Word word) {
    return parts.words.wouldHold(word, parts.tree.head());
  }

  /** B2, for a child of the head in a slot that is about to begin. */
  public List<Key> authorsOf(long slot) {
    return parts.words.authorsOf(slot, parts.tree.head());
  }

  public boolean isOwn(Key key) {
    return parts.keys.holds(key);
  }

  public boolean wouldHold(Roll roll) {
    return parts.rolls.wouldHold(roll);
  }

  /** One round of the current set, by kind and target. */
  public List<TargetVotes> heldVotes(long round) {
    return parts.votes.targets(round);
  }

  public List<Heartbeat> heldHeartbeats() {
    return parts.heartbeats.all();
  }

  /** S7: the held heartbeats of keys that are not members. */
  public List<Heartbeat> heldCalls() {
    return parts.heartbeats.calls();
  }

  public boolean isIncoming(Key key) {
    return parts.heartbeats.isIncoming(key);
  }

  /** N6: the targets of held votes, and the parents of waiting headers, that are not held. */
  @Override
  public List<BlockId> missingHeaders() {
    return parts.placement.missingHeaders(parts.progress.hasFinalityStalled());
  }

  @Override
  public List<TargetVotes> heldVotes() {
    return parts.votes.rounds().stream()
        .flatMap(round -> parts.votes.targets(round).stream())
        .toList();
  }

  /** Whether a vote, a justification or the saved rounds need this header (F10). */
  @Override
  public boolean needs(BlockId block) {
    return parts.placement.needed().contains(block);
  }

  /** N6: live blocks up to this number whose bodies are wanted, parents first. */
  @Override
  public List<Header> missingBodies(long highest) {
    return parts.bodies.upTo(highest).stream().map(block -> block.header).toList();
  }

  @Override
  public boolean wantsBody(Hash hash) {
    return parts.tree.find(hash) instanceof LiveBlock block && parts.bodies.contains(block);
  }

  /** Whether a mark, or more than f members' votes, are on this live block or above it. */
  @Override
  public boolean isBacked(Hash hash) {
    return parts.tree.find(hash) instanceof LiveBlock block && parts.isBacked(block);
  }

  /** The position with the votes of every held round, which is what C5's restart keeps. */
  public SavedRounds allHeldRounds() {
    return parts.votes.save(Long.MAX_VALUE);
  }

  public List<Header> liveAndDeadHeaders() {
    Stream<Header> live = parts.tree.blocks().stream().skip(1).map(block -> block.header);
    return Stream.concat(live, parts.placement.deadHeaders().stream()).toList();
  }

  /** N17.1: whether none of the node's keys is silent or listening. */
  public boolean areKeysAtWork() {
    return parts.keys.areAtWork();
  }

  public Reasons reasons() {
    return parts.outbox.reasons();
  }

  public List<KeyState> keyStates() {
    return parts.keys.states();
  }

  /** R5.3: whether the node itself holds so many keys that nothing is finalized without it. */
  public boolean isSufficient() {
    return parts.holder.servesOneNode()
        && parts.keys.size() >= checkpoint().set().threshold()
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
        parts.expiry.standing(),
        isDiverged() || parts.rest.isRechecking(),
        !parts.keys.hasFailed() && !isDiverged() && !parts.rest.isRechecking(),
        parts.keys.states(),
        List.of(
            ConsensusStatus.RoundTally.of(parts.votes, VoteKind.PREVOTE),
            ConsensusStatus.RoundTally.of(parts.votes, VoteKind.PRECOMMIT)),
        parts.votes.restsOnRejected(),
        ConsensusStatus.Tip.allOf(parts.tree),
        parts.heartbeats.beating(),
        parts.clock.slot(),
        parts.clock.ledMillis(),
        parts.clock.satOutMillis());
  }
}
