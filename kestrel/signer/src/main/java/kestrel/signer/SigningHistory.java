package kestrel.signer;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.protocol.block.BlockId;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.signing.Term;
import kestrel.protocol.vote.Ballot;
import kestrel.protocol.vote.Position;
import kestrel.protocol.vote.VoteKind;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Logs as they are stored, and as they move between nodes in S11's file.
 *
 * @param moves of the keys for which the file gives them. {@link KeyMoves} stores those apart
 */
public record SigningHistory(Hash genesisHash, List<Entry> logs, Map<Key, KeyMoves.Move> moves)
    implements Encodable {
  private static final String FORMAT = "tessera-history-1";
  static final String STORED_FORMAT = "kestrel-signing-log-3";

  /** A log, and whether it was exported, after which its node signs nothing with the key. */
  public record Entry(SigningLog log, boolean retired) implements Encodable {
    static Entry read(ScaleReader in) {
      return readBeforeTerm(in).withTerm(new Term(Claim.read(in), in.list(Claim::read)));
    }

    static Entry readBeforeTerm(ScaleReader in) {
      SigningLog log =
          new SigningLog(
              in.key(),
              in.bool(),
              in.u64(),
              in.list(ScaleReader::u64),
              new Position(in.u64(), in.u64()),
              in.list(Ballot::read),
              Term.NONE);
      return new Entry(log, in.bool());
    }

    Entry withTerm(Term term) {
      return new Entry(log.withTerm(term), retired);
    }

    @Override
    public void write(ScaleWriter out) {
      out.key(log.key())
          .bool(log.trusted())
          .u64(log.slotFloor())
          .list(log.slots(), ScaleWriter::u64)
          .put(log.floor());
      out.list(log.votes(), ScaleWriter::put).bool(retired);
      out.put(log.term().claim()).list(log.term().later(), ScaleWriter::put);
    }

    /**
     * @throws IllegalArgumentException if it is not a log in S11's form
     */
    public static Entry fromJson(JsonNode json) {
      try {
        SigningLog log =
            new SigningLog(
                Key.fromHex(json.required("key").stringValue()),
                json.required("trusted").booleanValue(),
                number(json, "last_slot", 0, 48),
                slots(json),
                position(json.required("floor"), 0),
                items(json, "votes").map(Entry::ballot).toList(),
                term(json));
        return new Entry(log, json.path("retired").booleanValue(false));
      } catch (JacksonException | DecodeException e) {
        throw new IllegalArgumentException("a log is malformed: " + e.getMessage(), e);
      }
    }

    public ObjectNode toJson() {
      ObjectNode json = JsonNodeFactory.instance.objectNode().put("key", log.key().toString());
      json.put("trusted", log.trusted()).put("retired", retired).put("last_slot", log.slotFloor());
      log.slots().forEach(json.putArray("slots")::add);
      put(json.putObject("floor"), log.floor());
      json.put("term", log.term().claim().toString());
      log.term().later().stream().map(Claim::toString).forEach(json.putArray("claims")::add);
      ArrayNode votes = json.putArray("votes");
      for (Ballot vote : log.votes()) {
        put(votes.addObject(), vote.position())
            .put("kind", vote.kind().tag())
            .put("hash", vote.target().hash().toString())
            .put("number", vote.target().number());
      }
      return json;
    }

    private static List<Long> slots(JsonNode json) {
      return json.has("slots")
          ? items(json, "slots").map(slot -> within(slot.longValue(), "slot", 0, 48)).toList()
          : List.of();
    }

    private static Term term(JsonNode json) {
      return new Term(
          json.has("term") ? claim(json.get("term")) : Claim.ZERO,
          json.has("claims") ? items(json, "claims").map(Entry::claim).toList() : List.of());
    }

    private static Claim claim(JsonNode hex) {
      return ScaleReader.decode(Hex.decode(hex.stringValue()), Claim::read);
    }

    private static Ballot ballot(JsonNode json) {
      Hash hash = Hash.fromHex(json.required("hash").stringValue());
      return new Ballot(
          position(json, 1),
          VoteKind.fromTag(json.required("kind").intValue()),
          new BlockId(hash, number(json, "number", 0, 32)));
    }

    private static Position position(JsonNode json, long leastRound) {
      return new Position(number(json, "set", 0, 49), number(json, "round", leastRound, 48));
    }

    private static ObjectNode put(ObjectNode json, Position position) {
      return json.put("set", position.setId()).put("round", position.round());
    }

    private static long number(JsonNode json, String field, long least, int bits) {
      return within(json.required(field).longValue(), field, least, bits);
    }

    private static long within(long value, String field, long least, int bits) {
      if (value < least || value >>> bits != 0) {
        throw new IllegalArgumentException("a log's " + field + " cannot be " + value);
      }
      return value;
    }
  }

  public SigningHistory(Hash genesisHash, List<Entry> logs) {
    this(genesisHash, logs, Map.of());
  }

  public SigningHistory only(Collection<Key> keys) {
    List<Entry> named = logs.stream().filter(entry -> keys.contains(entry.log.key())).toList();
    return new SigningHistory(genesisHash, named, moves);
  }

  /** The keys whose logs were retired for something else, and so are not trusted here. */
  public Map<Key, KeyMoves.Move> retiredOtherwiseThanFor(String purpose) {
    Map<Key, KeyMoves.Move> others = new TreeMap<>(moves);
    others.values().removeIf(move -> purpose.equals(move.purpose()));
    return others;
  }

  public List<Key> keys() {
    return logs.stream().map(entry -> entry.log().key()).distinct().toList();
  }

  @Override
  public void write(ScaleWriter out) {
    out.ascii(STORED_FORMAT).hash(genesisHash).list(logs, ScaleWriter::put);
  }

  public static SigningHistory fromJson(String text) throws SignerException {
    try {
      JsonNode json = JsonMapper.shared().readTree(text);
      if (!FORMAT.equals(json.required("format").stringValue())) {
        throw new IllegalArgumentException("its format is " + json.get("format"));
      }
      List<Entry> logs = items(json, "logs").map(Entry::fromJson).toList();
      return new SigningHistory(
          Hash.fromHex(json.required("genesis").stringValue()), logs, movesIn(json));
    } catch (JacksonException | IllegalArgumentException e) {
      throw new SignerException("this is not a " + FORMAT + " file: " + e.getMessage(), e);
    }
  }

  public String toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("format", FORMAT).put("genesis", genesisHash.toString());
    json.putArray("logs").addAll(logs.stream().map(this::toJson).toList());
    return json.toPrettyString() + "\n";
  }

  private ObjectNode toJson(Entry entry) {
    return moves.get(entry.log.key()) instanceof KeyMoves.Move move
        ? entry.toJson().put("retired_for", move.purpose()).put("moves", move.count())
        : entry.toJson();
  }

  private static Map<Key, KeyMoves.Move> movesIn(JsonNode json) {
    Map<Key, KeyMoves.Move> moves = new TreeMap<>();
    for (JsonNode log : items(json, "logs").filter(each -> each.has("moves")).toList()) {
      moves.put(
          Key.fromHex(log.required("key").stringValue()),
          new KeyMoves.Move(
              Entry.number(log, "moves", 0, 48), log.path("retired_for").stringValue(null)));
    }
    return moves;
  }

  private static Stream<JsonNode> items(JsonNode json, String field) {
    if (!json.required(field).isArray()) {
      throw new IllegalArgumentException(field + " must be a list");
    }
    return json.required(field).valueStream();
  }
}
