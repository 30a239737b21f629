package kestrel.sandbox;

import static kestrel.sandbox.Code.I64;
import static kestrel.sandbox.Code.VOID;
import static kestrel.sandbox.Code.code;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.classfile.ClassFile;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MethodSplitterTest {
  private static final int ROUNDS = 0;
  private static final int SUM = 1;
  private static final int STEPS = 240;

  /** Parameters, an operand, a carried value, a table and a loop all cross between pieces. */
  @Test
  void aFunctionInPiecesComputesWhatItSays() {
    Code body = code().i32(-5).op(Op.BLOCK, I64).op(Op.LOOP, VOID);
    body.op(Op.BLOCK, VOID).op(Op.BLOCK, VOID).op(Op.BLOCK, VOID);
    body.op(Op.LOCAL_GET, ROUNDS).i32(3).op(Op.I32_AND).op(Op.BR_TABLE, 2, 0, 1, 2);
    body.end().then(steps(3)).end().then(steps(5)).end();
    body.op(Op.LOCAL_GET, SUM).op(Op.LOCAL_GET, ROUNDS).i32(1).op(Op.I32_ADD);
    body.op(Op.LOCAL_TEE, ROUNDS).op(Op.I32_EQZ).op(Op.BR_IF, 1).drop();
    body.then(steps(7)).op(Op.BR, 0).end().trap().end();
    body.op(Op.LOCAL_SET, SUM).op(Op.I64_EXTEND_I32_S).op(Op.LOCAL_GET, SUM).op(Op.I64_XOR);
    ModuleSource source = new ModuleSource().marked();
    int large = source.function("(IJ)J", 126, body);
    Code go = code().i32(0).i32(-11).i64(Long.MAX_VALUE).call(large).op(Op.I64_STORE, 0, 0);
    byte[] module = source.entry("go", go.i64(Instance.span(0, 8))).toBytes();

    byte[] output = Program.compile(module).call("go", new byte[0], 1 << 20, new NoHost()).output();

    assertThat(ByteBuffer.wrap(output).order(ByteOrder.LITTLE_ENDIAN).getLong())
        .isEqualTo(expected(-11, Long.MAX_VALUE) ^ -5);
    assertThat(WorstCaseTest.compile(source))
        .flatMap(file -> ClassFile.of().parse(file).methods())
        .anyMatch(method -> method.methodName().equalsString("p3"));
  }

  /** No one piece owes enough to be checked at the loop's top. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLoopThroughSeveralPiecesRunsOutOfFuel() {
    Code body = code().op(Op.LOOP, VOID).i32(0).times(3000, code().op(Op.I32_CLZ)).drop();
    byte[] module = new ModuleSource().entry("go", body.op(Op.BR, 0).end().i64(0)).toBytes();

    assertThat(Program.compile(module).call("go", new byte[0], 1 << 20, new NoHost()).aborted())
        .isTrue();
  }

  /** It traps unless its local is zero, sets that, and returns before its deep stack. */
  @Test
  void eachCallBeginsWithZerosAndAllocatesNothing() {
    Code body = code().op(Op.LOCAL_GET, 127).op(Op.I32_WRAP_I64).op(Op.IF, VOID).trap().end();
    body.i64(1).op(Op.LOCAL_SET, 127).times(100, code().i32(1).op(Op.BR_IF, 0));
    ModuleSource source = new ModuleSource();
    int large = source.function("()V", 128, body.times(1500, code().i32(0)).trap());
    Program program =
        Program.compile(
            source.entry("go", code().times(1000, code().call(large)).i64(0)).toBytes());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long allocatedBytes =
        SandboxThread.call(() -> {
          long before = threads.getCurrentThreadAllocatedBytes();
          CallResult result = program.call("go", new byte[0], 1 << 20, new NoHost());
          return result.aborted() ? -1 : threads.getCurrentThreadAllocatedBytes() - before;
        });

    assertThat(allocatedBytes).isBetween(0L, 1L << 20);
  }

  private static long expected(int rounds, long sum) {
    long first = (rounds & 3) == 0 ? stepped(sum, 3) : sum;
    long second = (rounds & 3) <= 1 ? stepped(first, 5) : first;
    return rounds == -1 ? second : expected(rounds + 1, stepped(second, 7));
  }

  private static Code steps(int factor) {
    Code step = code().op(Op.LOCAL_GET, SUM).i64(factor).op(Op.I64_MUL).i64(1).op(Op.I64_ADD);
    Code branch = code().i32(1).op(Op.IF, VOID).then(step).op(Op.LOCAL_SET, SUM).end();
    return code().times(STEPS, branch);
  }

  private static long stepped(long sum, int factor) {
    long result = sum;
    for (int i = 0; i < STEPS; i++) {
      result = result * factor + 1;
    }
    return result;
  }
}
