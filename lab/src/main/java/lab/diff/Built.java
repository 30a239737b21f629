package lab.diff;

import kestrel.protocol.block.Block;
import tools.jackson.databind.JsonNode;

/** A valid block, where it stands, and the result (C3) of executing it. */
record Built(Turn turn, Block block, JsonNode result) {
  JsonNode lastReceipt() {
    return result.path("receipts").path(block.body().size() - 1);
  }
}
