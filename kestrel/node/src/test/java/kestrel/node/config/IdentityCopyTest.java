package kestrel.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import kestrel.crypto.Hex;
import kestrel.crypto.Key;
import kestrel.crypto.KnownBug;
import kestrel.transport.Identity;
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
  void aFlippedBitIsRefusedAndTheAdviceBringsTheCopyBack() throws IOException {
    flipABit();
    assertThatIOException().isThrownBy(config::identity).withMessageContaining("take the copy");

    Files.delete(config.identityFile());
    Files.delete(config.operatorAddressFile());
    assertThat(config.identity().key()).isEqualTo(first);
  }

  @Test
  void theCopyOfAnotherIdentityIsSetAside() throws IOException {
    String secret = Hex.encode(Files.readAllBytes(config.identityFile())) + "\n";
    Files.delete(Identity.noteOf(config.identityFile()));
    flipABit();
    Key second = config.identity().key();
    new IdentityCopy(config).save();

    assertThat(config.keepersFolder().toFile().listFiles((_, name) -> name.contains(".before-")))
        .singleElement()
        .satisfies(aside -> assertThat(aside).hasContent(secret));
    Files.move(config.data(), config.data().resolveSibling("lost"));
    assertThat(config.identity().key()).isEqualTo(second);
  }

  @Test
  void aCopyThatCannotBeReadGivesNoNewIdentity() throws IOException {
    Files.move(config.data(), config.data().resolveSibling("lost"));
    Path folder = config.keepersFolder();
    Path aside = Files.move(folder, folder.resolveSibling("aside"));
    Files.createSymbolicLink(folder, folder);
    assertThatIOException().isThrownBy(config::identity);

    Files.delete(folder);
    Files.move(aside, folder);
    assertThat(config.identity().key()).isEqualTo(first);
  }

  private void flipABit() throws IOException {
    byte[] bytes = Files.readAllBytes(config.identityFile());
    bytes[9] ^= 32;
    Files.write(config.identityFile(), bytes);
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
