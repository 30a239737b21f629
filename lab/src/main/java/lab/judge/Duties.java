package lab.judge;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.conformance.Json;
import kestrel.crypto.Key;
import kestrel.protocol.block.AuthorSchedule;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.ValidatorSet;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import lab.scenario.Member;
import tools.jackson.databind.node.ObjectNode;

/**
 * How often each client's settled validators did their duty on time. A slot's first author is on
 * time if its block was seen before the second's window opened. A vote is on time if it was heard
 * within 4T of its round's first prevote, which is when the others stop waiting for it (F9).
 */
final class Duties {
  private record Turn(long slot, int rank) {}

  private record Cast(Key voter, VoteKind kind) {}

  private final History history;
  private final Availability availability;
  private final Period period;

  /** By the name of a client, or of a node. */
  private final Map<String, ObjectNode> counts = new HashMap<>();

  Duties(History history, Availability availability, Period period) {
    this.history = history;
    this.availability = availability;
    this.period = period;
    countBlocks();
    countVotes();
  }

  ObjectNode of(String clientOrNode) {
    ObjectNode json = countsOf(clientOrNode);
    for (String duty : List.of("blocks", "votes")) {
      if (json.has(duty + "_due")) {
        json.put(
            duty + "_on_time",
            1 - json.get(duty + "_late").asDouble() / json.get(duty + "_due").asDouble());
      }
    }
    return json;
  }

  private void countBlocks() {
    ChainParams params = history.params();
    Map<Turn, Long> seen = new HashMap<>();
    history
        .headers()
        .forEach((hash, header) ->
            seen.merge(new Turn(header.slot(), header.rank()), history.firstSeen(hash), Math::min));
    ValidatorSet set = requireNonNull(history.genesis().announcement());
    Header parent = history.genesis();
    long slot = 1;
    for (Header block : history.finalizedChain()) {
      for (; slot <= block.slot(); slot++) {
        List<Key> authors = AuthorSchedule.authors(history.genesis(), set, parent, slot);
        long deadline = params.thirdsMillis(slot, 1);
        judge(
            "blocks",
            authors.getFirst(),
            params.slotStartMillis(slot),
            seen.getOrDefault(new Turn(slot, 0), Long.MAX_VALUE) < deadline);
      }
      if (block.rank() < set.size()
          && availability.owner(AuthorSchedule.authorOf(history.genesis(), set, parent, block))
              instanceof Member author) {
        add(author, "blocks_finalized", 1);
      }
      parent = block;
      set = block.announcement() instanceof ValidatorSet next ? next : set;
    }
  }

  private void countVotes() {
    List<ValidatorSet> sets =
        Stream.concat(Stream.of(history.genesis()), history.finalizedChain().stream())
            .map(Header::announcement)
            .filter(Objects::nonNull)
            .toList();
    long firstSet = Position.first(history.genesis().hash()).setId();
    Map<Position, List<History.Heard>> rounds =
        history.votes().stream()
            .filter(vote -> !isByzantine(vote.voter()))
            .collect(groupingBy(vote -> vote.ballot().position()));
    rounds.forEach((position, votes) -> {
      // A round that nobody left, such as the last of a set, asked for no more votes than it got.
      if (rounds.containsKey(new Position(position.setId(), position.round() + 1))
          && position.setId() - firstSet < sets.size()) {
        countRound(sets.get((int) (position.setId() - firstSet)), votes);
      }
    });
  }

  /** A traitor can vote in a round long before it begins, which sets nobody's timer going. */
  private boolean isByzantine(Key key) {
    return availability.owner(key) instanceof Member node && node.group().byzantine();
  }

  private void countRound(ValidatorSet set, List<History.Heard> votes) {
    Map<Cast, Long> heard = new HashMap<>();
    votes.forEach(vote ->
        heard.merge(
            new Cast(vote.voter(), vote.ballot().kind().stage()), vote.atMillis(), Math::min));
    long first =
        votes.stream()
            .filter(vote -> vote.ballot().kind() != VoteKind.PROPOSAL)
            .mapToLong(History.Heard::atMillis)
            .min()
            .orElse(0);
    long deadline = first + 4 * history.params().gossipMillis();
    for (Key member : set.members()) {
      for (VoteKind kind : List.of(VoteKind.PREVOTE, VoteKind.PRECOMMIT)) {
        judge(
            "votes",
            member,
            first,
            heard.getOrDefault(new Cast(member, kind), Long.MAX_VALUE) <= deadline);
      }
    }
  }

  private void judge(String duty, Key key, long dueMillis, boolean onTime) {
    if (period.holds(dueMillis)
        && availability.owner(key) instanceof Member node
        && !node.group().byzantine()
        && availability.isSettled(node, dueMillis, dueMillis + history.params().unitMillis())) {
      add(node, duty + "_due", 1);
      add(node, duty + "_late", onTime ? 0 : 1);
    }
  }

  private void add(Member node, String name, int more) {
    for (ObjectNode sums : List.of(countsOf(node.client().toString()), countsOf(node.name()))) {
      sums.put(name, sums.path(name).asLong(0) + more);
    }
  }

  private ObjectNode countsOf(String clientOrNode) {
    return counts.computeIfAbsent(clientOrNode, _ -> Json.object());
  }
}
