package kestrel.conformance.ops;

import static kestrel.conformance.Json.object;

import java.util.function.Function;
import kestrel.crypto.SignatureScheme;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.vote.Heartbeat;
import kestrel.protocol.vote.Justification;
import kestrel.protocol.vote.Vote;
import kestrel.protocol.wire.Message;
import kestrel.trie.State;
import tools.jackson.databind.node.ObjectNode;

/** The ops on encodings, signatures and tries. */
final class ByteOps {
  private ByteOps() {}

  static ObjectNode trieRoot(OpRequest request) {
    return object().put("root", State.of(request.get("pairs").pairs()).root().toString());
  }

  static ObjectNode verify(OpRequest request) {
    byte[] key = request.get("key").bytes();
    byte[] message = request.get("message").bytes();
    SignatureScheme scheme =
        request.flag("sr25519")
            ? SignatureScheme.SR25519
            : request.flag("ecdsa") ? SignatureScheme.ECDSA : SignatureScheme.ED25519;
    return object().put("valid", scheme.verify(key, message, request.get("signature").bytes()));
  }

  static ObjectNode decode(OpRequest request) {
    Function<ScaleReader, ?> decoder = decoder(request.get("type").text());
    try {
      ScaleReader.decode(request.get("bytes").bytes(), decoder);
      return object().put("valid", true);
    } catch (DecodeException e) {
      return object().put("valid", false).put("reason", e.getMessage());
    }
  }

  static ObjectNode readProof(OpRequest request) {
    State state = State.ofProof(request.get("root").hash(), request.get("proof").byteStrings());
    return object().put("value", Results.hex(state.get(request.get("key").bytes())));
  }

  private static Function<ScaleReader, ?> decoder(String type) {
    return switch (type) {
      case "compact" -> ScaleReader::compact;
      case "header" -> Header::read;
      case "block" -> Block::read;
      case "vote" -> Vote::read;
      case "heartbeat" -> Heartbeat::read;
      case "justification" -> Justification::read;
      case "message" -> in -> Message.decodeStrictly(in.raw(in.remaining()));
      default -> throw new IllegalArgumentException("there is no type named " + type);
    };
  }
}
