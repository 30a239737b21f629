package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ConfigOptionsTest {
  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootDoesNotWriteToAnotherUsersFolder(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("node.toml"), "genesis = 'g'\ndata = 'data'");
    Path data = Files.createDirectory(folder.resolve("data"));
    ConfigOptions options =
        CommandLine.populateCommand(new ConfigOptions(), "--config", file.toString());
    assertThat(options.read().data()).isEqualTo(data);

    try {
      Files.setAttribute(data, "unix:uid", 12_345);
    } catch (IOException _) {
      abort("this root is a namespace's, which has no other user");
    }

    assertThatThrownBy(options::read).hasMessageContaining("runuser -u 12345");
    assertThat(options.readAsAnyUser().data()).isEqualTo(data);
  }
}
