package kestrel.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import kestrel.protocol.OperatorError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigTest {
  @TempDir Path folder;

  @Test
  void pathsAreRelativeToTheFileAndRpcIsOnLoopback() throws IOException {
    Config config = read("", Map.of());
    assertThat(config.chainFolder()).isEqualTo(folder.resolve("data/chain"));
    assertThat(config.rpc().listen().host()).isEqualTo("127.0.0.1");
  }

  @Test
  void aFileNamesTheSameFoldersThroughALinkOrIsRefused() throws IOException {
    Path real = Files.createDirectories(folder.resolve("volume/settings")).toRealPath();
    Files.writeString(real.resolve("node.toml"), "genesis = 'genesis.bin'\ndata = '../store'");
    Path linked = Files.createSymbolicLink(folder.resolve("etc"), real).resolve("node.toml");
    assertThat(Config.read(linked, Map.of()).data()).isEqualTo(real.resolveSibling("store"));

    Files.createDirectory(folder.resolve("store"));
    assertThatThrownBy(() -> Config.read(linked, Map.of())).hasMessageContaining("is there too");
  }

  @Test
  void flagsOverrideTheFile() throws IOException {
    Config config =
        read(
            "[network]\nmax_peers = 9",
            Map.of("network.max_peers", "3", "rpc.listen", "127.0.0.1:7"));
    assertThat(config.network().maxPeers()).isEqualTo(3);
    assertThat(config.rpc().listen().port()).isEqualTo(7);
  }

  @Test
  void oldBlocksAreKeptUnlessTheOperatorHasSaidHowMany() throws IOException {
    assertThat(read("", Map.of()).storeOptions().historyBytes()).isEqualTo(1L << 50);
    assertThat(read("storage.kept_bodies = 5000", Map.of()).storeOptions().historyBytes()).isZero();
  }

  @Test
  void rpcTakesListsAndLimits() throws IOException {
    Config.Rpc rpc = read("[rpc]\norigins = ['*']\nhosts = ['a']\nanswer_kib = 2", Map.of()).rpc();
    assertThat(rpc.access().origins()).containsExactly("*");
    assertThat(rpc.access().hosts()).containsExactly("a");
    assertThat(rpc.limits().answerBytes()).isEqualTo(2048);
    refuses("rpc.hosts = '*'", "rpc.hosts must be a list of strings");
  }

  @Test
  void aWrongSettingIsNamed() {
    refuses("[validator]\nauto_resum = false", "validator.auto_resum is not a setting");
    refuses("[validator]\nauto_resume = \"no\"", "validator.auto_resume must be true or false");
    refuses("[validator]\nmirror = \"data/mirror\"", "must be outside the data folder");
    refuses("[network]\nboot_nodes = [\"somewhere\"]", "network.boot_nodes must be \"host:port\"");
    refuses("[storage]\nkept_blocks = 5", "storage.kept_blocks must be a whole number from 256");
    refuses("test.clock_skips = true", "test is not a setting");
    refuses("checkpoint = '7:0x12:9'", "checkpoint must be as kestrel checkpoint prints it");
    refuses("= 1", "line 3");
  }

  @Test
  void ordosKeysAreInItsSeedFileWhateverElseItsFileNames() throws IOException {
    read("[validator]\nkeys = 'keys'\npassword_file = 'password'\nseed_file = 'seeds'", Map.of());
    Config.Validator ordos = Config.readOrdos(folder.resolve("node.toml")).validator();
    assertThat(ordos.keys()).isNull();
    assertThat(ordos.seedFile()).isEqualTo(folder.resolve("seeds"));

    read("validator.keys = 'keys'", Map.of());
    assertThatThrownBy(() -> Config.readOrdos(folder.resolve("node.toml")))
        .hasMessageContaining("validator.seed_file");
  }

  @Test
  void ordoHasADefaultSeedFileAndKestrelHasNone() throws IOException {
    Path seeds = Files.writeString(folder.resolve("seeds.txt"), "");
    assertThat(read("validator.auto_resume = true", Map.of()).validator().seedFile()).isNull();
    assertThat(Config.readOrdos(folder.resolve("node.toml")).validator().seedFile())
        .isEqualTo(seeds);
  }

  private void refuses(String settings, String message) {
    assertThatThrownBy(() -> read(settings, Map.of()))
        .isInstanceOf(OperatorError.class)
        .hasMessageContaining(message);
  }

  private Config read(String settings, Map<String, String> flags) throws IOException {
    String text = "genesis = \"genesis.bin\"\ndata = \"data\"\n" + settings;
    return Config.read(Files.writeString(folder.resolve("node.toml"), text), flags);
  }

  @Test
  void noLinkHidesThatTheMirrorIsInsideTheDataFolder() throws IOException {
    Files.createSymbolicLink(folder.resolve("data"), Path.of("volume"));
    Files.createSymbolicLink(folder.resolve("state"), Path.of("data/state"));
    refuses("validator.mirror = 'volume/mirror'", "must be outside the data folder");
    Files.createDirectory(folder.resolve("volume"));
    refuses("validator.mirror = 'volume/mirror'", "must be outside the data folder");
    refuses("validator.mirror = 'state/mirror'", "must be outside the data folder");
  }
}
