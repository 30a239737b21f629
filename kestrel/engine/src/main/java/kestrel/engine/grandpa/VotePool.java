package kestrel.engine.grandpa;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.Drop;
import kestrel.engine.api.Effect;
import kestrel.engine.api.EngineLimits;
import kestrel.engine.api.News;
import kestrel.engine.api.Outbox;
import kestrel.engine.api.StartState;
import kestrel.engine.forkchoice.BlockTree;
import kestrel.engine.forkchoice.HeaderAdmission;
import kestrel.engine.forkchoice.LiveBlock;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.signing.SavedRounds;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Checkpoint;
import kestrel.protocol.vote.Equivocation;
import kestrel.protocol.vote.FinalityProof;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import org.jspecify.annotations.Nullable;

/** F1 and F2: the current set, this node's position in it, and the votes that it holds. */
public final class VotePool {
  private static final class Round {
    final Map<VoteKind, Tally> tallies = new EnumMap<>(VoteKind.class);
    @Nullable RoundState view;
    long viewedAtVersion;

    /** It has an own or a saved vote, which no peer may have, and which cannot be cast again. */
    boolean mustKeep;

    Tally tally(VoteKind kind) {
      return tallies.computeIfAbsent(kind, _ -> new Tally());
    }

    int size() {
      return tallies.values().stream().mapToInt(tally -> tally.votes().size()).sum();
    }
  }

  private final EngineLimits limits;
  private final BlockTree tree;
  private final HeaderAdmission placement;
  private final Outbox outbox;
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private ValidatorSet set;
  private Position position;
  private FinalityProof proof;

  /**
   * The blocks that have an honest backer. It is worked out again when votes or the tree change.
   */
  private @Nullable Set<LiveBlock> backed;

  private long backedAtVersion;

  /** G3: an honest member has voted for a block this high. Noted only when that is out of reach. */
  private long votedNumber;

  /** S3.2: what an earlier run saved. */
  private final @Nullable SavedRounds saved;

  public VotePool(
      StartState start,
      EngineLimits limits,
      BlockTree tree,
      HeaderAdmission placement,
      Outbox outbox) {
    this.set = start.finalized().set();
    this.position = new Position(start.finalized().setId(), 1);
    this.proof = start.proof();
    this.saved = start.rounds();
    this.limits = limits;
    this.tree = tree;
    this.placement = placement;
    this.outbox = outbox;
  }

  public ValidatorSet set() {
    return set;
  }

  public Position position() {
    return position;
  }

  public Key primary(long round) {
    return set.member((int) (round % set.size()));
  }

  /** F2, but for the signature. Whoever is told no drops the vote, so the reason is noted here. */
  public boolean wouldHold(Vote vote) {
    Drop reason = reasonToDrop(vote);
    if (reason != null) {
      outbox.reasons().dropped(reason, vote);
    }
    return reason == null;
  }

  private @Nullable Drop reasonToDrop(Vote vote) {
    Ballot ballot = vote.ballot();
    long number = ballot.position().round();
    int member = set.indexOf(vote.voter());
    if (ballot.position().setId() != position.setId()) {
      return Drop.VOTE_OTHER_SET;
    }
    if (member < 0) {
      return Drop.VOTE_NOT_A_MEMBER;
    }
    if (number < position.round() - 1) {
      return Drop.VOTE_OLD_ROUND;
    }
    Tally tally = tally(number, ballot.kind());
    if (ballot.kind() != VoteKind.PROPOSAL) {
      return tally.hasRoomFor(member, ballot.target()) ? null : Drop.VOTE_SURPLUS;
    }
    if (!vote.voter().equals(primary(number))) {
      return Drop.VOTE_NOT_PRIMARY;
    }
    return tally.hasVoted(member) ? Drop.VOTE_SURPLUS : null;
  }

  /** Says whether the vote is newly held. */
  public boolean hold(Vote vote, boolean own) {
    if (!wouldHold(vote)) {
      return false;
    }
    Ballot ballot = vote.ballot();
    if (!rounds.containsKey(ballot.position().round())) {
      makeRoomForRound();
    }
    Round round = rounds.computeIfAbsent(ballot.position().round(), _ -> new Round());
    boolean wasCredible = isCredible(ballot.position().round());
    Vote earlier = round.tally(ballot.kind()).add(set.indexOf(vote.voter()), vote);
    if (isOutOfReach(ballot.target().number()) && ballot.target().number() > votedNumber) {
      votedNumber =
          Math.max(votedNumber, round.tally(ballot.kind()).numberNamedByOver(set.tolerated()));
    }
    round.view = null;
    backed = null;
    round.mustKeep |= own || isSaved(ballot.position().round());
    if (!wasCredible && isCredible(ballot.position().round())) {
      needOnlyWhatIsNamed();
    } else if (wasCredible) {
      placement.needed().addForVote(ballot.target());
    }
    outbox.tell(new News.VoteHeld(vote, own));
    if (earlier != null && !ballot.kind().isPass()) {
      outbox.ask(new Effect.Equivocated(new Equivocation.DoubleVote(earlier, vote)));
    }
    return true;
  }

  /** G3: honest members vote beyond this node's reach, so they have finalized more than it has. */
  public boolean isOutrun() {
    return isOutOfReach(votedNumber);
  }

  private boolean isOutOfReach(long number) {
    return number > tree.finalized().number() + Ballot.REACH_BLOCKS;
  }

  public boolean holdsRoundOf(Ballot vote) {
    return vote.position().setId() == position.setId()
        && rounds.containsKey(vote.position().round());
  }

  /** The rounds that hold any vote, lowest first. */
  public NavigableSet<Long> rounds() {
    return rounds.navigableKeySet();
  }

  public Tally tally(long round, VoteKind kind) {
    Round held = rounds.get(round);
    return held == null ? new Tally() : held.tally(kind);
  }

  /** S4: whether the node is past that round, or holds a quorum's precommits of it. */
  public boolean hasFollowed(long round) {
    return round < position().round()
        || tally(round, VoteKind.PRECOMMIT).voterCount() >= set().threshold();
  }

  public List<TargetVotes> targets(long round) {
    List<TargetVotes> targets = new ArrayList<>();
    for (VoteKind kind : VoteKind.values()) {
      targets.addAll(tally(round, kind).targets());
    }
    return targets;
  }

  /** The blocks that held votes name, but for those of far rounds in which few have voted (N6). */
  private List<BlockId> named() {
    return rounds().stream()
        .filter(this::isCredible)
        .flatMap(round -> targets(round).stream())
        .map(target -> target.ballot().target())
        .distinct()
        .toList();
  }

  /** Whether more than f members name this block or a descendant, in one round and kind. */
  public boolean hasHonestBacker(LiveBlock block) {
    if (backed == null || backedAtVersion != placement.version()) {
      backed = new HashSet<>();
      backedAtVersion = placement.version();
      for (Round round : rounds.values()) {
        for (Tally tally : round.tallies.values()) {
          addBacked(tally, set.tolerated() + 1, backed);
        }
      }
    }
    return backed.contains(block);
  }

  /** The same for at least half of the members. */
  public boolean isBackedByHalf(LiveBlock block) {
    Set<LiveBlock> found = new HashSet<>();
    for (Round round : rounds.values()) {
      round.tallies.values().forEach(tally -> addBacked(tally, Math.ceilDiv(set.size(), 2), found));
    }
    return found.contains(block);
  }

  public SavedRounds save(long lastRound) {
    List<Vote> votes = new ArrayList<>();
    for (Round round : rounds.headMap(lastRound, true).values()) {
      round.tallies.values().forEach(tally -> votes.addAll(tally.votes()));
    }
    return new SavedRounds(tree.finalized().number(), position, List.copyOf(votes), proof);
  }

  /** Whether an earlier run had a higher F. A save would then lose the way back to it (S3.2). */
  public boolean isBelowSaved() {
    return saved != null && saved.finalizedNumber() > tree.finalized().number();
  }

  /** Those by which an earlier run came to an F that this one has yet to reach. */
  List<Justification> savedJustifications() {
    return isBelowSaved() ? requireNonNull(saved).proof().justifications() : List.of();
  }

  /** The votes that an earlier run saved, if they are of the current set. */
  public List<Vote> savedVotes() {
    return saved != null && saved.position().setId() == position.setId()
        ? saved.votes()
        : List.of();
  }

  /** The round that an earlier run had reached, once F is as high as it was then. Otherwise 0. */
  public long savedRound() {
    return saved != null && saved.position().setId() == position.setId() && !isBelowSaved()
        ? saved.position().round()
        : 0;
  }

  private boolean isSaved(long round) {
    return !savedVotes().isEmpty()
        && Math.abs(requireNonNull(saved).position().round() - round) <= 1;
  }

  /**
   * Whether this round's ghost, or the last round's estimate, is a block that this node rejects.
   * Nobody who rejects it can then vote the round to its end (F5, rule 13).
   */
  public boolean restsOnRejected() {
    long round = position().round();
    return (view(round).ghost() instanceof LiveBlock ghost && ghost.rejected != null)
        || view(round - 1).estimate().rejected != null;
  }

  /** F4, worked out again only if the round or the tree has changed. */
  public RoundState view(long number) {
    Round round = rounds.get(number);
    if (round == null) {
      return RoundState.withoutGhost(tree.finalized(), null);
    }
    if (round.view == null || round.viewedAtVersion != placement.version()) {
      VoteGraph prevotes = graphOf(round, VoteKind.PREVOTE, VoteKind.PASSED_PREVOTE);
      VoteGraph precommits = graphOf(round, VoteKind.PRECOMMIT, VoteKind.PASSED_PRECOMMIT);
      Decision decision = graphOf(round, VoteKind.PRECOMMIT).bestDecided();
      round.view = RoundState.of(prevotes, precommits, decision, tree.finalized(), set);
      round.viewedAtVersion = placement.version();
    }
    return round.view;
  }

  private VoteGraph graphOf(Round round, VoteKind... kinds) {
    return new VoteGraph(Stream.of(kinds).map(round::tally).toList(), placement, tree, set);
  }

  public void enterRound(long round) {
    position = new Position(position.setId(), round);
    rounds.headMap(round - 1).clear();
    needOnlyWhatIsNamed();
  }

  /** F has moved, which also brings more votes within reach. */
  public void noteFinalized(Justification mark) {
    proof = proof.movedTo(tree.finalized().header, mark);
    needOnlyWhatIsNamed();
  }

  public void enterSet(Checkpoint checkpoint) {
    set = checkpoint.set();
    position = new Position(checkpoint.setId(), 1);
    rounds.clear();
    needOnlyWhatIsNamed();
  }

  /** F10. */
  public void dropFutureRoundsUnless(LongPredicate wanted) {
    for (long number : List.copyOf(futureRounds().keySet())) {
      if (!requireNonNull(rounds.get(number)).mustKeep && !wanted.test(number)) {
        dropRound(number);
      }
    }
  }

  private void makeRoomForRound() {
    Map<Long, Round> future = futureRounds();
    if (rounds.size() >= limits.futureRounds() && future.size() >= limits.futureRounds()) {
      future.entrySet().stream()
          .filter(round -> !round.getValue().mustKeep)
          .min(Comparator.comparingInt(round -> round.getValue().size()))
          .map(Map.Entry::getKey)
          .ifPresent(this::dropRound);
    }
  }

  private void dropRound(long number) {
    rounds.remove(number);
    outbox.reasons().dropped(Drop.ROUND_NO_ROOM, number);
    needOnlyWhatIsNamed();
  }

  private Map<Long, Round> futureRounds() {
    return rounds.tailMap(position.round() + 1, false);
  }

  private void needOnlyWhatIsNamed() {
    backed = null;
    placement.needed().keepOnlyForVotes(named());
  }

  /**
   * A member has no end of later rounds, and so could exempt any number of blocks from the limits.
   */
  private boolean isCredible(long number) {
    Round round = requireNonNull(rounds.get(number));
    return number <= position.round() + 1
        || round.mustKeep
        || round.tallies.values().stream().anyMatch(this::hasHonestVoter);
  }

  private boolean hasHonestVoter(Tally tally) {
    return tally.voterCount() > set.tolerated();
  }

  /** Hands each block's backers down to its parent, from the highest block to F. */
  private void addBacked(Tally tally, int least, Set<LiveBlock> found) {
    NavigableMap<LiveBlock, BitSet> backers = new TreeMap<>(LiveBlock.BEST_FIRST);
    for (TargetVotes target : hasHonestVoter(tally) ? tally.targets() : List.<TargetVotes>of()) {
      if (tree.live(target.ballot().target()) instanceof LiveBlock named) {
        backers.computeIfAbsent(named, _ -> new BitSet()).or(target.members());
      }
    }
    while (backers.pollFirstEntry() instanceof Map.Entry<LiveBlock, BitSet> highest) {
      LiveBlock block = highest.getKey();
      if (highest.getValue().cardinality() >= least) {
        found.add(block);
      }
      if (!block.isFinalized()) {
        backers.computeIfAbsent(block.parent(), _ -> new BitSet()).or(highest.getValue());
      }
    }
  }
}
