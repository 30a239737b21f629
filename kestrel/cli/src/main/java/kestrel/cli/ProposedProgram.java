package kestrel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import kestrel.crypto.Hex;
import kestrel.execution.RuntimeVersion;
import kestrel.execution.host.ProgramCache;
import kestrel.metadata.Metadata;
import kestrel.protocol.OperatorError;
import kestrel.protocol.scale.DecodeException;
import kestrel.protocol.scale.ScaleReader;
import kestrel.sandbox.InvalidProgramException;
import kestrel.sandbox.WasmModule;
import kestrel.wallet.StorageItem;
import org.jspecify.annotations.Nullable;

/**
 * A program that clients could use once it is enacted. They keep metadata by {@code spec_version},
 * so under a number that they have seen they would misread every later block. The shipped program
 * refuses such an upgrade too, but a chain may still run one that does not.
 */
record ProposedProgram(byte[] code, long specVersion) {
  /** Below every version, since it is the oldest states that go. */
  private static final long PRUNED = -1;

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
    return new ProposedProgram(code, versionOf(module));
  }

  /** A substitute may run at a lower version than the stored program, which clients have seen. */
  void requireNewerThanRunning(RunningNode node) throws InterruptedException {
    long highest =
        Math.max(runningVersion(node), stored(node).map(ProposedProgram::specVersion).orElse(0L));
    highest = Math.max(highest, highestStored(node));
    if (specVersion <= highest) {
      throw new OperatorError(
          "the program's spec_version is %d, and the chain's is already %d. Build it with a higher one"
              .formatted(specVersion, highest));
    }
  }

  /** A substitute may keep this version, or go back to an earlier one, with its metadata (X2.2). */
  void requireFitToSubstitute(RunningNode node) throws InterruptedException {
    String seen =
        specVersion == runningVersion(node)
            ? node.ask("state_getMetadata").asString("")
            : earlierMetadata(node);
    if (seen != null && !seen.equals(metadata())) {
      throw new OperatorError(
          "the program has a spec_version that the chain has used, but other metadata. Build it"
              + " with a higher one");
    }
  }

  private @Nullable String metadata() {
    byte[] contents = WasmModule.parse(code).customSection("tessera_metadata");
    return contents == null ? null : Hex.encode(contents);
  }

  /** Null if it finds no state of this version. The search expects versions to rise. */
  private @Nullable String earlierMetadata(RunningNode node) throws InterruptedException {
    ProposedProgram stored = stored(node).orElse(null);
    if (stored != null && stored.specVersion == specVersion) {
      return stored.metadata();
    }
    long low = 0;
    long high = node.ask("tessera_status").at("/progress/finalized/number").asLong(0);
    while (low <= high) {
      long middle = (low + high) / 2;
      String block = node.reply("chain_getBlockHash", middle).path("result").asString("");
      long version =
          node.reply("state_getRuntimeVersion", block).at("/result/specVersion").asLong(PRUNED);
      if (version == specVersion) {
        return node.ask("state_getMetadata", block).asString("");
      } else if (version < specVersion) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }

  /** The program stores it from version 6 on. */
  private static long highestStored(RunningNode node) throws InterruptedException {
    String key = Hex.encode(StorageItem.HIGHEST_VERSION.key());
    byte[] value = Hex.decode(node.ask("state_getStorage", key).asString("0x"));
    return value.length == Integer.BYTES ? new ScaleReader(value).u32() : 0;
  }

  private static long runningVersion(RunningNode node) throws InterruptedException {
    return node.ask("state_getRuntimeVersion").path("specVersion").asLong(0);
  }

  private static Optional<ProposedProgram> stored(RunningNode node) throws InterruptedException {
    byte[] code =
        Hex.decode(node.ask("state_getStorage", Hex.encode(ProgramCache.CODE)).asString("0x"));
    try {
      return Optional.of(new ProposedProgram(code, versionOf(WasmModule.parse(code))));
    } catch (InvalidProgramException | OperatorError _) {
      // A program that has no version has shown clients none.
      return Optional.empty();
    }
  }

  private static long versionOf(WasmModule module) {
    try {
      return RuntimeVersion.read(new ScaleReader(section(module, "runtime_version"))).specVersion();
    } catch (DecodeException e) {
      throw new OperatorError("the program's section runtime_version does not decode", e);
    }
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
