package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import kestrel.crypto.Hash;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.node.config.Config;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.block.ValidatorSet;
import kestrel.store.GenesisFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** R5.2. */
class AcceptedCommandTest {
  private static final String LINE = "0x0401";
  private static final Key IDENTITY = Key.fromHex("0x" + "07".repeat(32));
  private static final List<String> NAMES =
      List.of("keeper " + IDENTITY, "kept " + Hash.of(Hex.decode(LINE)) + " 0x" + "09".repeat(16));

  private Config config;
  private Path file;
  private Path names;

  @BeforeEach
  void write(@TempDir Path folder) throws IOException {
    GenesisFile.write(
        folder.resolve("genesis.bin"),
        ChainParams.preset(0, 600),
        new ValidatorSet(List.of(IDENTITY)),
        List.of());
    String text = "genesis = 'genesis.bin'\ndata = 'data'\nvalidator.mirror = 'mirror'";
    config = Config.read(Files.writeString(folder.resolve("node.toml"), text), Map.of());
    file = Files.write(folder.resolve("accepted"), List.of(LINE));
    names = Files.write(folder.resolve("accepted.names"), NAMES);
  }

  @Test
  void anExportOfAMissingOrForeignFolderFailsAndLeavesTheFileAlone() throws IOException {
    assertThatThrownBy(() -> AcceptedCommand.exportTo(file, config))
        .hasMessageContaining("no Kestrel has run");
    Files.createFile(Files.createDirectories(config.chainFolder()).resolve("CURRENT"));
    assertThatThrownBy(() -> AcceptedCommand.exportTo(file, config))
        .hasMessageContaining("no Kestrel has run");
    assertThat(file).hasContent(LINE);
  }

  @Test
  void namesAndKeepersGoThroughAnImportAndTheNextExport() throws IOException {
    AcceptedCommand.importFrom(file, config);
    Files.delete(names);
    AcceptedCommand.exportTo(file, config);
    assertThat(Files.readAllLines(names)).isEqualTo(NAMES);
  }

  @Test
  void aNodeThatIsGivenOnlySomeOfAKeepersCopiesIsNotItsHeir() throws IOException {
    AcceptedCommand.importFrom(Files.writeString(file, ""), config);
    AcceptedCommand.exportTo(file, config);
    assertThat(names).isEmptyFile();
  }

  @Test
  void aBadLineAmongTheNamesStopsTheImport() throws IOException {
    Files.writeString(names, "kept nothing");
    assertThatThrownBy(() -> AcceptedCommand.importFrom(file, config))
        .hasMessageContaining("nothing was taken");
  }
}
