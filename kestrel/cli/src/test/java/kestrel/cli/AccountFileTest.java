package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import kestrel.wallet.AccountKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class AccountFileTest {
  @Test
  void aKeyThatWasMadeWhileThePasswordWasAwaitedIsNotReplaced(@TempDir Path folder)
      throws IOException, InterruptedException {
    Path key = folder.resolve("account.pem");
    Path prompt = folder.resolve("prompt");
    new ProcessBuilder("mkfifo", "-m", "600", prompt.toString()).start().waitFor();
    AccountFile account =
        CommandLine.populateCommand(
            new AccountFile(), "--account", key.toString(), "--password-file", prompt.toString());
    FutureTask<AccountKey> creating = new FutureTask<>(account::create);
    Thread.ofPlatform().daemon().start(creating);

    // A pipe opens only once the command has begun to read it.
    try (Writer password = Files.newBufferedWriter(prompt)) {
      Files.writeString(key, "the only copy");
      password.write("secret\n");
    }

    assertThat(creating)
        .failsWithin(Duration.ofMinutes(2))
        .withThrowableThat()
        .withMessageContaining("may be the only copy of a key");
    assertThat(key).hasContent("the only copy");
  }
}
