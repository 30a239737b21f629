package kestrel.sandbox;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static kestrel.sandbox.Code.code;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** P13, where it meets the JVM's limits. The spec's vectors have the rest. */
class LargeProgramTest {
  private static final int MODULE_BYTES = Limit.MODULE_BYTES.most(ModuleVersion.SECOND);

  private final ModuleSource source = new ModuleSource().marked();

  @Test
  void oneFunctionMayHaveMoreConstantsAndPiecesThanOneClassHolds() {
    Code sum = code().i64(0);
    long expected = 0;
    for (long next = 1L << 32; sum.size() < 262_000; next++) {
      sum.i64(next).op(Op.I64_ADD);
      expected += next;
    }
    assertThat(evaluate(sum)).isEqualTo(expected);
  }

  @Test
  void aLoopMayGoThroughSeveralGroupsOfPieces() {
    Code lap = code().op(Op.LOCAL_GET, 0).times(10_000, code().i32(1).op(Op.I32_ROTL));
    lap.i32(1).op(Op.I32_ADD).op(Op.LOCAL_SET, 0);
    lap.op(Op.LOCAL_GET, 1).i32(1).op(Op.I32_ADD).op(Op.LOCAL_TEE, 1).i32(3).op(Op.I32_NE);
    Code loop = code().op(Op.LOOP, Code.VOID).then(lap).op(Op.BR_IF, 0).end();
    int expected = ModuleSource.HEAP_BASE;
    for (int i = 0; i < 3; i++) {
      expected = Integer.rotateLeft(expected, 10_000) + 1;
    }
    assertThat(evaluate(loop.op(Op.LOCAL_GET, 0).op(Op.I64_EXTEND_I32_S))).isEqualTo(expected);
  }

  @Test
  void eachSlotOfAFullTableOfTheWidestFunctionsIsFound() {
    String widest = "(" + "J".repeat(32) + ")J";
    Code elements = code().raw(0).i32(0).end().unsigned(4096);
    for (int slot = 0; slot < 4096; slot++) {
      elements.unsigned(source.function(widest, code().i64((long) slot * slot)));
    }
    source.add(ModuleSource.TABLES, code().unsigned(0x70, 0, 4096));
    source.add(ModuleSource.ELEMENTS, elements);
    Code lap = code().times(32, code().i64(0)).op(Op.LOCAL_GET, 1);
    lap.op(Op.CALL_INDIRECT, source.type(FunctionType.of(widest)), 0);
    lap.op(Op.LOCAL_GET, 1).op(Op.LOCAL_GET, 1).op(Op.I32_MUL).op(Op.I64_EXTEND_I32_U);
    lap.op(Op.I64_NE).op(Op.IF, Code.VOID).trap().end();
    lap.op(Op.LOCAL_GET, 1).i32(1).op(Op.I32_ADD).op(Op.LOCAL_TEE, 1).i32(4096).op(Op.I32_NE);
    Code loop = code().op(Op.LOOP, Code.VOID).then(lap).op(Op.BR_IF, 0).end();
    assertThat(evaluate(loop.i64(7))).isEqualTo(7);
  }

  @Test
  void aModuleMayHaveFourMebibytesAndNoMore() {
    byte[] most = source.custom("", new byte[MODULE_BYTES - source.toBytes().length - 6]).toBytes();

    assertThat(most).hasSize(MODULE_BYTES).matches(WasmModule::isValid);
    assertThatThrownBy(() -> WasmModule.parse(Arrays.copyOf(most, MODULE_BYTES + 1)))
        .hasMessageContaining("MODULE_BYTES is 4194305, above 4194304");
  }

  @Test
  void aRefusalNamesTheFunction() {
    int large = source.function("()V", code().times(262_141, code().op(Op.NOP)));

    assertThatThrownBy(() -> WasmModule.parse(source.toBytes()))
        .hasMessageContaining("in function " + large + ", BODY_BYTES is 262145, above 262144");
  }

  /** Each function declares a thousand locals in four bytes. */
  @Test
  void aSmallModuleThatDeclaresMuchIsRefusedBeforeItTakesMuchMemory() {
    for (int i = 0; i < 16_000; i++) {
      source.function("()V", 1024, code());
    }
    byte[] module = source.toBytes();
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> WasmModule.parse(module)).hasMessageContaining("ALL_LOCALS");
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);
  }

  /** On both engines, which must use the same fuel. */
  private long evaluate(Code expression) {
    Code body = code().i32(0).then(expression).op(Op.I64_STORE, 0, 0).i64(Instance.span(0, 8));
    byte[] module = source.entry("go", body).toBytes();
    CallResult compiled = call(Program.compile(module));
    assertThat(call(Program.onDemand(module, WasmEngine.INTERPRETER)))
        .usingRecursiveComparison()
        .isEqualTo(compiled);
    return ByteBuffer.wrap(compiled.output()).order(LITTLE_ENDIAN).getLong();
  }

  private static CallResult call(Program program) {
    return program.call("go", new byte[0], 1L << 30, new NoHost());
  }
}
