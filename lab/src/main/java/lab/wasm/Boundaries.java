package lab.wasm;

import static lab.wasm.Op.I32;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import lab.wasm.Assembly.Section;

/** Programs that stand on a rule of P1 to P11 or just break it, with what the spec says of each. */
public final class Boundaries {
  /** What the spec makes of a program and of a call to {@link RandomProgram#ENTRY}. */
  public enum Fate {
    INVALID,
    RETURNS,
    ABORTS
  }

  public record Case(String name, byte[] code, Fate fate) {}

  private static final int MAX_MODULE_BYTES = 262_144;
  private static final int MAX_STACK = 16_384;
  private static final int MAX_PAGES = 256;

  public static final List<Case> ALL = all();

  private final List<Case> cases = new ArrayList<>();

  private Boundaries() {}

  private static List<Case> all() {
    Boundaries boundaries = new Boundaries();
    boundaries.addCounts();
    boundaries.addSizes();
    boundaries.addRunningLimits();
    boundaries.addDenseBodies();
    boundaries.addLaterFeatures();
    boundaries.addWrongInterfaces();
    boundaries.addBadEncodings();
    return List.copyOf(boundaries.cases);
  }

  /** A valid program that does nothing. */
  public static Assembly smallest() {
    return running(0, new Code());
  }

  /** Every entry is function 0, which runs the code and returns nothing. */
  private static Assembly running(int locals, Code code) {
    return running(List.of(), locals, code);
  }

  private static Assembly running(List<HostFunction> imports, int locals, Code code) {
    Assembly module = new Assembly(imports, 1, 0);
    int entry = module.function(module.type(Type.ENTRY), Body.of(locals, code.i64(0)));
    Assembly.ENTRIES.forEach(name -> module.export(name, entry));
    return module;
  }

  private void addCounts() {
    count("types", Section.TYPE, 1024, (m, i) -> m.type(Type.EMPTY));
    count(
        "functions", Section.FUNCTION, 1024, (m, i) -> m.function(0, Body.of(0, Code.of().i64(i))));
    count(
        "globals",
        Section.GLOBAL,
        64,
        (m, i) -> m.add(Section.GLOBAL, Code.of(I32, 1).i32(i).op(Op.END)));
    count("exports", Section.EXPORT, 64, (m, i) -> m.export("e" + i, 0));
    count("data segments", Section.DATA, 64, (m, i) -> m.data(i, new byte[1]));
    count(
        "element segments", Section.ELEMENT, 64, (m, i) -> withTable(m, 1).elements(0, List.of(0)));
    limit(
        "elements",
        1024,
        (m, n) -> {
          withTable(m, 1024).elements(0, Collections.nCopies(1000, 0));
          m.elements(0, Collections.nCopies(n - 1000, 0));
        });
    limit("table minimum", 1024, Assembly::table);
    limit(
        "table maximum", 1024, (m, n) -> m.add(Section.TABLE, Code.of(Op.FUNCREF, 1, 0).number(n)));
    limit("parameters", 16, (m, n) -> m.type(new Type(Collections.nCopies(n, Op.I64), I32)));
  }

  private void addSizes() {
    limit(
        "memory minimum",
        16,
        (m, n) -> replace(m, Section.IMPORT, Assembly.importOf("memory").op(2, 0, n)));
    limit(
        "heap base",
        Assembly.PAGE_BYTES,
        (m, n) -> replace(m, Section.GLOBAL, Code.of(I32, 0).i32(n).op(Op.END)));
    limit("data end", Assembly.PAGE_BYTES, (m, n) -> m.data(n - 3, new byte[3]));
    limit("empty data offset", Assembly.PAGE_BYTES, (m, n) -> m.data(n, new byte[0]));
    limit("element end", 4, (m, n) -> withTable(m, 4).elements(n - 1, List.of(0)));
    limit(
        "module bytes",
        MAX_MODULE_BYTES,
        (m, n) -> {
          int content = n - m.encode().length - 6;
          m.trailer().op(0).padded(content).raw(new byte[content]);
        });
    pair("locals", 128, Fate.INVALID, n -> running(n - 2, new Code()));
    pair("body size", 4096, Fate.INVALID, n -> running(0, Code.of().repeat(n - 4, Op.NOP)));
    pair(
        "nesting",
        64,
        Fate.INVALID,
        n -> running(0, Code.of().repeat(n, Op.BLOCK, Op.VOID).repeat(n, Op.END)));
  }

  private void addRunningLimits() {
    pair(
        "grown pages",
        MAX_PAGES,
        Fate.ABORTS,
        n -> running(0, Code.of().i32(n - 1).op(Op.MEMORY_GROW, 0, Op.DROP)));
    pair(
        "allocated bytes",
        MAX_PAGES * Assembly.PAGE_BYTES,
        Fate.ABORTS,
        n -> running(List.of(HostFunction.MALLOC), 0, Code.of().i32(n).op(Op.CALL, 0, Op.DROP)));
    pair(
        "key bytes",
        512,
        Fate.ABORTS,
        n -> running(List.of(HostFunction.CLEAR), 0, Code.of().span(0, n).op(Op.CALL, 0)));
    pair("value bytes", 4 << 20, Fate.ABORTS, Boundaries::storing);
    for (int padding : List.of(0, 7, 8, 300)) {
      pair("stack, padded by " + padding, MAX_STACK, Fate.ABORTS, n -> recursion(n, padding));
    }
  }

  private static Assembly storing(int bytes) {
    Code grow = Code.of().i32(bytes / Assembly.PAGE_BYTES).op(Op.MEMORY_GROW, 0, Op.DROP);
    return running(List.of(HostFunction.SET), 0, grow.span(0, 1).span(0, bytes).op(Op.CALL, 0));
  }

  /** Bodies near the greatest size, made of what a compiler expands most. All are valid. */
  private void addDenseBodies() {
    returns(
        "deep operand stack",
        Code.of().repeat(1360, Op.I64_CONST, 1).repeat(1359, Op.I64_ADD).op(Op.DROP));
    returns("chained loads", Code.of().i32(0).repeat(1360, Op.I32_LOAD, 0, 0).op(Op.DROP));
    returns(
        "chained divisions",
        Code.of().i32(1).repeat(1360, Op.I32_CONST, 1, Op.I32_REM_U).op(Op.DROP));
    returns(
        "wide br_table",
        Code.of(Op.BLOCK, Op.VOID).i32(3999).with(Op.BR_TABLE, 4000).repeat(4001, 0).op(Op.END));
    Code operands = Code.of(Op.BLOCK, Op.VOID).repeat(500, Op.I64_CONST, 1);
    returns(
        "branches over many operands",
        operands.repeat(750, Op.LOCAL_GET, 1, Op.BR_IF, 0).op(Op.BR, 0, Op.END));
  }

  /** Recurses until the frames (P10) sum to exactly this, the entry's locals making up the rest. */
  private static Assembly recursion(int stack, int padding) {
    Code step = Code.of(Op.LOCAL_GET, 0, Op.IF, Op.VOID, Op.LOCAL_GET, 0).i32(1);
    Body recursive = Body.of(0, step.op(Op.I32_SUB, Op.CALL, 1, Op.END).repeat(padding, Op.NOP));
    int frame = 32 + 1 + recursive.encode().length / 8;
    // The entry has two parameters and at least one more local, and a body of 8 to 15 bytes.
    int left = stack - (32 + 3 + 1);
    Assembly module = running(1 + left % frame, Code.of().i32(left / frame - 1).op(Op.CALL, 1));
    module.function(module.type(new Type(List.of(I32), Op.VOID)), recursive);
    return module;
  }

  private void addLaterFeatures() {
    invalidCode("sign extension", Code.of().i32(0).op(0xc0, Op.DROP));
    invalidCode("bulk memory", Code.of().i32(0).i32(0).i32(0).op(0xfc, 0x0b, 0));
    invalidCode("typed select", Code.of().i32(0).i32(0).i32(0).op(0x1c, 1, I32, Op.DROP));
    invalidCode(
        "block with a type index",
        Code.of().i32(0).i32(0).op(Op.BLOCK, 0, Op.UNREACHABLE, Op.END, Op.DROP));
    invalidCode("float in dead code", Code.of(Op.UNREACHABLE, Op.F32_CONST, 0, 0, 0, 0, Op.DROP));
    invalidCode("float block", Code.of(Op.BLOCK, Op.F32, Op.UNREACHABLE, Op.END, Op.DROP));
    invalidCode(
        "mixed br_table in dead code",
        Code.of(Op.BLOCK, I32, Op.UNREACHABLE, Op.BR_TABLE, 1, 0, 1, Op.END, Op.DROP));
    invalid("unused float type", m -> m.type(new Type(List.of(Op.F32), Op.VOID)));
    invalid(
        "no floats declared",
        m -> m.function(0, new Body(new byte[] {1, 0, Op.F32}, List.of(), new byte[1])));
    invalid("two results", m -> m.add(Section.TYPE, Code.of(0x60, 0, 2, I32, I32)));
    invalid("two tables", m -> withTable(m, 1).table(1));
    invalid("passive data", m -> m.add(Section.DATA, Code.of(1, 0)));
    invalid("data count", m -> m.trailer().op(12, 1, 0));
    invalid(
        "computed initializer",
        m -> m.add(Section.GLOBAL, Code.of(I32, 0).i32(1).i32(1).op(Op.I32_ADD, Op.END)));
    invalid(
        "start function",
        m -> m.add(Section.START, Code.of(m.function(m.type(Type.EMPTY), Body.of(0, Code.of())))));
  }

  private void addWrongInterfaces() {
    invalid(
        "memory maximum",
        m -> replace(m, Section.IMPORT, Assembly.importOf("memory").op(2, 1, 1, 1)));
    invalid("no pages", m -> replace(m, Section.IMPORT, Assembly.importOf("memory").op(2, 0, 0)));
    invalid("own memory", m -> m.add(Section.MEMORY, Code.of(0, 1)));
    invalid(
        "imported table",
        m -> m.add(Section.IMPORT, Assembly.importOf("table").op(1, Op.FUNCREF, 0, 1)));
    invalid(
        "mutable heap base", m -> replace(m, Section.GLOBAL, Code.of(I32, 1).i32(0).op(Op.END)));
    invalid("missing entry", m -> m.entries(Section.EXPORT).removeLast());
    invalid("repeated export", m -> m.export(RandomProgram.ENTRY, 0));
    invalid("exported memory", m -> m.add(Section.EXPORT, Code.of().name("memory").op(2, 0)));
    invalid("negative data offset", m -> m.data(-1, new byte[1]));
    invalid(
        "repeated import",
        running(List.of(HostFunction.GET, HostFunction.GET), 0, Code.of()),
        m -> {});
    invalid(
        "import of another type", importing(), m -> replace(m, Section.TYPE, Type.EMPTY.encode()));
    invalid("exported import", importing(), m -> m.export("get", 0));
    invalid("import in the table", importing(), m -> withTable(m, 1).elements(0, List.of(0)));
  }

  private void addBadEncodings() {
    invalidCode("padded reserved byte", Code.of(Op.MEMORY_SIZE, 0x80, 0, Op.DROP));
    invalidCode("number of six bytes", Code.of(Op.LOCAL_GET).repeat(5, 0x80).op(0, Op.DROP));
    invalidCode(
        "stray bits in a constant", Code.of(Op.I32_CONST).repeat(4, 0x80).op(0x10, Op.DROP));
    invalidCode("alignment above the width", Code.of().i32(0).op(Op.I32_LOAD, 3, 0, Op.DROP));
    invalidCode("setting a constant global", Code.of().i32(0).op(Op.GLOBAL_SET, 0));
    invalidCode(
        "indirect call with no table", Code.of(Op.UNREACHABLE, Op.CALL_INDIRECT, 0, 0, Op.DROP));
    invalidCode(
        "if with a result and no else", Code.of().i32(1).op(Op.IF, I32).i32(1).op(Op.END, Op.DROP));
    invalid("padded memory index", m -> m.add(Section.DATA, Code.of(0x80, 0).i32(0).op(Op.END, 0)));
    invalid("surrogate in a name", m -> m.trailer().op(0, 4, 3, 0xed, 0xa0, 0x80));
    invalid("overlong character in a name", m -> m.trailer().op(0, 3, 2, 0xc0, 0x80));
    invalid("section out of order", m -> m.trailer().op(1, 1, 0));
    invalid(
        "locals that wrap",
        m -> {
          Code locals = Code.of(2).number(0xffff_ffffL).op(I32, 2, I32);
          m.function(0, new Body(locals.toBytes(), List.of(), new byte[1]));
        });
  }

  private static Assembly importing() {
    return running(List.of(HostFunction.GET), 0, Code.of());
  }

  private static Assembly withTable(Assembly module, int size) {
    if (module.entries(Section.TABLE).isEmpty()) {
      module.table(size);
    }
    return module;
  }

  private static void replace(Assembly module, Section section, Code first) {
    module.entries(section).set(0, first.toBytes());
  }

  private void count(String name, Section section, int most, ObjIntConsumer<Assembly> addOne) {
    limit(
        name,
        most,
        (module, count) -> {
          while (module.entries(section).size() < count) {
            addOne.accept(module, module.entries(section).size());
          }
        });
  }

  private void limit(String name, int most, ObjIntConsumer<Assembly> reach) {
    pair(
        name,
        most,
        Fate.INVALID,
        value -> {
          Assembly module = smallest();
          reach.accept(module, value);
          return module;
        });
  }

  private void pair(String name, int most, Fate beyond, IntFunction<Assembly> make) {
    cases.add(new Case(name + " at the limit", make.apply(most).encode(), Fate.RETURNS));
    cases.add(new Case(name + " over the limit", make.apply(most + 1).encode(), beyond));
  }

  private void returns(String name, Code code) {
    cases.add(new Case(name, running(0, code).encode(), Fate.RETURNS));
  }

  private void invalidCode(String name, Code code) {
    invalid(name, running(0, code), module -> {});
  }

  private void invalid(String name, Consumer<Assembly> spoil) {
    invalid(name, smallest(), spoil);
  }

  private void invalid(String name, Assembly module, Consumer<Assembly> spoil) {
    spoil.accept(module);
    cases.add(new Case(name, module.encode(), Fate.INVALID));
  }
}
