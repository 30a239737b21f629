package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import kestrel.cli.genesis.Council;
import kestrel.cli.genesis.Founders;
import kestrel.protocol.block.ChainParams;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class InitCommandTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @TempDir Path folder;
  private final StringWriter errors = new StringWriter();

  @Test
  void aGenesisThatCannotWorkIsRefusedAndLeavesRoomForOneThatCan() throws IOException {
    writeGenesis(9, HOUR_MILLIS);
    assertThat(init()).isOne();
    assertThat(init("--launch")).isOne();
    assertThat(errors.toString()).contains("genesis.bin", "The council needs 9 of its 4 members");
    assertThat(folder.resolve("genesis.bin.launch")).doesNotExist();

    writeGenesis(3, HOUR_MILLIS);
    assertThat(init("--launch")).isZero();
    assertThat(folder.resolve("genesis.bin.launch")).exists();
  }

  @Test
  void oneThatAChainMayBeRunningOnStillOpensButIsNotLaunched() throws IOException {
    writeGenesis(9, -1000);
    assertThat(init("--launch")).isOne();
    assertThat(init()).isZero();
  }

  private void writeGenesis(int threshold, long millisFromNow) {
    Founders.sound(ChainParams.preset(System.currentTimeMillis() + millisFromNow, 6000))
        .council(new Council(threshold, Founders.owners()))
        .write(folder.resolve("genesis.bin"));
  }

  private int init(String... flags) throws IOException {
    Path config =
        Files.writeString(folder.resolve("node.toml"), "genesis = 'genesis.bin'\ndata = 'data'");
    return new CommandLine(new InitCommand())
        .setExecutionExceptionHandler(new PlainErrors())
        .setErr(new PrintWriter(errors))
        .execute(
            Stream.concat(Stream.of("--config=" + config), Stream.of(flags))
                .toArray(String[]::new));
  }
}
