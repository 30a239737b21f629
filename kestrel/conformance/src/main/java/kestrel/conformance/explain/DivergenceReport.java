package kestrel.conformance.explain;

import java.io.IOException;
import java.nio.file.Path;
import kestrel.conformance.Json;
import kestrel.conformance.ops.Results;
import kestrel.crypto.Hex;
import kestrel.execution.ExecutionTrace;
import kestrel.files.DurableFiles;
import kestrel.protocol.block.Block;
import kestrel.protocol.block.Witness;
import kestrel.protocol.vote.Justification;
import tools.jackson.databind.node.ObjectNode;

/**
 * All that is known of a divergence, as one file to hand to another team. See docs/divergence.md.
 */
public record DivergenceReport(Witness witness, ExecutionTrace execution) {
  /** D3: of a block that this node rejects and a quorum has finalized. */
  public void writeJustified(Path file, Justification justification, long setId)
      throws IOException {
    write(
        file,
        summary().put("set_id", setId).put("justification", Hex.encode(justification.encode())));
  }

  /** Of a block that this node accepts and its partner refuses, or on which its engines differ. */
  public void writeDisputed(Path file) throws IOException {
    write(file, summary());
  }

  private ObjectNode summary() {
    Block block = witness.block();
    ObjectNode json = Json.object();
    json.put("hash", block.hash().toString()).put("number", block.header().number());
    return json.put("header_root", block.header().stateRoot().toString());
  }

  /** The file appears whole or not at all. */
  private void write(Path file, ObjectNode json) throws IOException {
    json.set("result", Results.traced(witness.block().hash(), execution));
    json.put("block", Hex.encode(witness.block().encode()));
    DurableFiles.write(file, Json.pretty(json.put("witness", Hex.encode(witness.encode()))));
  }
}
