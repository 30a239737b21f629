package kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdentityTest {
  @Test
  void anIdentityThatCannotBeSeenJustNowIsNotReplaced(@TempDir Path data) throws IOException {
    Path file = Files.createSymbolicLink(data.resolve("identity"), data.resolve("not-mounted"));

    assertThatIOException().isThrownBy(() -> Identity.loadOrCreate(file));
    assertThat(file).isSymbolicLink();
  }
}
