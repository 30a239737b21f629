package lab.sim;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.crypto.Key;
import kestrel.engine.api.Effect;
import kestrel.engine.consensus.Consensus;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.block.Header;
import kestrel.protocol.pair.SignerMessage;
import kestrel.protocol.pair.Wish;
import kestrel.protocol.signing.SigningRequest;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.VoteKind;

/**
 * A pass is no second vote by another name (S8.1). It names an estimate: nothing that a quorum had
 * not prevoted, and nothing below what an earlier round finalized. That it finalizes nothing is
 * {@link Promises}' check of real finality, which takes only signatures of real precommits.
 */
final class PassPromises {
  private final World world;

  /** The lowest number that was passed at each position, and the highest that was justified. */
  private final Map<Position, Long> lowestPassed = new HashMap<>();

  private final Map<Position, Long> highestJustified = new HashMap<>();

  PassPromises(World world) {
    this.world = world;
  }

  void ordered(SimulatedNode process, List<SigningRequest> orders) {
    for (SigningRequest order : orders) {
      if (order instanceof SigningRequest.Cast(_, Ballot ballot) && ballot.kind().isPass()) {
        passed(process, ballot);
      }
    }
  }

  void said(SimulatedNode process, SignerMessage message) {
    if (message instanceof Wish.ToVote(Ballot ballot, _) && ballot.kind().isPass()) {
      passed(process, ballot);
    }
  }

  /** S12. */
  void giveUpAbove(long number) {
    highestJustified.values().removeIf(justified -> justified > number);
  }

  void finalized(Machine machine, Effect.Finalize finalize) {
    Position position = new Position(finalize.signedBySetId(), finalize.justification().round());
    long number = finalize.justification().target().number();
    highestJustified.merge(position, number, Math::max);
    lowestPassed.forEach((at, passed) -> requireKept(machine, position, number, at, passed));
  }

  private void passed(SimulatedNode process, Ballot pass) {
    world.count("passes");
    Consensus consensus = process.engine.consensus();
    long number = pass.target().number();
    Promises.require(
        number <= consensus.checkpoint().header().number() || wasPrevoted(process, pass),
        "a pass names an estimate",
        process.machine,
        pass);
    lowestPassed.merge(pass.position(), number, Math::min);
    highestJustified.forEach(
        (at, justified) -> requireKept(process.machine, at, justified, pass.position(), number));
  }

  private static void requireKept(
      Machine machine, Position justifiedAt, long justified, Position passedAt, long passed) {
    if (passedAt.isAfter(justifiedAt) && passed < justified) {
      throw new Violation(
          "a pass names an estimate",
          "%s: #%d was justified at %s, and #%d passed at %s"
              .formatted(machine, justified, justifiedAt, passed, passedAt));
    }
  }

  /**
   * F3's support in the round before, worked out apart from the engine. A pair's node may leave the
   * round in the step in which it wishes, so the votes that it saved for the pass count too.
   */
  private static boolean wasPrevoted(SimulatedNode process, Ballot pass) {
    Consensus consensus = process.engine.consensus();
    Position last = new Position(pass.position().setId(), pass.position().round() - 1);
    Map<Key, Set<BlockId>> named =
        Stream.of(consensus.allHeldRounds(), process.rounds.rounds())
            .filter(Objects::nonNull)
            .flatMap(rounds -> rounds.votes().stream())
            .filter(vote -> vote.ballot().kind().stage() == VoteKind.PREVOTE)
            .filter(vote -> vote.ballot().position().equals(last))
            .collect(
                Collectors.groupingBy(
                    Vote::voter,
                    Collectors.mapping(vote -> vote.ballot().target(), Collectors.toSet())));
    long supporters =
        named.values().stream()
            .filter(targets ->
                targets.size() > 1 || leadsTo(consensus, targets.iterator().next(), pass.target()))
            .count();
    return 3 * supporters > 2L * consensus.checkpoint().set().size();
  }

  private static boolean leadsTo(Consensus consensus, BlockId from, BlockId ancestor) {
    Header at = consensus.findHeader(from.hash());
    while (at != null && at.number() > ancestor.number()) {
      at = consensus.findHeader(at.parentHash());
    }
    return at != null && at.id().equals(ancestor);
  }
}
