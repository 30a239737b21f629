package lab.diff;

import java.util.List;
import kestrel.conformance.Json;
import kestrel.crypto.Hex;
import kestrel.protocol.block.Header;
import kestrel.trie.KeyValue;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The requests of C1 and C4 that are made in more than one place. */
final class Requests {
  private Requests() {}

  static ObjectNode importing(byte[] block) {
    return Json.request("import").put("block", Hex.encode(block));
  }

  static ObjectNode witness(byte[] block) {
    return Json.request("witness").put("block", Hex.encode(block));
  }

  static ObjectNode executeWitness(String witness) {
    return Json.request("execute_witness").put("witness", witness);
  }

  static ObjectNode at(String op, Header block) {
    return Json.request(op).put("at", block.hash().toString());
  }

  static ObjectNode read(Header block, List<byte[]> keys) {
    return at("read", block).set("keys", Json.hexArray(keys));
  }

  static ArrayNode pairs(List<KeyValue> pairs) {
    ArrayNode array = Json.array();
    pairs.forEach(pair -> array.add(Json.hexArray(List.of(pair.key(), pair.value()))));
    return array;
  }
}
