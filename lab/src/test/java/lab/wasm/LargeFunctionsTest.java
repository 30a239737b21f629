package lab.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hex;
import kestrel.crypto.KnownBug;
import lab.network.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A function that stays in the JVM's interpreter takes many slots for a block's fuel. */
class LargeFunctionsTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(ints = {Op.I32_EQZ, Op.I32_CLZ})
  void aLongRunOfOneInstructionIsCompiled(int opcode) throws IOException {
    assertThat(compiledMethods(opcode, 2500)).isPositive();
  }

  @Test
  @KnownBug(value = "large-function-stays-interpreted", failsWith = "compiled methods")
  void soIsTheLongest() throws IOException {
    assertThat(compiledMethods(Op.I32_EQZ, 4000)).as("compiled methods").isPositive();
  }

  private long compiledMethods(int opcode, int times) throws IOException {
    Assembly program = new Assembly(List.of(), 1, Layout.HEAP);
    Code loop = Code.of(Op.LOOP, Op.VOID, Op.LOCAL_GET, 0).repeat(times, opcode);
    loop.op(Op.LOCAL_SET, 0, Op.BR, 0, Op.END).i64(0);
    int entry = program.function(program.type(Type.ENTRY), Body.of(0, loop));
    Assembly.ENTRIES.forEach(name -> program.export(name, entry));
    ObjectNode call = Json.request("call").put("code", Hex.encode(program.encode()));
    call.put("entry", RandomProgram.ENTRY).put("input", "0x").put("fuel", 100_000_000);

    Path log = folder.resolve("compiled.xml");
    String flags = "KESTREL_OPTS='-Xbatch -XX:+LogCompilation -XX:LogFile=" + log + "' ";
    try (var kestrel = TargetProcess.start("kestrel", flags + Client.KESTREL.conformCommand())) {
      assertThat(kestrel.ask(call).path("aborted").asBoolean()).isTrue();
    }
    return Files.readAllLines(log).stream()
        .filter(line -> line.startsWith("<nmethod ") && line.contains("method='program.Part"))
        .count();
  }
}
