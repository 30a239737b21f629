package kestrel.conformance.explain;

import java.io.IOException;
import java.nio.file.Path;
import kestrel.conformance.Json;
import kestrel.conformance.ops.Results;
import kestrel.crypto.Hex;
import kestrel.execution.ExecutionTrace;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Justification;
import kestrel.store.disk.DurableFiles;
import tools.jackson.databind.node.ObjectNode;

/**
 * All that is known of a divergence, as one file to hand to another team. See docs/divergence.md.
 */
public record DivergenceReport(
    Witness witness, ExecutionTrace execution, Justification justification, long setId) {

  /** The file appears whole or not at all. */
  public void write(Path file) throws IOException {
    DurableFiles.write(file, Json.pretty(toJson()));
  }

  private ObjectNode toJson() {
    Block block = witness.block();
    ObjectNode json = Json.object();
    json.put("hash", block.hash().toString()).put("number", block.header().number());
    json.put("header_root", block.header().stateRoot().toString());
    json.set("result", Results.traced(block.hash(), execution));
    json.put("set_id", setId).put("justification", Hex.encode(justification.encode()));
    return json.put("block", Hex.encode(block.encode()))
        .put("witness", Hex.encode(witness.encode()));
  }
}
