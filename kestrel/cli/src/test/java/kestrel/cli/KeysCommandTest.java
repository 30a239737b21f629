package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.cli.genesis.Founders;
import kestrel.crypto.Key;
import kestrel.files.DurableFiles;
import kestrel.node.config.Config;
import kestrel.node.keys.ValidatorKeys;
import kestrel.protocol.block.ChainParams;
import kestrel.protocol.signing.SigningLog;
import kestrel.signer.SignerException;
import kestrel.signer.SlashingProtection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The commands that move a key, between nodes that are stopped. */
class KeysCommandTest {
  @TempDir Path folder;
  private final StringWriter errors = new StringWriter();
  private Key moved;

  @BeforeEach
  void makeTwoKeysOnOneNode() throws IOException {
    Founders.sound(ChainParams.preset(0, 6000)).write(folder.resolve("genesis.bin"));
    for (String node : List.of("old", "new")) {
      String settings =
          "genesis = 'genesis.bin'\ndata = '%1$s'\nvalidator = { seed_file = '%1$s.txt', mirror = '%1$s-mirror' }"
              .formatted(node);
      Files.writeString(folder.resolve(node + ".toml"), settings);
    }
    assertThat(keys("old", "generate") + keys("old", "generate")).isZero();
    moved = keysOf("old").getFirst();
  }

  @Test
  void oneKeyLeavesWithItsHistoryAndBothCommandsMayBeRepeated() throws SignerException {
    assertThat(remove("key", "history") + remove("key", "history")).isZero();
    assertThat(take() + take()).isZero();

    assertThat(keysOf("old")).hasSize(1).doesNotContain(moved);
    assertThat(trustedOn("old")).isEqualTo(keysOf("old"));
    assertThat(trustedOn("new")).containsExactly(moved);
  }

  @Test
  void aRemovalThatStoppedBeforeItDeletedTheKeyIsFinished() throws IOException, SignerException {
    String seeds = Files.readString(folder.resolve("old.txt"));
    assertThat(remove("key", "history")).isZero();
    Files.writeString(folder.resolve("old.txt"), seeds);
    Files.delete(folder.resolve("history"));
    assertThat(trustedOn("old")).doesNotContain(moved);

    assertThat(remove("key", "history") + take()).isZero();
    assertThat(keysOf("old")).doesNotContain(moved);
    assertThat(trustedOn("new")).containsExactly(moved);
  }

  @ParameterizedTest
  @CsvSource({
    "taken, history, holds something else",
    "key, taken, holds something else",
    "old.txt, history, is where this node keeps its keys",
    "key, nowhere/history, its folder is missing",
    "key, key, must be two files"
  })
  void aFileThatWouldLoseSomethingIsRefusedBeforeTheKeyStops(String key, String history, String why)
      throws IOException, SignerException {
    DurableFiles.writePrivate(folder.resolve("taken"), "another customer's");

    assertThat(remove(key, history)).isOne();

    assertThat(errors.toString()).contains(why);
    assertThat(folder.resolve("taken")).hasContent("another customer's");
    assertThat(trustedOn("old")).contains(moved);
  }

  @Test
  void aRemovedKeyComesBackUntrustedWithoutItsHistoryButAnExportedOneStaysAway()
      throws SignerException {
    assertThat(remove("key", "history")).isZero();
    Key exported = keysOf("old").getFirst();
    try (SlashingProtection logs = ValidatorKeys.openLogs(configOf("old"))) {
      logs.export(List.of(exported), "");
    }

    assertThat(keys("old", "import", "--file=" + folder.resolve("key"))).isZero();
    assertThat(keys("old", "import", "--file=" + folder.resolve("old.txt"))).isZero();

    try (SlashingProtection logs = ValidatorKeys.openLogs(configOf("old"))) {
      assertThat(logs.active()).containsExactly(SigningLog.empty(moved, false));
    }
  }

  @Test
  void removingAKeyThatWasExportedGivesNoSecondTrustedHistory() throws SignerException {
    try (SlashingProtection logs = ValidatorKeys.openLogs(configOf("old"))) {
      logs.export(List.of(moved), "");
    }

    assertThat(remove("key", "history") + take()).isZero();

    assertThat(keysOf("new")).containsExactly(moved);
    assertThat(trustedOn("new")).isEmpty();
  }

  @Test
  void aKeyIsNotTakenWithAnotherKeysHistory() throws IOException {
    assertThat(remove("key", "other")).isZero();
    moved = keysOf("old").getFirst();
    assertThat(remove("second", "history")).isZero();

    assertThat(take()).isOne();
    assertThat(errors.toString()).contains("history: its logs have none for the key");
    assertThat(folder.resolve("new.txt")).doesNotExist();
  }

  private int remove(String key, String history) {
    return keys(
        "old",
        "remove",
        "--key=" + moved,
        "--file=" + folder.resolve(key),
        "--history=" + folder.resolve(history));
  }

  private int take() {
    return keys(
        "new",
        "import",
        "--file=" + folder.resolve("key"),
        "--history=" + folder.resolve("history"));
  }

  private int keys(String node, String... words) {
    String config = "--config=" + folder.resolve(node + ".toml");
    return new CommandLine(new KeysCommand())
        .registerConverter(Key.class, Key::fromHex)
        .setExecutionExceptionHandler(new PlainErrors())
        .setErr(new PrintWriter(errors))
        .execute(Stream.concat(Stream.of(words), Stream.of(config)).toArray(String[]::new));
  }

  private List<Key> trustedOn(String node) throws SignerException {
    try (SlashingProtection logs = ValidatorKeys.openLogs(configOf(node))) {
      return logs.active().stream().filter(SigningLog::trusted).map(SigningLog::key).toList();
    }
  }

  private List<Key> keysOf(String node) {
    return ValidatorKeys.keys(configOf(node));
  }

  private Config configOf(String node) {
    return Config.read(folder.resolve(node + ".toml"), Map.of());
  }
}
