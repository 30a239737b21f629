package lab.judge;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.conformance.Json;
import kestrel.crypto.Hash;
import kestrel.crypto.Key;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.Header;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Vote;
import lab.record.Lines;
import lab.scenario.Member;
import lab.scenario.Plan;
import tools.jackson.databind.JsonNode;

/** The merged record, as far as the lab's own figures need it: all but the bodies. */
final class History {
  record Heard(Ballot ballot, Key voter, long atMillis) {}

  private static final Set<String> UNUSED =
      Set.of("alive", "justification", "signing_history", "watch", "notice", "proof", "error");

  private final Plan plan;
  private final Header genesis;
  private final Map<String, Member> members;
  private final Map<String, List<JsonNode>> lines = new HashMap<>();
  private final Map<Hash, Header> headers = new HashMap<>();
  private final Map<Hash, Long> firstSeen = new HashMap<>();
  private final List<Heard> votes = new ArrayList<>();

  History(Plan plan, Header genesis) {
    this.plan = plan;
    this.genesis = genesis;
    this.members = plan.members().stream().collect(toMap(Member::name, node -> node));
    headers.put(genesis.hash(), genesis);
  }

  static long time(JsonNode line) {
    return line.get("t").asLong();
  }

  static Hash hash(JsonNode line, String field) {
    return Hash.fromHex(line.get(field).asString());
  }

  synchronized void add(JsonNode line) {
    String type = line.get("type").asString();
    switch (type) {
      case "header", "block" -> {
        Header header = Lines.header(line);
        headers.put(header.hash(), header);
        firstSeen.merge(header.hash(), time(line), Math::min);
      }
      case "vote" -> {
        Vote vote = Vote.decode(Json.bytes(line.get("vote")));
        votes.add(new Heard(vote.ballot(), vote.voter(), time(line)));
      }
      default -> {
        if (!UNUSED.contains(type)) {
          lines.computeIfAbsent(type, _ -> new ArrayList<>()).add(line);
        }
      }
    }
  }

  /** Called after the last line. */
  void sort() {
    lines.values().forEach(list -> list.sort(comparingLong(History::time)));
  }

  Plan plan() {
    return plan;
  }

  Header genesis() {
    return genesis;
  }

  ChainParams params() {
    return genesis.params();
  }

  Member node(JsonNode line) {
    return requireNonNull(members.get(line.get("node").asString()));
  }

  /** In the order of their times. */
  List<JsonNode> lines(String type) {
    return lines.getOrDefault(type, List.of());
  }

  Map<Hash, Header> headers() {
    return headers;
  }

  long firstSeen(Hash block) {
    return firstSeen.getOrDefault(block, Long.MAX_VALUE);
  }

  List<Heard> votes() {
    return votes;
  }

  /** When the first host stopped recording, or, if none got that far, the last notice. */
  long endMillis() {
    if (!lines("end").isEmpty()) {
      return time(lines("end").getFirst());
    }
    return lines("head").isEmpty() ? params().genesisMillis() : time(lines("head").getLast());
  }

  /** From block 1 to the highest that any node reported final. */
  List<Header> finalizedChain() {
    List<Header> chain = new ArrayList<>();
    Header header =
        lines("finalized").stream()
            .max(comparingLong(line -> line.get("number").asLong()))
            .map(line -> headers.get(hash(line, "hash")))
            .orElse(genesis);
    for (; header != null && header.number() > 0; header = headers.get(header.parentHash())) {
      chain.add(header);
    }
    return chain.reversed();
  }

  double secondsSinceGenesis(long millis) {
    return (millis - params().genesisMillis()) / 1e3;
  }
}
