package kestrel.node.explain;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.codec.Block;
import kestrel.codec.Justification;
import kestrel.codec.Witness;
import kestrel.crypto.Hex;
import kestrel.execution.Report;
import kestrel.node.compare.Json;
import kestrel.node.conform.Results;
import tools.jackson.databind.node.ObjectNode;

/**
 * All that is known of a divergence, as one file to hand to another team. See docs/divergence.md.
 */
public record DivergenceReport(
    Witness witness, Report execution, Justification justification, long setId) {

  /** The file appears whole or not at all. */
  public void write(Path file) throws IOException {
    Path partial = file.resolveSibling(file.getFileName() + ".partial");
    Files.createDirectories(file.toAbsolutePath().getParent());
    Json.write(partial, toJson());
    try (FileChannel written = FileChannel.open(partial, WRITE)) {
      written.force(true);
    }
    Files.move(partial, file, ATOMIC_MOVE);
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
