package lab.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.conformance.Json;
import kestrel.conformance.compare.TargetProcess;
import kestrel.crypto.Hex;
import lab.network.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** A function that stays in the JVM's interpreter takes many slots for a block's fuel. */
class LargeFunctionsTest {
  private static final int LOCALS = 128;

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({Op.I32_EQZ + ",2500", Op.I32_CLZ + ",2500", Op.I32_EQZ + ",4000"})
  void aLongRunOfOneInstructionIsCompiled(int opcode, int times) throws IOException {
    assertCompiled(Code.of(Op.LOCAL_GET, 0).repeat(times, opcode).op(Op.LOCAL_SET, 0));
  }

  @Test
  void soAreManyBranchesOverManyLocals() throws IOException {
    Code body = new Code();
    for (int i = 0; i < 290; i++) {
      body.op(Op.LOCAL_GET, i % LOCALS, Op.I32_EQZ, Op.IF, Op.VOID);
      increment(body, (i + 1) % LOCALS).op(Op.END);
    }
    assertCompiled(body);
  }

  @Test
  void soAreNestedLoops() throws IOException {
    Code body = new Code().repeat(8, Op.LOOP, Op.VOID);
    IntStream.range(0, LOCALS).forEach(local -> increment(body, local));
    IntStream.range(0, 100).forEach(i -> body.op(Op.LOCAL_GET, i, Op.I32_EQZ, Op.BR_IF, i % 8));
    assertCompiled(body.repeat(8, Op.END));
  }

  @Test
  void soIsTheDeepestStack() throws IOException {
    assertCompiled(new Code().repeat(2030, Op.LOCAL_GET, 0));
  }

  @Test
  void soIsALoopThatOnlyATableRepeats() throws IOException {
    assertCompiled(Code.of(Op.LOCAL_GET, 0, Op.BR_TABLE, 1, 0, 0));
  }

  /** At level 3 the JVM's code counts its branches, and can be slower than the interpreter. */
  @Test
  void codeStopsCountingWithinAThousandTurns() throws IOException {
    Code body = Code.of(Op.LOCAL_GET, 0).repeat(4000, Op.I32_CLZ).op(Op.LOCAL_SET, 0);
    assertThat(compilersLogOf(body, 4000 * 1000))
        .filteredOn(line -> line.startsWith("<nmethod ") && line.contains("method='program.Part"))
        .anyMatch(line -> line.contains("level='1'"));
  }

  private static Code increment(Code code, int local) {
    return code.op(Op.LOCAL_GET, local).i32(1).op(Op.I32_ADD, Op.LOCAL_SET, local);
  }

  private void assertCompiled(Code body) throws IOException {
    assertThat(compilersLogOf(body, 100_000_000))
        .filteredOn(line -> line.startsWith("<failure ") || line.contains("method='program.Part"))
        .noneMatch(line -> line.contains("out of virtual registers"))
        .anyMatch(line -> line.startsWith("<nmethod "));
  }

  /** The body runs in an endless loop. */
  private List<String> compilersLogOf(Code body, long fuel) throws IOException {
    Assembly program = new Assembly(List.of(), 1, Layout.HEAP);
    Code loop = Code.of(Op.LOOP, Op.VOID).raw(body.toBytes()).op(Op.BR, 0, Op.END).i64(0);
    int entry = program.function(program.type(Type.ENTRY), Body.of(LOCALS - 2, loop));
    Assembly.ENTRIES.forEach(name -> program.export(name, entry));
    ObjectNode call = Json.request("call").put("code", Hex.encode(program.encode()));
    call.put("entry", RandomProgram.ENTRY).put("input", "0x").put("fuel", fuel);

    Path log = folder.resolve("compiled.xml");
    String flags = "KESTREL_OPTS='-Xbatch -XX:+LogCompilation -XX:LogFile=" + log + "' ";
    try (var kestrel = TargetProcess.start("kestrel", flags + Client.KESTREL.conformCommand())) {
      assertThat(kestrel.ask(call).path("aborted").asBoolean()).isTrue();
    }
    return Files.readAllLines(log);
  }
}
