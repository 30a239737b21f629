package kestrel.sandbox;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static kestrel.sandbox.Code.I32;
import static kestrel.sandbox.Code.I64;
import static kestrel.sandbox.Code.VOID;
import static kestrel.sandbox.Code.code;
import static kestrel.sandbox.ModuleSource.HEAP_BASE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ProgramTest {
  private static final long PLENTY = 100_000_000;
  private static final int MALLOC = ModuleSource.indexOf(HostFunction.MALLOC);

  /** P7 for one page and no data or input, and P9 for entering a function of two parameters. */
  private static final long CALL_FUEL = 5000 + 8000 + 12;

  private final ModuleSource source = new ModuleSource();

  @Test
  void aCallReturnsOnExactlyItsFuelAndAbortsOnOneLess() {
    Code countDown = code().op(Op.LOCAL_GET, 0).i32(8).op(Op.I32_SUB).op(Op.LOCAL_TEE, 0);
    Program program =
        compile(code().op(Op.LOOP, VOID).then(countDown).op(Op.BR_IF, 0).end().i64(0));
    long need = CALL_FUEL + 5 * HEAP_BASE / 8 + 1;
    assertThat(call(program, need))
        .returns(false, CallResult::aborted)
        .returns(need, CallResult::fuelUsed);
    assertThat(call(program, need - 1))
        .returns(true, CallResult::aborted)
        .returns(need - 1, CallResult::fuelUsed);
  }

  @Test
  void onlyTheArmThatRunsIsCharged() {
    Code body = code().i32(0).op(Op.IF, I64).op(Op.NOP).op(Op.NOP).i64(0).op(Op.ELSE).i64(0).end();
    assertThat(call(compile(body), PLENTY).fuelUsed()).isEqualTo(CALL_FUEL + 3);
  }

  @Test
  void anEndlessLoopRunsOutOfFuel() {
    assertThat(aborts(code().op(Op.LOOP, VOID).op(Op.BR, 0).end().i64(0))).isTrue();
  }

  @Test
  void operandsUnderABlockSurviveABranchThatCarriesAValueOutOfIt() {
    Code inner = code().op(Op.BLOCK, I32).i64(9).i32(-7).i32(1).op(Op.BR_IF, 0).trap().end();
    assertThat(evaluate(code().i64(100).then(inner).op(Op.I64_EXTEND_I32_S).op(Op.I64_SUB)))
        .isEqualTo(107);
  }

  @Test
  void aLongTableTakesEachCaseAndItsDefault() {
    for (int index = -2; index < 72; index++) {
      Code body = code().times(3, code().op(Op.BLOCK, I64)).i64(0).i32(index).op(Op.BR_TABLE, 70);
      for (int label = 0; label < 70; label++) {
        body.raw(Integer.bitCount(label) % 2);
      }
      body.raw(2).end().times(2, code().i64(1).op(Op.I64_ADD).end());
      assertThat(evaluate(body))
          .isEqualTo(index < 0 || index >= 70 ? 0 : 2 - Integer.bitCount(index) % 2);
    }
  }

  @Test
  void framesMayFillTheStackExactly() {
    // The entry's frame is 35, that of each of the 453 levels 36, and that of the leaf 32 + locals.
    assertThat(recursionAborts(453, 9)).isFalse();
    assertThat(recursionAborts(453, 10)).isTrue();
  }

  @Test
  void memoryGrowsTo256PagesAndNoFurther() {
    assertThat(evaluate(code().i32(255).op(Op.MEMORY_GROW, 0).op(Op.I64_EXTEND_I32_U))).isOne();
    assertThat(aborts(code().i32(256).op(Op.MEMORY_GROW, 0).drop().i64(0))).isTrue();
    assertThat(aborts(code().i32(-1).op(Op.MEMORY_GROW, 0).drop().i64(0))).isTrue();
  }

  @Test
  void aLowerCapOnMemoryAffectsOnlyTheCopyThatHasIt() {
    Program program = compile(code().i32(2).op(Op.MEMORY_GROW, 0).drop().i64(0));
    assertThat(call(program.withMaxPages(2), PLENTY).aborted()).isTrue();
    assertThat(call(program, PLENTY).aborted()).isFalse();
  }

  @Test
  void anAddedPageCostsMoreThanAnInitialOne() {
    Program program = compile(code().i32(2).op(Op.MEMORY_GROW, 0).drop().i64(0));
    assertThat(call(program, PLENTY).fuelUsed()).isEqualTo(CALL_FUEL + 4 + 2 * 32_000);
  }

  @Test
  void theAllocatorAlignsAndNeverWraps() {
    Code second = code().i32(1).call(MALLOC).drop().i32(0).call(MALLOC).op(Op.I64_EXTEND_I32_U);
    assertThat(evaluate(second)).isEqualTo(HEAP_BASE + 8);
    assertThat(aborts(code().i32(-HEAP_BASE).call(MALLOC).drop().i64(0))).isTrue();
  }

  @Test
  void anAddressAndItsOffsetDoNotWrap() {
    assertThat(aborts(code().i32(-4).i32(1).op(Op.I32_STORE8, 0, 4).i64(0))).isTrue();
    assertThat(aborts(code().i32(4).i32(1).op(Op.I32_STORE8, 0, 0xffff_fffcL).i64(0))).isTrue();
  }

  @Test
  void nothingSurvivesFromAnEarlierCallOnTheSameThread() {
    source.add(ModuleSource.GLOBALS, code().raw(I64, 1).i64(0).end());
    Code grow = code().i32(1).op(Op.MEMORY_GROW, 0).drop();
    Code dirty = code().then(grow).i64(-1).op(Op.GLOBAL_SET, 1);
    for (int address : List.of(8, 70_000)) {
      dirty.i32(address).i64(-1).op(Op.I64_STORE, 0, 0);
    }
    source.entry("dirty", dirty.i64(0));
    source.entry("beyond", code().i32(65_529).op(Op.I64_LOAD, 0, 0));
    Code look = code().then(grow).i32(0).op(Op.GLOBAL_GET, 1).op(Op.I64_STORE, 0, 0);
    Program program = compile(look.i64(Instance.span(0, 131_072)));
    List<CallResult> results =
        SandboxThread.call(() ->
            List.of("dirty", "beyond", "go").stream()
                .map(entry -> program.call(entry, new byte[0], PLENTY, new NoHost()))
                .toList());
    assertThat(results).extracting(CallResult::aborted).containsExactly(false, true, false);
    assertThat(results.getLast().output()).isEqualTo(new byte[131_072]);
  }

  @Test
  void anIndirectCallNeedsAFilledSlotOfTheSameType() {
    int right = source.function("()J", code().i64(0));
    int wrong = source.function("()I", code().i32(0));
    source.add(ModuleSource.TABLES, code().raw(0x70, 0, 3));
    source.add(ModuleSource.ELEMENTS, code().raw(0).i32(0).end().raw(2, right, wrong));
    int type = source.type(FunctionType.of("()J"));
    assertThat(List.of(0, 1, 2, 3, -1))
        .map(slot -> aborts(code().i32(slot).op(Op.CALL_INDIRECT, type, 0)))
        .containsExactly(false, true, true, true, true);
  }

  @Test
  void aFailureOfTheHostIsNotAnAbort() {
    Program program = compile(code().i64(0).call(ModuleSource.indexOf(HostFunction.GET)));
    assertThatThrownBy(() -> call(program, PLENTY))
        .isInstanceOf(UnsupportedOperationException.class);
  }

  @ParameterizedTest
  @CsvSource({"-2147483648, 2", "7, -1", "-9223372036854775808, 2"})
  void onlyTheLeastNumberOverMinusOneOverflows(long dividend, int divisor) {
    Code narrow = code().i32((int) dividend).i32(divisor).op(Op.I32_DIV_S).op(Op.I64_EXTEND_I32_S);

    assertThat(evaluate(narrow)).isEqualTo((int) dividend / divisor);
    assertThat(evaluate(code().i64(dividend).i64(divisor).op(Op.I64_DIV_S)))
        .isEqualTo(dividend / divisor);
  }

  @Test
  void aGlobalMayBeAWideConstantOrBeSetFromUnderABlock() {
    source.add(ModuleSource.GLOBALS, code().raw(I64, 0).i64(1L << 40).end());
    source.add(ModuleSource.GLOBALS, code().raw(I64, 1).i64(0).end());
    Code set = code().op(Op.GLOBAL_GET, 1).op(Op.BLOCK, VOID).end().op(Op.GLOBAL_SET, 2);

    assertThat(evaluate(code().i64(3).then(set).op(Op.GLOBAL_GET, 2).op(Op.I64_ADD)))
        .isEqualTo((1L << 40) + 3);
  }

  @Test
  void anIndirectCallTakesItsOperandsFromUnderABlock() {
    int negate = source.function("(J)J", code().i64(0).op(Op.LOCAL_GET, 0).op(Op.I64_SUB));
    source.add(ModuleSource.TABLES, code().raw(0x70, 0, 1));
    source.add(ModuleSource.ELEMENTS, code().raw(0).i32(0).end().raw(1, negate));
    Code call =
        code()
            .i64(5)
            .i32(0)
            .op(Op.BLOCK, VOID)
            .end()
            .op(Op.CALL_INDIRECT, source.type(FunctionType.of("(J)J")), 0);

    assertThat(evaluate(code().i64(100).then(call).op(Op.I64_ADD))).isEqualTo(95);
  }

  static Stream<Named<Code>> waysToSeven() {
    Code leftOver = code().i32(1).i32(2);
    Code nested =
        code()
            .op(Op.BLOCK, VOID)
            .op(Op.LOOP, VOID)
            .i32(0)
            .op(Op.IF, VOID)
            .op(Op.ELSE)
            .trap()
            .end()
            .end()
            .end();
    return Stream.of(
        named(
            "blocks follow a branch",
            code().op(Op.BLOCK, I64).i64(7).op(Op.BR, 0).then(nested).i64(1).end()),
        named(
            "an inner block ends in a branch",
            code()
                .op(Op.BLOCK, I64)
                .op(Op.BLOCK, VOID)
                .then(leftOver)
                .i64(7)
                .op(Op.BR, 1)
                .end()
                .i64(1)
                .end()),
        named(
            "a table carries it",
            code().op(Op.BLOCK, I64).i64(7).i32(0).op(Op.BR_TABLE, 1, 0, 0).end()),
        named(
            "a branch leaves operands behind",
            code().op(Op.BLOCK, VOID).then(leftOver).op(Op.BR, 0).end().i64(7)),
        named(
            "so does one that is not taken",
            code().i64(7).op(Op.BLOCK, VOID).i32(1).i32(0).op(Op.BR_IF, 0).drop().end()),
        named(
            "it falls out from under a block",
            code()
                .op(Op.BLOCK, I64)
                .i64(1)
                .i32(0)
                .op(Op.BR_IF, 0)
                .drop()
                .i64(7)
                .op(Op.BLOCK, VOID)
                .end()
                .end()),
        named(
            "the other arm traps on operands",
            code().i32(0).op(Op.IF, I64).then(leftOver).trap().op(Op.ELSE).i64(7).end()),
        named(
            "a loop with a result goes round",
            code().op(Op.LOOP, I64).i32(0).op(Op.BR_IF, 0).i64(7).end()));
  }

  @ParameterizedTest
  @MethodSource("waysToSeven")
  void aValueComesThroughAnyBranchAndSoDoesWhatLiesUnderIt(Code seven) {
    assertThat(evaluate(code().i64(100).then(seven).op(Op.I64_SUB))).isEqualTo(93);
  }

  @Test
  void memoryKeepsItsBytesAsItGrowsOnAThreadThatHasRunNothingBefore() throws Exception {
    Code stored = code().i32(8).i64(7).op(Op.I64_STORE, 0, 0);
    Code grown = stored.i32(9).op(Op.MEMORY_GROW, 0).drop().i32(8).op(Op.I64_LOAD, 0, 0);

    try (ExecutorService cold = Executors.newSingleThreadExecutor(SandboxThread.factory("cold"))) {
      assertThat(cold.submit(() -> evaluate(grown)).get()).isEqualTo(7);
    }
  }

  @Test
  void aBranchThatCarriesNothingLeavesItsBlocksOperandsBehind() {
    Code left = code().op(Op.BLOCK, VOID).i32(0).op(Op.BR_IF, 0).i64(5).op(Op.BR, 0).end();

    assertThat(evaluate(code().i64(100).then(left).i64(1).op(Op.I64_SUB))).isEqualTo(99);
  }

  private boolean recursionAborts(int levels, int leafLocals) {
    int leaf = source.function("()V", leafLocals, code());
    int self = source.nextFunction();
    Code deeper = code().op(Op.LOCAL_GET, 0).i32(1).op(Op.I32_SUB).call(self);
    Code body =
        code().op(Op.LOCAL_GET, 0).op(Op.IF, VOID).then(deeper).op(Op.ELSE).call(leaf).end();
    source.function("(I)V", 1, body);
    return aborts(code().i32(levels - 1).call(self).i64(0));
  }

  private long evaluate(Code expression) {
    Code body = code().i32(0).then(expression).op(Op.I64_STORE, 0, 0).i64(Instance.span(0, 8));
    return ByteBuffer.wrap(call(compile(body), PLENTY).output()).order(LITTLE_ENDIAN).getLong();
  }

  private boolean aborts(Code body) {
    return call(compile(body), PLENTY).aborted();
  }

  private Program compile(Code body) {
    return Program.compile(source.entry("go", body).toBytes());
  }

  private static CallResult call(Program program, long fuel) {
    return program.call("go", new byte[0], fuel, new NoHost());
  }
}
