package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.node.keys.Keystore;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ConfigOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"data", "mirror", "seeds"})
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootDoesNotWriteToWhatIsAnotherUsers(String name, @TempDir Path folder) throws IOException {
    String text =
        "genesis = 'g'\ndata = 'data'\n[validator]\nmirror = 'mirror'\nseed_file = 'seeds'";
    Path file = Files.writeString(folder.resolve("node.toml"), text);
    Path owned =
        name.equals("seeds")
            ? Files.createFile(folder.resolve(name))
            : Files.createDirectory(folder.resolve(name));
    ConfigOptions options =
        CommandLine.populateCommand(new ConfigOptions(), "--config", file.toString());
    new Keystore(options.read()).prepareToAdd();

    try {
      Files.setAttribute(owned, "unix:uid", 12_345);
    } catch (IOException _) {
      abort("this root is a namespace's, which has no other user");
    }

    assertThatThrownBy(() -> new Keystore(options.read()).prepareToAdd())
        .hasMessageContaining("runuser -u 12345");
    assertThat(options.readAsAnyUser().data()).isEqualTo(folder.resolve("data"));
  }
}
