package kestrel.conformance.ops;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import kestrel.crypto.Hex;
import kestrel.engine.api.BlockStatus;
import kestrel.engine.consensus.ConsensusStatus;
import kestrel.engine.forkchoice.SlotClock;
import kestrel.engine.validator.KeyState;
import kestrel.engine.validator.Tenure;
import kestrel.protocol.block.Challenge;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.Encodable;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.signing.Claim;
import kestrel.protocol.signing.SigningLog;
import kestrel.protocol.stake.StakeRules;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.OperatorCheckpoint;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.vote.Word;
import kestrel.protocol.wire.Roll;
import kestrel.signer.SignerException;
import kestrel.signer.SigningHistory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** C5 and C6: the op {@code script}, from its JSON to a {@link ScriptedNode} and back. */
public final class Script {
  private final ScriptedNode node;
  private long wallMillis;

  /** Starts the node, and takes no step yet. */
  public Script(JsonNode request) throws SignerException {
    Header genesis = Header.decode(bytes(request.required("genesis")));
    if (genesis.number() != 0) {
      throw new IllegalArgumentException(genesis + " is not a genesis header");
    }
    List<byte[]> seeds = items(request.required("seeds")).map(Script::bytes).toList();
    boolean autoResume = !request.has("auto_resume") || request.get("auto_resume").booleanValue();
    wallMillis = request.required("now").longValue();
    List<SigningLog> logs = Objects.requireNonNullElse(logs(request), List.of());
    node =
        new ScriptedNode(
            genesis,
            seeds,
            autoResume,
            logs,
            trust(request),
            new ScriptedNode.Birth(
                wallMillis,
                challenge(request),
                request.has("launch") && request.get("launch").booleanValue()));
    if (request.has("admitted") && request.get("admitted").booleanValue()) {
      node.admitLaunchedKeys();
    }
  }

  /**
   * @throws IllegalArgumentException if the request is malformed
   */
  public static ObjectNode run(JsonNode request) {
    try {
      Script script = new Script(request);
      ObjectNode answer = JsonNodeFactory.instance.objectNode();
      ArrayNode states = answer.putArray("states").add(script.state());
      for (JsonNode step : items(request.required("steps")).toList()) {
        script.take(step);
        states.add(script.state());
      }
      return answer;
    } catch (JacksonException | DecodeException e) {
      throw new IllegalArgumentException("the script is malformed: " + e.getMessage(), e);
    } catch (SignerException e) {
      throw new IllegalStateException("the signer and consensus disagree: " + e.getMessage(), e);
    }
  }

  public void take(JsonNode step) throws SignerException {
    if (step.has("tick")) {
      tick(step.get("tick").longValue());
    } else if (step.has("jump")) {
      wallMillis = step.get("jump").longValue();
      node.jump(wallMillis);
    } else if (step.has("block")) {
      BlockStatus status = status(step.required("status").stringValue());
      decode(step.get("block"), Header::decode).ifPresent(header -> node.block(header, status));
    } else if (step.has("votes")) {
      node.votes(decodeAll(step.get("votes"), Vote::decode));
    } else if (step.has("heartbeats")) {
      node.heartbeats(decodeAll(step.get("heartbeats"), Heartbeat::decode));
    } else if (step.has("words")) {
      node.words(decodeAll(step.get("words"), Word::decode));
    } else if (step.has("roll")) {
      decode(step.get("roll"), Roll::decode).ifPresent(node::roll);
    } else if (step.has("justification")) {
      decode(step.get("justification"), Justification::decode).ifPresent(node::justification);
    } else if (step.has("restart")) {
      boolean keepsChain = !"empty".equals(step.path("chain").stringValue(""));
      wallMillis = step.get("restart").longValue();
      node.restart(
          new ScriptedNode.Birth(wallMillis, challenge(step), false), keepsChain, logs(step));
    } else {
      throw new IllegalArgumentException("there is no such step: " + step);
    }
  }

  /** For a generator, which aims at the moments that the rules name. */
  public SlotClock clock() {
    return node.clock();
  }

  private static ScriptedNode.Trust trust(JsonNode request) {
    return new ScriptedNode.Trust(
        request.hasNonNull("lock") ? new StakeRules(0, request.get("lock").longValue()) : null,
        request.hasNonNull("checkpoint")
            ? OperatorCheckpoint.parse(request.get("checkpoint").stringValue())
                .orElseThrow(() -> new IllegalArgumentException("the checkpoint is malformed"))
            : null);
  }

  private void tick(long millis) {
    if (millis < wallMillis) {
      throw new IllegalArgumentException("a tick cannot go back to " + millis);
    }
    node.pass(millis - wallMillis);
    wallMillis = millis;
  }

  private static Challenge challenge(JsonNode owner) {
    return ScaleReader.decode(bytes(owner.required("challenge")), Challenge::read);
  }

  /** Lets the rules fire, and gives C6's state. */
  public ObjectNode state() throws SignerException {
    List<Encodable> signed = node.settle();
    ConsensusStatus status = node.status();
    ObjectNode state = JsonNodeFactory.instance.objectNode();
    state.put("head", status.head().hash().toString());
    state.put("finalized", status.finalized().header().hash().toString());
    state.put("set", status.position().setId()).put("round", status.position().round());
    state.put("caught_up", status.caughtUp()).put("diverged", status.diverged());
    ArrayNode voting = state.putArray("voting");
    status.keys().stream().filter(key -> key.voting()).forEach(k -> voting.add(k.key().toString()));
    ArrayNode admitted = state.putArray("admitted");
    ArrayNode claims = state.putArray("claims");
    for (KeyState key : status.keys()) {
      if (key.tenure() == Tenure.ADMITTED) {
        admitted.add(key.key().toString());
      }
      if (key.claim() instanceof Claim claim) {
        claims.add(claim.toString());
      }
    }
    ArrayNode items = state.putArray("signed");
    signed.forEach(item -> items.addObject().put(nameOf(item), Hex.encode(item.encode())));
    return state;
  }

  private static String nameOf(Encodable signed) {
    return switch (signed) {
      case Header _ -> "header";
      case Vote _ -> "vote";
      default -> "heartbeat";
    };
  }

  private static BlockStatus status(String name) {
    return switch (name) {
      case "header" -> BlockStatus.HEADER;
      case "whole" -> BlockStatus.WHOLE;
      case "valid" -> BlockStatus.VALID;
      case "rejected" -> BlockStatus.REJECTED;
      default -> throw new IllegalArgumentException("a block's status cannot be " + name);
    };
  }

  private static @Nullable List<SigningLog> logs(JsonNode owner) {
    return owner.has("logs")
        ? items(owner.get("logs")).map(log -> SigningHistory.Entry.fromJson(log).log()).toList()
        : null;
  }

  private static <T> List<T> decodeAll(JsonNode list, Function<byte[], T> decoder) {
    return items(list).flatMap(item -> decode(item, decoder).stream()).toList();
  }

  private static <T> Optional<T> decode(JsonNode hex, Function<byte[], T> decoder) {
    try {
      return Optional.of(decoder.apply(bytes(hex)));
    } catch (DecodeException ignoredByC5) {
      return Optional.empty();
    }
  }

  private static Stream<JsonNode> items(JsonNode list) {
    if (!list.isArray()) {
      throw new IllegalArgumentException("expected a list, not " + list);
    }
    return list.valueStream();
  }

  private static byte[] bytes(JsonNode hex) {
    return Hex.decode(hex.stringValue());
  }
}
