package kestrel.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityCopyTest {
  private Config config;
  private Key first;

  @BeforeEach
  void run(@TempDir Path folder) throws IOException {
    String text = "genesis = 'genesis.bin'\ndata = 'data'\nvalidator.mirror = 'mirror'";
    config = Config.read(Files.writeString(folder.resolve("node.toml"), text), Map.of());
    first = config.identity().key();
    new IdentityCopy(config).save();
    Files.createFile(config.operatorAddressFile());
  }

  @Test
  void anIdentityOutlivesItsDataFolder() throws IOException {
    Files.move(config.data(), config.data().resolveSibling("lost"));
    assertThat(config.identity().key()).isEqualTo(first);
  }

  @Test
  @KnownBug(value = "moved-folder-twins-identity", failsWith = "the second node's identity")
  void aNewNodeThatStartsFirstAtAMovedFoldersPathIsNotItsTwin() throws IOException {
    Files.move(config.data(), config.data().resolveSibling("moved"));
    Config moved =
        Config.read(config.data().resolveSibling("node.toml"), Map.of("data", "'moved'"));
    assertThat(config.identity().key())
        .as("the second node's identity")
        .isNotEqualTo(moved.identity().key());
  }

  @Test
  void deletingTheIdentityAloneGivesANewOne() throws IOException {
    Files.delete(config.identityFile());
    assertThat(config.identity().key()).isNotEqualTo(first);
  }

  @Test
  void aNewFolderAtTheOldPathOfAMovedOneIsNotItsTwin() throws IOException {
    Files.move(config.data(), config.data().resolveSibling("moved"));
    new IdentityCopy(
            Config.read(config.data().resolveSibling("node.toml"), Map.of("data", "'moved'")))
        .save();
    assertThat(config.identity().key()).isNotEqualTo(first);
  }
}
