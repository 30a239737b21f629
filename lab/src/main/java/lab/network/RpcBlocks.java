package lab.network;

import java.util.List;
import kestrel.conformance.Json;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Header;
import kestrel.protocol.block.Transaction;
import kestrel.protocol.scale.ScaleWriter;
import tools.jackson.databind.JsonNode;

/** Reads headers and blocks in the form of R1. */
public final class RpcBlocks {
  private RpcBlocks() {}

  public static Header header(JsonNode json) {
    JsonNode logs = json.at("/digest/logs");
    ScaleWriter out =
        new ScaleWriter()
            .raw(Json.bytes(json.get("parentHash")))
            .compact(Long.decode(json.get("number").asString()))
            .raw(Json.bytes(json.get("stateRoot")))
            .raw(Json.bytes(json.get("extrinsicsRoot")))
            .compact(logs.size());
    logs.forEach(item -> out.raw(Json.bytes(item)));
    return Header.decode(out.toBytes());
  }

  public static Block block(Header header, JsonNode extrinsics) {
    List<Transaction> decoded =
        extrinsics.valueStream().map(Json::bytes).map(Transaction::decode).toList();
    return Block.ofExtrinsics(header, decoded);
  }
}
