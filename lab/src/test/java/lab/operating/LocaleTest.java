package lab.operating;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import lab.Repository;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocaleTest {
  @Test
  void aPathNeedNotBeAsciiUnderTheLocaleOfAService(@TempDir Path folder) throws Exception {
    Path config = Files.writeString(folder.resolve("node.toml"), "genesis = 'g'\ndata = 'données'");
    ProcessBuilder command =
        new ProcessBuilder(
            Repository.path("bin", "kestrel").toString(),
            "identity",
            "--config",
            config.toString());
    command.environment().put("LC_ALL", "C");
    command.environment().put("XDG_STATE_HOME", folder.toString());
    Process identity = command.redirectErrorStream(true).start();
    String said = new String(identity.getInputStream().readAllBytes(), UTF_8);
    assertThat(identity.waitFor()).as(said).isZero();
  }
}
