package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.crypto.Hex;
import kestrel.execution.RuntimeVersion;
import kestrel.protocol.OperatorError;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.sandbox.InvalidProgramException;
import kestrel.sandbox.WasmModule;
import kestrel.wallet.Metadata;

/**
 * A program that clients could use once it is enacted. They keep metadata by {@code spec_version},
 * so under a number that they have seen they would misread every later block. The shipped program
 * refuses such an upgrade too, but a chain may still run one that does not.
 */
record ProposedProgram(byte[] code, long specVersion) {
  static ProposedProgram read(Path file) throws IOException {
    return of(Files.readAllBytes(file));
  }

  static ProposedProgram of(byte[] code) {
    WasmModule module;
    try {
      module = WasmModule.parse(code);
    } catch (InvalidProgramException e) {
      throw new OperatorError("that is not a valid program: " + e.getMessage(), e);
    }
    checkMetadata(module, "tessera_metadata", 14);
    for (String name : module.customSectionNames()) {
      if (name.equals("tessera_metadata_v15")) {
        checkMetadata(module, name, 15);
      } else if (name.startsWith("tessera_metadata_v")) {
        // Libraries take the highest format that a node offers.
        throw new OperatorError(
            "the program's section "
                + PlainErrors.printable(name)
                + " cannot be checked. Only formats 14 and 15 can: leave it out");
      }
    }
    try {
      ScaleReader version = new ScaleReader(section(module, "runtime_version"));
      return new ProposedProgram(code, RuntimeVersion.read(version).specVersion());
    } catch (DecodeException e) {
      throw new OperatorError("the program's section runtime_version does not decode", e);
    }
  }

  void requireNewerThanRunning(RunningNode node) throws InterruptedException {
    long running = runningVersion(node);
    if (specVersion <= running) {
      throw new OperatorError(
          "the program's spec_version is %d, and the chain's is already %d. Build it with a higher one"
              .formatted(specVersion, running));
    }
  }

  /** A substitute may go back to an earlier version, or keep this one with its metadata (X2.2). */
  void requireFitToSubstitute(RunningNode node) throws InterruptedException {
    String metadata = Hex.encode(section(WasmModule.parse(code), "tessera_metadata"));
    if (specVersion == runningVersion(node)
        && !metadata.equals(node.ask("state_getMetadata").asString(""))) {
      throw new OperatorError(
          "the program has the chain's spec_version, but other metadata. Build it with a higher one");
    }
  }

  private static long runningVersion(RunningNode node) throws InterruptedException {
    return node.ask("state_getRuntimeVersion").path("specVersion").asLong(0);
  }

  private static void checkMetadata(WasmModule module, String name, int format) {
    try {
      Metadata.decode(section(module, name), format);
    } catch (DecodeException e) {
      throw new OperatorError(
          "the program's section " + name + " does not decode: " + e.getMessage(), e);
    }
  }

  static byte[] section(WasmModule module, String name) {
    byte[] contents = module.customSection(name);
    if (contents == null) {
      throw new OperatorError("the program has no section " + name + ", which clients need");
    }
    return contents;
  }
}
