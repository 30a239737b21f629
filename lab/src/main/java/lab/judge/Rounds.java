package lab.judge;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import kestrel.conformance.Json;
import kestrel.crypto.Key;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import lab.judge.BlockTimes.Sighting;
import lab.judge.BlockTimes.Timeline;
import lab.load.Spread;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * When each round began, and how long it took, as the listening peers heard it. A round ends with a
 * quorum's precommits, and the next begins then. If rounds outlast slots, blocks queue for them.
 */
final class Rounds {
  /** When a quorum had been heard, and the number of the last one's target. */
  private record Quorum(long atMillis, long number) {}

  /**
   * @param readyMillis when two thirds of the keys had imported the first block that the last round
   *     left out
   */
  private record Round(
      Position position, long startMillis, long readyMillis, long endMillis, long blocks) {
    double queuedSeconds() {
      return Math.max(0, startMillis - readyMillis) / 1e3;
    }

    double votingSeconds() {
      return (endMillis - Math.max(startMillis, Math.min(readyMillis, endMillis))) / 1e3;
    }
  }

  private final long genesisMillis;
  private final List<Round> rounds = new ArrayList<>();

  Rounds(History history, List<Timeline> chain) {
    this.genesisMillis = history.params().genesisMillis();
    Map<Position, Quorum> ends = endsOfRounds(history);
    ends.forEach((position, end) -> {
      if (ends.get(new Position(position.setId(), position.round() - 1)) instanceof Quorum last) {
        long readyMillis =
            last.number < chain.size()
                ? importedMillis(chain.get(Math.toIntExact(last.number)))
                : Long.MAX_VALUE;
        rounds.add(
            new Round(
                position, last.atMillis, readyMillis, end.atMillis, end.number - last.number));
      }
    });
  }

  /** Of the rounds that began in the period. */
  ObjectNode during(Period period) {
    List<Round> begun = rounds.stream().filter(round -> period.holds(round.startMillis)).toList();
    ObjectNode json = Json.object().put("count", begun.size());
    json.set("length_s", spread(begun, round -> (round.endMillis - round.startMillis) / 1e3));
    json.set("queued_s", spread(begun, Round::queuedSeconds));
    json.set("voting_s", spread(begun, Round::votingSeconds));
    ArrayNode each = json.putArray("each");
    for (Round round : begun) {
      each.addObject()
          .put("round", round.position.round())
          .put("start_s", (round.startMillis - genesisMillis) / 1e3)
          .put("length_s", (round.endMillis - round.startMillis) / 1e3)
          .put("blocks", round.blocks);
    }
    return json;
  }

  /** In the order of their times. */
  private static Map<Position, Quorum> endsOfRounds(History history) {
    Map<Long, Integer> thresholds = thresholds(history);
    Map<Position, Set<Key>> voters = new HashMap<>();
    Map<Position, Quorum> ends = new LinkedHashMap<>();
    for (History.Heard vote :
        history.votes().stream()
            .filter(vote -> vote.ballot().kind() == VoteKind.PRECOMMIT)
            .sorted(comparingLong(History.Heard::atMillis))
            .toList()) {
      Position position = vote.ballot().position();
      Set<Key> heard = voters.computeIfAbsent(position, _ -> new HashSet<>());
      if (heard.add(vote.voter()) && heard.size() == thresholds.getOrDefault(position.setId(), 0)) {
        ends.put(position, new Quorum(vote.atMillis(), vote.ballot().target().number()));
      }
    }
    return ends;
  }

  private static Map<Long, Integer> thresholds(History history) {
    List<Header> chain = new ArrayList<>(history.finalizedChain());
    chain.addFirst(history.genesis());
    Map<Long, Integer> thresholds = new HashMap<>();
    long setId = Position.first(history.genesis().hash()).setId();
    for (Header header : chain) {
      if (header.announcement() instanceof ValidatorSet set) {
        thresholds.put(setId++, set.threshold());
      }
    }
    return thresholds;
  }

  private static long importedMillis(Timeline block) {
    double[] seconds =
        block.sightings().stream()
            .flatMap(each -> Collections.nCopies(each.node().secrets().size(), each).stream())
            .mapToDouble(Sighting::imported)
            .sorted()
            .toArray();
    return Math.round((double) block.slotMillis() + 1e3 * Spread.rank(seconds, 2.0 / 3));
  }

  private static ObjectNode spread(List<Round> rounds, ToDoubleFunction<Round> figure) {
    return Latency.json(Spread.of(rounds.stream().mapToDouble(figure)));
  }
}
