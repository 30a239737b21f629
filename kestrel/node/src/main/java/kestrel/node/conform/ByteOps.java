package kestrel.node.conform;

import static kestrel.node.compare.Json.object;

import java.util.function.Function;
import kestrel.codec.Block;
import kestrel.codec.DecodeException;
import kestrel.codec.Header;
import kestrel.codec.Heartbeat;
import kestrel.codec.Justification;
import kestrel.codec.Reader;
import kestrel.codec.Vote;
import kestrel.codec.wire.Message;
import kestrel.crypto.Ed25519;
import kestrel.trie.State;
import tools.jackson.databind.node.ObjectNode;

/** The ops on encodings, signatures and tries. */
final class ByteOps {
  private ByteOps() {}

  static ObjectNode trieRoot(Request request) {
    return object().put("root", State.of(request.get("pairs").pairs()).root().toString());
  }

  static ObjectNode verify(Request request) {
    byte[] key = request.get("key").bytes();
    byte[] message = request.get("message").bytes();
    return object().put("valid", Ed25519.verify(key, message, request.get("signature").bytes()));
  }

  static ObjectNode decode(Request request) {
    Function<Reader, ?> decoder = decoder(request.get("type").text());
    try {
      Reader.decode(request.get("bytes").bytes(), decoder);
      return object().put("valid", true);
    } catch (DecodeException e) {
      return object().put("valid", false).put("reason", e.getMessage());
    }
  }

  static ObjectNode readProof(Request request) {
    State state = State.ofProof(request.get("root").hash(), request.get("proof").byteStrings());
    return object().put("value", Results.hex(state.get(request.get("key").bytes())));
  }

  private static Function<Reader, ?> decoder(String type) {
    return switch (type) {
      case "compact" -> Reader::compact;
      case "header" -> Header::read;
      case "block" -> Block::read;
      case "vote" -> Vote::read;
      case "heartbeat" -> Heartbeat::read;
      case "justification" -> Justification::read;
      case "message" -> in -> Message.decode(in.raw(in.remaining()));
      default -> throw new IllegalArgumentException("there is no type named " + type);
    };
  }
}
