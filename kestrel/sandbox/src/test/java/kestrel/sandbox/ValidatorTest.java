package kestrel.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static kestrel.sandbox.Code.I32;
import static kestrel.sandbox.Code.I64;
import static kestrel.sandbox.Code.VOID;
import static kestrel.sandbox.Code.code;
import static kestrel.sandbox.ModuleSource.BODIES;
import static kestrel.sandbox.ModuleSource.ELEMENTS;
import static kestrel.sandbox.ModuleSource.GLOBALS;
import static kestrel.sandbox.ModuleSource.IMPORTS;
import static kestrel.sandbox.ModuleSource.MEMORIES;
import static kestrel.sandbox.ModuleSource.TABLES;
import static kestrel.sandbox.ModuleSource.TYPES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ValidatorTest {
  @ParameterizedTest
  @EnumSource
  void everyFlawIsFoundAndNamed(Flaw flaw) {
    assertThat(flawOf(moduleWith(flaw))).isEqualTo(flaw);
  }

  @ParameterizedTest
  @EnumSource(to = "NESTING")
  void everyLimitMayBeReachedButNotPassed(Limit limit) {
    IntFunction<byte[]> module = size -> moduleOfSize(limit, size);
    assertThatNoException()
        .isThrownBy(() -> Program.compile(module.apply(limit.most(ModuleVersion.FIRST))));
    assertThat(flawOf(module.apply(limit.most(ModuleVersion.FIRST) + 1))).isEqualTo(Flaw.LIMIT);
  }

  @Test
  void unreachableCodeMayPopAnythingButKeepsTheTypesItKnows() {
    assertThat(WasmModule.isValid(withBody(code().trap().op(Op.SELECT).op(Op.I64_EQZ).drop())))
        .isTrue();
    assertThat(flawOf(withBody(code().trap().i32(0).i32(0).op(Op.SELECT).op(Op.I64_EQZ).drop())))
        .isEqualTo(Flaw.OPERANDS);
  }

  @Test
  void branchTableLabelsMustAgreeEvenWhereNothingLeads() {
    Code body = code().op(Op.BLOCK, I32).op(Op.BLOCK, I64).trap().op(Op.BR_TABLE, 1, 0, 1).end();
    assertThat(flawOf(withBody(body.trap().end().drop()))).isEqualTo(Flaw.OPERANDS);
  }

  @Test
  void integersMayBePaddedButMustFit() {
    assertThat(WasmModule.isValid(withBody(constant(0xff, 0xff, 0xff, 0xff, 0x7f)))).isTrue();
    assertThat(flawOf(withBody(constant(0xff, 0xff, 0xff, 0xff, 0x0f)))).isEqualTo(Flaw.INTEGER);
  }

  @Test
  void aProgramImportsOneMemoryByItsNameWithAPageOrMoreAndNoMaximum() {
    List<byte[]> modules =
        List.of(
            edited(source -> source.removeFirst(IMPORTS)),
            with(IMPORTS, memory("memory", 0, 1)),
            edited(source -> source.replaceFirst(IMPORTS, memory("heap", 0, 1))),
            edited(source -> source.replaceFirst(IMPORTS, memory("memory", 1, 1, 1))),
            edited(source ->
                source
                    .replaceFirst(IMPORTS, memory("memory", 0, 0))
                    .add(IMPORTS, memory("memory", 0, 1))));

    assertThat(modules).map(ValidatorTest::flawOf).containsOnly(Flaw.MEMORY);
  }

  @Test
  void declarationsAreCheckedToTheirLastByte() {
    assertThat(flawOf(with(TYPES, code().raw(0x61, 0, 0)))).isEqualTo(Flaw.TAG);
    assertThat(flawOf(with(GLOBALS, code().raw(I32, 0).i32(0).op(Op.NOP))))
        .isEqualTo(Flaw.INITIALIZER);
    assertThat(flawOf(with(GLOBALS, code().raw(I32, 0, 0x41, 0xff, 0xff, 0xff, 0xff, 0x0f).end())))
        .isEqualTo(Flaw.INTEGER);
    assertThat(flawOf(with(ELEMENTS, code().raw(0).i32(0).end().raw(0)))).isEqualTo(Flaw.INDEX);
    assertThat(WasmModule.isValid(with(TABLES, code().raw(0x70, 1, 2, 2)))).isTrue();
  }

  @Test
  void selectInUnreachableCodeHasTheTypeOfTheOperandThatIsKnown() {
    assertThat(flawOf(withBody(code().trap().i64(0).i32(0).op(Op.SELECT).op(Op.I32_EQZ).drop())))
        .isEqualTo(Flaw.OPERANDS);
  }

  @Test
  void aSelectOfAnUnknownOperandAndAKnownOneHasTheKnownType() {
    Code selected = code().trap().op(Op.SELECT).i32(0).i32(0).op(Op.SELECT);

    assertThat(flawOf(withBody(selected.op(Op.I64_EQZ).drop()))).isEqualTo(Flaw.OPERANDS);
  }

  private static Code memory(String name, int... limits) {
    return code().name("env").name(name).raw(2).raw(limits);
  }

  private static byte[] moduleWith(Flaw flaw) {
    return switch (flaw) {
      case MAGIC -> new byte[8];
      case TRUNCATED -> Arrays.copyOf(new ModuleSource().toBytes(), 20);
      case LEFTOVER -> withBody(code().end());
      case INTEGER -> withBody(constant(0x80, 0x80, 0x80, 0x80, 0x80, 0));
      case UTF8 -> with(IMPORTS, code().raw(3, 0xed, 0xa0, 0x80));
      case SECTION -> with(12, code());
      case TAG -> with(TYPES, code().raw(0x60, 1, 0x7b, 0));
      case RESERVED_BYTE -> withBody(code().op(Op.MEMORY_SIZE).raw(0x80, 0).drop());
      case OPCODE -> withBody(code().i32(0).raw(0xc0).drop());
      case INDEX -> withBody(code().op(Op.BR, 1));
      case RESULTS -> with(TYPES, code().raw(0x60, 0, 2, I32, I32));
      case BODY_COUNT -> with(BODIES, code().raw(2, 0).end());
      case TABLE -> with(TABLES, code().raw(0x70, 1, 2, 1));
      case DUPLICATE_EXPORT -> twiceExported();
      case OPERANDS -> withBody(code().i32(0).op(Op.IF, I32).i32(0).end().drop());
      case STRAY_ELSE -> withBody(code().op(Op.BLOCK, VOID).op(Op.ELSE).end());
      case ALIGNMENT -> withBody(code().i32(0).op(Op.I32_LOAD, 3, 0).drop());
      case IMMUTABLE_GLOBAL -> withBody(code().i32(0).op(Op.GLOBAL_SET, 0));
      case FLOAT -> withBody(code().trap().raw(0x8b));
      case START -> with(8, code());
      case MEMORY -> with(MEMORIES, code().raw(0, 1));
      case IMPORT -> with(IMPORTS, code().name("env").name("abort").raw(0, 0));
      case HEAP_BASE -> withHeapBase(code().raw(I32, 1).i32(0));
      case ENTRY -> edited(source -> source.exports.remove("Tessera_nonce"));
      case EXPORT -> edited(source -> source.exports.put("memory", code().raw(2, 0)));
      case IMPORT_EXPOSED -> edited(source -> source.exports.put("malloc", code().raw(0, 0)));
      case INITIALIZER -> with(GLOBALS, code().raw(I64, 0).i32(0).end());
      case SEGMENT -> new ModuleSource().data(-1, new byte[1]).toBytes();
      case HEAP_BEYOND_MEMORY -> withHeapBase(code().raw(I32, 0).i32(65_537));
      case LIMIT -> new byte[262_145];
    };
  }

  private static byte[] moduleOfSize(Limit limit, int size) {
    ModuleSource source = new ModuleSource();
    int idle = source.nextFunction() - 1;
    if (limit == Limit.ELEMENTS || limit == Limit.ELEMENT_SEGMENTS) {
      source.add(TABLES, code().unsigned(0x70, 0, 1024));
    }
    Code segment = code().raw(0).i32(0).end();
    switch (limit) {
      case MODULE_BYTES -> source.custom("", new byte[size - source.toBytes().length - 5]);
      case TYPES -> {
        int declared = source.type(FunctionType.ENTRY) + 1;
        repeat(size - declared, () -> source.add(TYPES, code().raw(0x60, 0, 0)));
      }
      case FUNCTIONS -> repeat(size - 1, () -> source.function("()V", code()));
      case TABLE_SIZE -> source.add(TABLES, code().unsigned(0x70, 1, 0, size));
      case GLOBALS -> repeat(size - 1, () -> source.add(GLOBALS, code().raw(I32, 1).i32(0).end()));
      case EXPORTS ->
          repeat(size - 7, () -> source.entry("e" + source.exports.size(), code().i64(0)));
      case DATA_SEGMENTS -> repeat(size, () -> source.data(0, new byte[0]));
      case ELEMENT_SEGMENTS ->
          repeat(size, () -> source.add(ELEMENTS, code().then(segment).raw(0)));
      case ELEMENTS -> {
        for (int count : List.of(size - 1000, 1000)) {
          source.add(ELEMENTS, code().then(segment).unsigned(count).times(count, code().raw(idle)));
        }
      }
      case PARAMETERS -> source.function("(" + "J".repeat(size) + ")V", code());
      case LOCALS -> source.function("(II)V", size - 2, code());
      case BODY_BYTES -> source.function("()V", code().times(size - 4, code().op(Op.NOP)));
      case NESTING ->
          source.function(
              "()V", code().times(size, code().op(Op.LOOP, VOID)).times(size, code().end()));
      default -> throw new IllegalArgumentException("only the vectors of P13 try " + limit);
    }
    return source.toBytes();
  }

  private static void repeat(int count, Runnable step) {
    for (int i = 0; i < count; i++) {
      step.run();
    }
  }

  private static byte[] twiceExported() {
    byte[] module = new ModuleSource().entry("Tessera_enD", code().i64(0)).toBytes();
    String text = new String(module, ISO_8859_1);
    module[text.indexOf("enD") + 2] = 'd';
    return module;
  }

  private static Code constant(int... bytes) {
    return code().op(Op.I32_CONST).raw(bytes).drop();
  }

  private static byte[] withHeapBase(Code global) {
    return new ModuleSource().replaceFirst(GLOBALS, global.end()).toBytes();
  }

  private static byte[] withBody(Code body) {
    return edited(source -> source.function("()V", body));
  }

  private static byte[] with(int section, Code item) {
    return new ModuleSource().add(section, item).toBytes();
  }

  private static byte[] edited(Consumer<ModuleSource> edit) {
    ModuleSource source = new ModuleSource();
    edit.accept(source);
    return source.toBytes();
  }

  private static Flaw flawOf(byte[] code) {
    return catchThrowableOfType(InvalidProgramException.class, () -> WasmModule.parse(code)).flaw();
  }
}
