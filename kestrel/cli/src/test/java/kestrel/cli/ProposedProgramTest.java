package kestrel.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hex;
import kestrel.protocol.scale.ScaleWriter;
import kestrel.sandbox.WasmModule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposedProgramTest {
  @ParameterizedTest
  @ValueSource(strings = {"tessera_metadata_v14", "tessera_metadata_v16"})
  void metadataThatCannotBeCheckedIsRefused(String name) throws IOException {
    byte[] sound = shipped();
    byte[] withSection =
        new ScaleWriter()
            .raw(sound)
            .u8(0)
            .u8(name.length() + 1)
            .u8(name.length())
            .ascii(name)
            .toBytes();

    assertThat(ProposedProgram.of(sound).specVersion()).isEqualTo(4);
    assertThatThrownBy(() -> ProposedProgram.of(withSection)).hasMessageContaining(name);
  }

  @Test
  void onlyASubstituteMayKeepTheRunningVersionAndOnlyWithItsMetadata() throws Exception {
    ProposedProgram program = ProposedProgram.of(shipped());
    byte[] metadata = ProposedProgram.section(WasmModule.parse(shipped()), "tessera_metadata");
    Object version = Map.of("specVersion", program.specVersion());
    var answers =
        List.of(version, "0x", "0x", version, Hex.encode(metadata), version, "0x00").iterator();
    try (CannedNode running = new CannedNode(_ -> answers.next())) {
      assertThatThrownBy(() -> program.requireNewerThanRunning(running.node()))
          .hasMessageContaining("already 4");
      program.requireFitToSubstitute(running.node());
      assertThatThrownBy(() -> program.requireFitToSubstitute(running.node()))
          .hasMessageContaining("other metadata");
    }
  }

  @Test
  void anUpgradeMustPassTheStoredVersionThoughALowerSubstituteRuns() throws Exception {
    String stored = Hex.encode(shipped());
    try (CannedNode running =
        new CannedNode(
            (method, _) -> method.equals("state_getStorage") ? stored : Map.of("specVersion", 3))) {
      assertThatThrownBy(
              () -> ProposedProgram.of(shipped()).requireNewerThanRunning(running.node()))
          .hasMessageContaining("already 4");
    }
  }

  @Test
  void andTheHighestThatTheChainHasHad() throws Exception {
    var answers = List.of(Map.of("specVersion", 3), "0x", "0x09000000").iterator();
    try (CannedNode running = new CannedNode(_ -> answers.next())) {
      assertThatThrownBy(
              () -> ProposedProgram.of(shipped()).requireNewerThanRunning(running.node()))
          .hasMessageContaining("already 9");
    }
  }

  @Test
  void aSubstituteOfAnEarlierVersionMustHaveTheMetadataThatTheChainThenHad() throws Exception {
    ProposedProgram program = ProposedProgram.of(shipped());
    byte[] metadata = ProposedProgram.section(WasmModule.parse(shipped()), "tessera_metadata");
    try (CannedNode same = upgradedFrom4(Hex.encode(metadata));
        CannedNode other = upgradedFrom4("0x00")) {
      program.requireFitToSubstitute(same.node());
      assertThatThrownBy(() -> program.requireFitToSubstitute(other.node()))
          .hasMessageContaining("other metadata");
    }
  }

  @Test
  void soMustOneOfTheStoredVersionThoughALowerSubstituteHasRunForLong() throws Exception {
    String stored = Hex.encode(shipped());
    String other = new String(shipped(), ISO_8859_1).replace("Balances", "Holdings");
    try (CannedNode running =
        new CannedNode(
            (method, _) -> method.equals("state_getStorage") ? stored : Map.of("specVersion", 3))) {
      ProposedProgram.of(shipped()).requireFitToSubstitute(running.node());
      ProposedProgram changed = ProposedProgram.of(other.getBytes(ISO_8859_1));
      assertThatThrownBy(() -> changed.requireFitToSubstitute(running.node()))
          .hasMessageContaining("other metadata");
    }
  }

  /** Blocks 80 and 81 of its 100 have version 4, and earlier states are pruned. */
  private static CannedNode upgradedFrom4(String metadata) throws IOException {
    return new CannedNode((method, parameters) -> {
      int block = parameters.path(0).asInt(100);
      return switch (method) {
        case "tessera_status" -> Map.of("progress", Map.of("finalized", Map.of("number", 100)));
        case "state_getStorage" -> "0x";
        case "chain_getBlockHash" -> String.valueOf(block);
        case "state_getMetadata" -> block <= 81 ? metadata : "0x05";
        default -> block < 80 ? null : Map.of("specVersion", block <= 81 ? 4 : 5);
      };
    });
  }

  private static byte[] shipped() throws IOException {
    return Files.readAllBytes(
        Path.of(System.getProperty("repository.root"), "runtime/build/tessera-v4.wasm"));
  }
}
