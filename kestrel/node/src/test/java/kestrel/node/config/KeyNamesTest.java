package kestrel.node.config;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyNamesTest {
  private static final String KEY = "0x" + "ab".repeat(32);

  @TempDir Path folder;
  private final List<String> complaints = new ArrayList<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "Acme = 'KEY' | Acme is no key",
        "KEY = 7 | must be a string",
        "KEY = ' ' | must be one line",
        "KEY Acme | line 1"
      })
  void aBadFileIsToldOfOnceAndLeavesTheLastGoodNames(String line, String why) throws IOException {
    Path file = Files.writeString(folder.resolve("names.toml"), KEY + " = 'Acme'");
    KeyNames names = new KeyNames(file, complaints::add);
    assertThat(names.read()).containsExactly(entry(KEY, "Acme"));

    Files.writeString(file, line.replace("KEY", KEY));
    assertThat(List.of(names.read(), names.read())).containsOnly(Map.of(KEY, "Acme"));
    assertThat(complaints).singleElement().asString().contains("names.toml", why);

    Files.writeString(file, KEY + " = 'Birch'");
    assertThat(names.read()).containsExactly(entry(KEY, "Birch"));
  }
}
