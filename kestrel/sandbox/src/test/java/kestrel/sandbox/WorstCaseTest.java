package kestrel.sandbox;

import static kestrel.sandbox.Code.I32;
import static kestrel.sandbox.Code.I64;
import static kestrel.sandbox.Code.VOID;
import static kestrel.sandbox.Code.code;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every valid program must compile. These are the ones that come nearest to the JVM's limits. */
class WorstCaseTest {
  private static final int ROOM = Limit.BODY_BYTES.most(ModuleVersion.FIRST) - 4;
  private static final int LOCALS = Limit.LOCALS.most(ModuleVersion.FIRST) - 2;

  /** The first function that a test adds, which takes nothing and gives an {@code i32}. */
  private static final int SOURCE = new ModuleSource().nextFunction();

  /** Some instructions many times over, and then others as often. */
  enum Shape {
    SPILLED_CALLS(code().call(SOURCE), code()),
    CALLS_THEN_SUMS(code().call(SOURCE), code().op(Op.I32_DIV_U)),
    CALLS_THEN_BRANCHES(code().call(SOURCE), code().op(Op.BR_IF, 0)),
    BRANCHES_OVER_A_DEEP_STACK(code().i32(1), code().op(Op.BR_IF, 0)),
    GLOBALS_THEN_IFS(
        code().op(Op.GLOBAL_GET, 1), code().op(Op.IF, VOID).call(SOURCE).op(Op.RETURN).end()),
    WIDE_LOCALS(code().op(Op.LOCAL_GET, 127), code().op(Op.I64_ROTL)),
    GROWTH(code().op(Op.MEMORY_SIZE, 0), code().op(Op.MEMORY_GROW, 0).drop()),
    LOOPS_OVER_A_DEEP_STACK(code().i32(1), code().op(Op.LOOP, VOID).end().op(Op.I32_ADD)),
    ONE_BYTE_OPS(code().op(Op.I32_CLZ), code());

    private final Code first;
    private final Code second;

    Shape(Code first, Code second) {
      this.first = first;
      this.second = second;
    }

    /** In a block with a result, so that each branch carries a value and jumps far. */
    Code fill() {
      Code body = code().op(Op.BLOCK, I32).op(Op.LOCAL_GET, 127).op(Op.I64_EQZ);
      if (this == WIDE_LOCALS) {
        body.op(Op.I64_EXTEND_I32_S);
      }
      int count = (ROOM - body.size() - 5) / (first.size() + second.size());
      return body.times(count, first).times(count, second).i32(0).op(Op.RETURN).end();
    }
  }

  @ParameterizedTest
  @EnumSource
  void theLongestBodiesFitAMethodAndAFullModuleOfThemStaysSmall(Shape shape) {
    ModuleSource source = new ModuleSource();
    source.function("()I", code().i32(1));
    source.add(ModuleSource.GLOBALS, code().raw(I32, 1).i32(0).end());
    for (int i = 0; i < 63; i++) {
      source.function("(JJ)I", LOCALS, shape.fill());
    }
    List<byte[]> files = compile(source);
    assertThat(longestMethodBytes(files))
        .isLessThan(15 * Limit.BODY_BYTES.most(ModuleVersion.FIRST) + 1000);
    assertThat(files.stream().mapToInt(file -> file.length).sum()).isLessThan(4 << 20);
  }

  @Test
  void aBranchTableAsLongAsABodyFitsAsShortOnes() {
    Code body = code().times(64, code().op(Op.BLOCK, I64)).i64(1).i32(0).op(Op.BR_TABLE, 3880);
    IntStream.rangeClosed(0, 3880).forEach(label -> body.raw(label % 65));
    ModuleSource source = new ModuleSource();
    source.function("()J", body.times(64, code().end()));
    List<byte[]> files = compile(source);
    int[] tables =
        files.stream()
            .flatMap(file -> parse(file).methods().stream())
            .flatMap(method -> method.code().orElseThrow().elementStream())
            .mapToInt(element ->
                element instanceof TableSwitchInstruction table
                    ? table.highValue() - table.lowValue() + 1
                    : 0)
            .toArray();
    assertThat(longestMethodBytes(files)).isLessThan(5 * 4096);
    assertThat(IntStream.of(tables).sum()).isGreaterThan(3880);
    assertThat(IntStream.of(tables).max().orElseThrow()).isLessThan(100);
  }

  @Test
  void aModuleWithMoreConstantsThanOneClassHoldsIsSplit() {
    ModuleSource source = new ModuleSource();
    long next = 1L << 32;
    for (int function = 0; function < 63; function++) {
      Code body = code();
      while (body.size() + 7 < ROOM) {
        body.i64(next++);
      }
      source.function("()V", body.trap());
    }
    int[] pools =
        compile(source).stream().mapToInt(file -> parse(file).constantPool().size()).toArray();
    assertThat(IntStream.of(pools).sum()).isGreaterThan(65_535);
    assertThat(IntStream.of(pools).max().orElseThrow()).isLessThan(32_768);
  }

  @Test
  void aFullTableOfTheWidestFunctionsFits() {
    ModuleSource source = new ModuleSource();
    String widest = "(" + "J".repeat(16) + ")J";
    Code elements = code().raw(0).i32(0).end().unsigned(1022);
    for (int i = 0; i < 1022; i++) {
      elements.unsigned(source.function(widest, code().i64(Instance.span(0, i))));
    }
    source.add(ModuleSource.TABLES, code().unsigned(0x70, 0, 1024));
    source.add(ModuleSource.ELEMENTS, elements);
    int type = source.type(FunctionType.of(widest));
    source.entry("go", code().times(16, code().i64(0)).i32(1021).op(Op.CALL_INDIRECT, type, 0));
    assertThat(call(source).output()).hasSize(1021);
  }

  @Test
  void theFattestFramesMeetTheStackLimitAndNotTheJvms() {
    for (int operands : List.of(0, 10, 100, 2040)) {
      ModuleSource source = new ModuleSource();
      int self = source.nextFunction();
      Code body = code().times(operands, code().i64(1)).op(Op.BLOCK, VOID).call(self).end().trap();
      source.function("()V", operands / 20, body);
      assertThat(call(source.entry("go", code().call(self).i64(0))).aborted()).isTrue();
    }
  }

  private static CallResult call(ModuleSource source) {
    return Program.compile(source.toBytes()).call("go", new byte[0], 1L << 40, new NoHost());
  }

  /** Loading has the JVM verify the classes too. */
  static List<byte[]> compile(ModuleSource source) {
    WasmModule module = WasmModule.parse(source.toBytes());
    new ProgramLoader(module).loadAll();
    ModuleCompiler compiler = new ModuleCompiler(module);
    return compiler.units().stream()
        .flatMap(unit -> compiler.compile(unit).values().stream())
        .toList();
  }

  private static int longestMethodBytes(List<byte[]> files) {
    return files.stream()
        .flatMap(file -> parse(file).methods().stream())
        .mapToInt(method -> method.findAttribute(Attributes.code()).orElseThrow().codeLength())
        .max()
        .orElseThrow();
  }

  private static ClassModel parse(byte[] file) {
    return ClassFile.of().parse(file);
  }
}
