package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.protocol.scale.ScaleWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposedProgramTest {
  @ParameterizedTest
  @ValueSource(strings = {"tessera_metadata_v14", "tessera_metadata_v16"})
  void metadataThatCannotBeCheckedIsRefused(String name) throws IOException {
    byte[] sound =
        Files.readAllBytes(
            Path.of(System.getProperty("repository.root"), "runtime/build/tessera-v4.wasm"));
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
}
