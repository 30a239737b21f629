package kestrel.cli.genesis;

import static kestrel.cli.genesis.Founders.owner;
import static kestrel.cli.genesis.Founders.seed;
import static kestrel.cli.genesis.Founders.voter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import kestrel.crypto.Hash;
import kestrel.protocol.OperatorError;
import kestrel.protocol.block.Header;
import kestrel.trie.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenesisFromFilesTest {
  private static final String NETWORK =
      """
      name = "Harbour"
      token = "HBR"
      preset = "fast"
      launch = 2030-03-01T12:00:00Z
      validators = [{ entry = "0.entry", stake = 1000 }, { entry = "1.entry", stake = 2000 }]
      council.members = ["OWNER0", "OWNER1"]
      [balances]
      "OWNER0" = 500
      "OWNER1" = 0.25
      """;

  @TempDir Path folder;

  @BeforeEach
  void writeEntries() throws IOException {
    write("0.entry", FoundersEntry.signed(seed(0), "Harbour", "Åcme \"A\"", owner(0), null));
    write("1.entry", FoundersEntry.signed(seed(1), "Harbour", "Birch", owner(1), null));
    write("other.entry", FoundersEntry.signed(seed(1), "Haven", "Birch", owner(1), null));
    write("shared.entry", FoundersEntry.signed(seed(1), "Harbour", "Birch", owner(0), null));
    write(
        "changed.entry",
        Files.readString(folder.resolve("1.entry")).replace("" + owner(1), "" + owner(2)));
  }

  @Test
  void theGenesisSaysWhatTheFileDoesWithSafeDefaults() throws IOException {
    NetworkFile network = read(NETWORK);
    FirstState first = firstStateOf(network);
    State state = State.of(first.pairs());
    GenesisText text = new GenesisText(first.headerOf(state), state);

    assertThat(first.flaws()).isEmpty();
    assertThat(first.validators().members()).containsExactly(voter(1), voter(0));
    assertThat(String.join("\n", text.opening()))
        .contains("Harbour, with the token HBR", "2030-03-01T12:00:00Z", "every 400 ms");
    assertThat(String.join("\n", text.details(network.entries())))
        .contains(
            voter(0) + "  Åcme \"A\"",
            "stakes 2000 HBR of " + owner(1) + ", with 0.25 HBR free",
            "every 9000 blocks (60 minutes), for 2 seats, with stakes of at least 1000 HBR",
            "6048000 slots (28 days)",
            "2 of 2, with a notice of 1512000 blocks (7 days)",
            "3500.25 HBR in 2 accounts");
    assertThat(text.seats(FoundersEntry.read(folder.resolve("1.entry")))).isTrue();
    assertThat(text.seats(FoundersEntry.read(folder.resolve("shared.entry")))).isFalse();
  }

  @Test
  void neitherTheOrderNorTheSpellingChangesTheGenesis() throws IOException {
    String respelled =
        """
        token = 'HBR'
        name = 'Harbour'
        launch = 2030-03-01 14:00:00+02:00
        preset = "fast"
        balances = { OWNER1 = "0.25", OWNER0 = 5e2 }
        council = { threshold = 2, members = ["OWNER1", "OWNER0"] }
        [[validators]]
        entry = "1.entry"
        stake = 2_000.0
        [[validators]]
        entry = "0.entry"
        stake = 1_000
        """;
    Path entry = folder.resolve("0.entry");
    Files.writeString(entry, Normalizer.normalize(Files.readString(entry), Normalizer.Form.NFD));
    assertThat(hashOf(respelled.replace("\n", "\r\n"))).isEqualTo(hashOf(NETWORK));
    assertThat(hashOf(NETWORK.replace("= 500", "= 501"))).isNotEqualTo(hashOf(NETWORK));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12:00:00Z        | 12:00:00              | network.toml: launch must be a date and time with its zone
          fast             | quick                 | network.toml: preset must be full or fast
          HBR              | H B R                 | network.toml: token must be
          1.entry          | changed.entry         | changed.entry: signature does not match
          1.entry          | other.entry           | signed for the network "Haven"
          1.entry          | shared.entry          | an account of its own
          1.entry          | 0.entry               | an account of its own
          1.entry          | absent.entry          | absent.entry
          = 2000           | = 0.5                 | in number 2, validators.stake must be at least 1
          = 2000           | = "2,000"             | validators.stake must be a number of tokens
          = 500            | = -500                | must be a number of tokens
          = 500            | = 1e999999999         | must be a number of tokens
          = 500            | = 0.0000001           | the least that an account may hold
          = 0.25           | = 0.01                | network.toml: balances must give at least 0.2
          "OWNER0" =       | "0x12" =              | balances.0x12 must be 0x and 64 hex digits
          [balances]       | council.threshold = 9 | needs 9 of its 2 members
          [balances]       | elections.seats = 1   | elections.seats must be a whole number from 2
          [balances]       | elections.least_stake = 1500 | least_stake is above the stake
          [balances]       | elections.lock = 1    | elections.lock is not a setting
          """)
  void aMistakeIsNamedByItsFileAndField(String right, String wrong, String message) {
    String replacement = right.equals("[balances]") ? wrong + "\n" + right : wrong;
    assertThatThrownBy(() -> read(NETWORK.replace(right, replacement)))
        .isInstanceOf(OperatorError.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("Exception");
  }

  private Hash hashOf(String text) throws IOException {
    FirstState first = firstStateOf(read(text));
    Header genesis = first.headerOf(State.of(first.pairs()));
    return genesis.hash();
  }

  private static FirstState firstStateOf(NetworkFile network) throws IOException {
    return network.firstState(Files.readAllBytes(Founders.PROGRAM));
  }

  private NetworkFile read(String text) throws IOException {
    String filled = text.replace("OWNER0", "" + owner(0)).replace("OWNER1", "" + owner(1));
    return new NetworkFile(write("network.toml", filled));
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }
}
