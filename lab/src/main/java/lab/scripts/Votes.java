package lab.scripts;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Justification.Precommit;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;
import lab.Dice;
import lab.scripts.Chain.Link;

/** The moves that make votes and justifications. */
final class Votes {
  private final Stage stage;
  private final Dice dice;

  Votes(Stage stage) {
    this.stage = stage;
    this.dice = stage.dice;
  }

  /** The others do their part of this round, for what the node voted or would. */
  void agree() {
    agreeOn(expected());
  }

  /** The others finalize a block whatever the node thinks of it. */
  void insist(Link block) {
    if (dice.percent(50)) {
      agreeOn(block);
    } else {
      justify(Chain.capped(block, stage.finalized()));
    }
  }

  private void agreeOn(Link block) {
    Position position = stage.position();
    BlockId target = block.header().id();
    send(votes(stage.others(), new Ballot(position, VoteKind.PREVOTE, target)));
    if (dice.percent(15)) {
      stage.tick(stage.nowMillis() + 2 * stage.params.gossipMillis());
    }
    send(votes(stage.others(), new Ballot(position, VoteKind.PRECOMMIT, target)));
  }

  /** A whole round, this one or a later, in which members see different chains. */
  void splitRound() {
    Position position = round(dice.oneOf(0, 0, 0, 0, 1, 1, 2, 5));
    Link main = plausible();
    send(split(position, orItsPass(VoteKind.PREVOTE), main));
    if (dice.percent(30)) {
      stage.tick(stage.nowMillis() + dice.oneOf(2, 4) * stage.params.gossipMillis());
    }
    send(split(position, orItsPass(VoteKind.PRECOMMIT), dice.percent(60) ? main : main.down(1)));
  }

  /** A round that completes with an estimate but no finality, so that the next has a proposal. */
  void undecidedRound() {
    Position position = stage.position();
    Link target = plausible();
    send(votes(stage.others(), new Ballot(position, VoteKind.PREVOTE, target.header().id())));
    int backers = 1 + dice.nextInt(stage.set().threshold());
    List<Vote> precommits = new ArrayList<>();
    for (Key member : stage.others()) {
      Link named = precommits.size() < backers ? target : target.down(dice.oneOf(1, 1, 2, 9));
      precommits.add(
          Keyring.vote(member, new Ballot(position, VoteKind.PRECOMMIT, named.header().id())));
    }
    stage.send("votes", dice.shuffled(precommits));
    if (dice.percent(60)) {
      propose(dice.percent(70) ? target : plausible());
    }
  }

  /** About as many votes as some threshold, for anything. A second helping makes equivocators. */
  void scatter() {
    VoteKind kind = dice.percent(50) ? VoteKind.PREVOTE : VoteKind.PRECOMMIT;
    Position position = round(dice.oneOf(0, 0, 0, 0, 0, -1, -1, -2, 1, 2));
    List<Key> voters = some(stage.others());
    send(votes(voters, new Ballot(position, orItsPass(kind), anyTarget())));
    for (int again = dice.oneOf(0, 0, 0, 1, 1, 2); again > 0; again--) {
      send(votes(some(voters), new Ballot(position, orItsPass(kind), anyTarget())));
    }
  }

  private VoteKind orItsPass(VoteKind kind) {
    return dice.percent(25) ? kind.passed() : kind;
  }

  void propose() {
    propose(plausible());
  }

  /** Votes that F2 ignores, each of which would otherwise count. */
  void spoil() {
    Position position = stage.position();
    VoteKind kind = dice.oneOf(List.of(VoteKind.values()));
    Ballot ballot = new Ballot(position, kind, expected().header().id());
    Position otherSet = new Position(position.setId() + dice.oneOf(-1, 1), position.round());
    List<Key> strangers = stage.cast.stream().filter(key -> !stage.set().contains(key)).toList();
    switch (dice.nextInt(4)) {
      case 0 -> send(votes(strangers, ballot));
      case 1 -> send(votes(stage.others(), new Ballot(otherSet, kind, ballot.target())));
      case 2 -> send(stage.others().stream().map(key -> forged(key, ballot)).toList());
      default -> stage.send(Json.object().set("votes", Json.hexArray(List.of(ballot.encode()))));
    }
  }

  /** A vote by one of the node's own keys: an echo, one that it has forgotten, or a twin's (S6). */
  void echo() {
    if (!stage.ownVotes.isEmpty() && dice.percent(60)) {
      send(List.of(dice.recent(stage.ownVotes, 5)));
    } else if (!stage.ownKeys.isEmpty()) {
      Position position = round(dice.oneOf(-1, 0, 0, 1, 3));
      Ballot ballot = new Ballot(position, dice.oneOf(List.of(VoteKind.values())), anyTarget());
      send(votes(List.of(dice.oneOf(stage.ownKeys)), ballot));
    }
  }

  /** A justification that is valid, or misses in one of F7's ways. */
  void justify() {
    justify(dice.percent(70) ? Chain.capped(plausible(), stage.finalized()) : plausible());
  }

  private void justify(Link target) {
    Position position = round(dice.oneOf(-1, 0, 0, 0, 1, 4));
    List<Link> named = dice.percent(50) ? List.of(target) : stage.chain.atOrAbove(target);
    List<Precommit> precommits = new ArrayList<>();
    Set<Header> ancestry = new LinkedHashSet<>();
    int count = Math.min(stage.set().threshold() + dice.oneOf(0, 0, 0, 1), stage.set().size());
    for (Key member : dice.shuffled(stage.set().members()).subList(0, count)) {
      Link link = dice.oneOf(named);
      Ballot ballot = new Ballot(position, VoteKind.PRECOMMIT, link.header().id());
      precommits.add(Precommit.of(Keyring.vote(member, ballot)));
      for (Link at = link; !at.equals(target); at = at.down(1)) {
        ancestry.add(at.header());
      }
    }
    List<Header> headers = dice.shuffled(ancestry);
    if (dice.percent(30)) {
      damage(position, target, precommits, headers);
    }
    Justification justification =
        new Justification(position.round(), target.header().id(), precommits, headers);
    stage.send(Json.object().put("justification", Hex.encode(justification.encode())));
  }

  private void damage(Position at, Link target, List<Precommit> precommits, List<Header> ancestry) {
    Precommit last = precommits.getLast();
    BlockId misnumbered = new BlockId(last.target().hash(), last.target().number() + 1);
    Consumer<Vote> replaceLast = vote -> precommits.set(precommits.size() - 1, Precommit.of(vote));
    switch (dice.nextInt(9)) {
      case 0 -> precommits.removeLast();
      case 1 -> precommits.add(precommits.getFirst());
      case 2 -> replaceLast.accept(forged(last.voter(), last.toVote(at).ballot()));
      case 3 -> replaceLast.accept(Keyring.vote(dice.oneOf(stage.cast), last.toVote(at).ballot()));
      case 4 ->
          replaceLast.accept(
              Keyring.vote(last.voter(), new Ballot(at, VoteKind.PRECOMMIT, misnumbered)));
      case 5 ->
          replaceLast.accept(
              Keyring.vote(last.voter(), new Ballot(at, VoteKind.PRECOMMIT, anyTarget())));
      case 6 -> ancestry.add(target.header());
      case 7 -> ancestry.add(dice.recent(stage.chain.links(), 6).header());
      default -> ancestry.subList(0, Math.min(1, ancestry.size())).clear();
    }
  }

  private void propose(Link target) {
    Position position = round(dice.oneOf(0, 0, 0, 0, 1));
    Key primary = stage.set().member((int) (position.round() % stage.set().size()));
    Key proposer = dice.percent(85) ? primary : dice.oneOf(stage.set().members());
    if (!stage.ownKeys.contains(proposer)) {
      send(votes(List.of(proposer), new Ballot(position, VoteKind.PROPOSAL, target.header().id())));
    }
  }

  private List<Vote> split(Position position, VoteKind kind, Link main) {
    List<Link> targets = List.of(main, plausible(), main.down(1));
    int loyalPercent = dice.oneOf(40, 70, 90, 100);
    List<Vote> votes = new ArrayList<>();
    for (Key member : stage.others()) {
      Link target = dice.percent(loyalPercent) ? main : dice.oneOf(targets);
      votes.add(Keyring.vote(member, new Ballot(position, kind, target.header().id())));
    }
    return votes;
  }

  /** In one batch, in two, or one by one; the last may be kept for later. */
  private void send(List<Vote> votes) {
    int size = Math.max(dice.oneOf(1, (votes.size() + 1) / 2, 1000, 1000), votes.size() / 6 + 1);
    for (int from = 0; from < votes.size(); from += size) {
      stage.send("votes", votes.subList(from, Math.min(votes.size(), from + size)));
    }
  }

  private List<Key> some(List<Key> keys) {
    ValidatorSet set = stage.set();
    int t = set.threshold();
    int f = set.tolerated();
    int count = dice.oneOf(1, f, f + 1, t - stage.ownKeys.size(), t - 1, t, keys.size());
    return dice.shuffled(keys).subList(0, Math.clamp(count, 0, keys.size()));
  }

  private Position round(int offset) {
    return new Position(stage.position().setId(), Math.max(1, stage.position().round() + offset));
  }

  private Link expected() {
    if (!stage.ownVotes.isEmpty()) {
      Ballot last = stage.ownVotes.getLast().ballot();
      if (last.position().equals(stage.position()) && dice.percent(80)) {
        return stage.chain.find(last.target().hash());
      }
    }
    return Chain.capped(stage.head(), stage.finalized());
  }

  private Link plausible() {
    return switch (dice.nextInt(5)) {
      case 0 -> expected();
      case 1 -> stage.head().down(dice.nextInt(3));
      case 2 -> dice.recent(stage.chain.links(), 6);
      default -> dice.recent(stage.chain.atOrAbove(stage.finalized()), 5);
    };
  }

  private BlockId anyTarget() {
    BlockId target = plausible().header().id();
    return switch (dice.nextInt(12)) {
      case 0 -> new BlockId(dice.hash(), stage.finalized().header().number() + dice.nextInt(2));
      case 1 -> new BlockId(target.hash(), Math.max(0, target.number() + dice.oneOf(-1, 1)));
      case 2 -> dice.oneOf(stage.chain.links()).header().id();
      default -> target;
    };
  }

  private static List<Vote> votes(List<Key> voters, Ballot ballot) {
    return voters.stream().map(voter -> Keyring.vote(voter, ballot)).toList();
  }

  private static Vote forged(Key voter, Ballot ballot) {
    return new Vote(ballot, voter, Keyring.sign(voter, new byte[0]));
  }
}
