package kestrel.consensus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import kestrel.codec.Ballot;
import kestrel.codec.BlockId;
import kestrel.codec.Position;
import kestrel.codec.ValidatorSet;
import kestrel.codec.Vote;
import kestrel.codec.VoteKind;
import kestrel.crypto.Key;
import org.jspecify.annotations.Nullable;

/** F1 and F2: the current set, this node's position in it, and the votes that it holds. */
final class HeldVotes {
  private static final class Round {
    final Map<VoteKind, Tally> tallies = new EnumMap<>(VoteKind.class);
    @Nullable RoundView view;
    long viewedAtVersion;

    /** No peer may have that vote, and its key may not cast another, so the round must be kept. */
    boolean hasOwnVote;

    Tally tally(VoteKind kind) {
      return tallies.computeIfAbsent(kind, _ -> new Tally());
    }

    int size() {
      return tallies.values().stream().mapToInt(tally -> tally.votes().size()).sum();
    }
  }

  private final Limits limits;
  private final BlockTree tree;
  private final Placement placement;
  private final Outbox outbox;
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private ValidatorSet set;
  private Position position;

  HeldVotes(
      ValidatorSet set,
      Position position,
      Limits limits,
      BlockTree tree,
      Placement placement,
      Outbox outbox) {
    this.set = set;
    this.position = position;
    this.limits = limits;
    this.tree = tree;
    this.placement = placement;
    this.outbox = outbox;
  }

  ValidatorSet set() {
    return set;
  }

  Position position() {
    return position;
  }

  Key primary(long round) {
    return set.member((int) (round % set.size()));
  }

  /** F2, but for the signature. */
  boolean wouldHold(Vote vote) {
    Ballot ballot = vote.ballot();
    long number = ballot.position().round();
    int member = set.indexOf(vote.voter());
    if (member < 0
        || ballot.position().setId() != position.setId()
        || number < position.round() - 1) {
      return false;
    }
    Tally tally = tally(number, ballot.kind());
    return ballot.kind() == VoteKind.PROPOSAL
        ? vote.voter().equals(primary(number)) && !tally.hasVoted(member)
        : tally.hasRoomFor(member, ballot.target());
  }

  /** Says whether the vote is newly held. */
  boolean hold(Vote vote, boolean own) {
    if (!wouldHold(vote)) {
      return false;
    }
    Ballot ballot = vote.ballot();
    if (!rounds.containsKey(ballot.position().round())) {
      makeRoomForRound();
    }
    Round round = rounds.computeIfAbsent(ballot.position().round(), _ -> new Round());
    Vote earlier = round.tally(ballot.kind()).add(set.indexOf(vote.voter()), vote);
    round.view = null;
    round.hasOwnVote |= own;
    placement.need(ballot.target().hash());
    outbox.tell(new News.VoteHeld(vote, own));
    if (earlier != null) {
      outbox.ask(new Effect.Equivocated(new Evidence.DoubleVote(earlier, vote)));
    }
    return true;
  }

  boolean holdsRoundOf(Ballot vote) {
    return vote.position().setId() == position.setId()
        && rounds.containsKey(vote.position().round());
  }

  /** The rounds that hold any vote, lowest first. */
  NavigableSet<Long> rounds() {
    return rounds.navigableKeySet();
  }

  Tally tally(long round, VoteKind kind) {
    Round held = rounds.get(round);
    return held == null ? new Tally() : held.tally(kind);
  }

  List<TargetVotes> targets(long round) {
    List<TargetVotes> targets = new ArrayList<>();
    for (VoteKind kind : VoteKind.values()) {
      targets.addAll(tally(round, kind).targets());
    }
    return targets;
  }

  /** Every block that a held vote names. */
  List<BlockId> named() {
    return rounds().stream()
        .flatMap(round -> targets(round).stream())
        .map(target -> target.ballot().target())
        .distinct()
        .toList();
  }

  SavedRounds save(long lastRound) {
    List<Vote> votes = new ArrayList<>();
    for (Round round : rounds.headMap(lastRound, true).values()) {
      round.tallies.values().forEach(tally -> votes.addAll(tally.votes()));
    }
    return new SavedRounds(position, List.copyOf(votes));
  }

  /** F4, worked out again only if the round or the tree has changed. */
  RoundView view(long number) {
    Round round = rounds.get(number);
    if (round == null) {
      return RoundView.withoutGhost(tree.finalized(), null);
    }
    if (round.view == null || round.viewedAtVersion != placement.version()) {
      Count prevotes = new Count(round.tally(VoteKind.PREVOTE), placement, tree, set);
      Count precommits = new Count(round.tally(VoteKind.PRECOMMIT), placement, tree, set);
      round.view = RoundView.of(prevotes, precommits, tree.finalized(), set);
      round.viewedAtVersion = placement.version();
    }
    return round.view;
  }

  void enterRound(long round) {
    position = new Position(position.setId(), round);
    rounds.headMap(round - 1).clear();
    needOnlyWhatIsNamed();
  }

  void enterSet(Checkpoint checkpoint) {
    set = checkpoint.set();
    position = new Position(checkpoint.setId(), 1);
    rounds.clear();
    needOnlyWhatIsNamed();
  }

  /** F10. */
  void dropFutureRoundsUnless(LongPredicate wanted) {
    if (futureRounds()
        .entrySet()
        .removeIf(round -> !round.getValue().hasOwnVote && !wanted.test(round.getKey()))) {
      needOnlyWhatIsNamed();
    }
  }

  private void makeRoomForRound() {
    Map<Long, Round> future = futureRounds();
    if (rounds.size() >= limits.futureRounds() && future.size() >= limits.futureRounds()) {
      future.values().stream()
          .filter(round -> !round.hasOwnVote)
          .min(Comparator.comparingInt(Round::size))
          .ifPresent(future.values()::remove);
      needOnlyWhatIsNamed();
    }
  }

  private Map<Long, Round> futureRounds() {
    return rounds.tailMap(position.round() + 1, false);
  }

  private void needOnlyWhatIsNamed() {
    placement.needOnly(named().stream().map(BlockId::hash).toList());
  }
}
