package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;
import static lab.wasm.Op.VOID;

import java.util.ArrayList;
import java.util.List;
import lab.wasm.Assembly.Section;

/**
 * Valid modules of about 4 MiB (P13) that are as slow to compile as we could make them. Each
 * repeats one function, whose parameters are an {@code i64} and an {@code i32}.
 */
public enum CostlyShape {
  ONE_BYTE_INSTRUCTIONS,
  SMALL_FUNCTIONS,
  TINY_FUNCTIONS,
  MANY_LOCALS,
  CONSTANTS,
  LOADS,
  GLOBALS,
  GROWTH,
  SELECTS,
  PILED_OPERANDS,
  CALLS,
  IFS,
  LOOPS,
  TABLES;

  private static final int MODULE_BYTES = 4_194_304;
  private static final int BODY_BYTES = 260_000;
  private static final Type TYPE = new Type(List.of(I64, I32), VOID);

  /** In the function section, the body's size and a call. */
  private static final int BYTES_BESIDE_BODY = 12;

  /** Its entry calls each function once. */
  public byte[] module() {
    Assembly assembly = new Assembly(List.of(), 1, Layout.HEAP).marked();
    assembly.add(Section.GLOBAL, Code.of(I64, 1).i64(0).op(Op.END));
    int idle = assembly.function(assembly.type(Type.EMPTY), Body.of(0, new Code()));
    int type = assembly.type(TYPE);
    Body body = Body.of(this == MANY_LOCALS ? 1010 : 0, code(idle));
    List<Integer> functions = new ArrayList<>();
    for (int left = (MODULE_BYTES - 1000) / (body.encode().length + BYTES_BESIDE_BODY);
        left > 0;
        left--) {
      functions.add(assembly.function(type, body));
    }
    Code calls = new Code();
    functions.forEach(function -> calls.i64(1).i32(0).with(Op.CALL, function));
    int entry = assembly.function(assembly.type(Type.ENTRY), Body.of(0, calls.i64(0)));
    Assembly.ENTRIES.forEach(name -> assembly.export(name, entry));
    return assembly.encode();
  }

  private Code code(int idle) {
    return switch (this) {
      case ONE_BYTE_INSTRUCTIONS -> leadingZeros(BODY_BYTES);
      case SMALL_FUNCTIONS -> leadingZeros(1000);
      case TINY_FUNCTIONS -> leadingZeros(240);
      case MANY_LOCALS -> leadingZeros(4100);
      case CONSTANTS -> {
        Code code = Code.of(Op.LOCAL_GET, 0);
        for (long next = 1L << 32; code.size() < BODY_BYTES; next++) {
          code.i64(next).op(Op.I64_ADD);
        }
        yield code.op(Op.DROP);
      }
      case LOADS -> new Code().i32(0).repeat(BODY_BYTES / 3, Op.I32_LOAD, 0, 0).op(Op.DROP);
      case GLOBALS -> new Code().repeat(BODY_BYTES / 4, Op.GLOBAL_GET, 1, Op.GLOBAL_SET, 1);
      case GROWTH -> new Code().repeat(BODY_BYTES / 5, Op.I32_CONST, 0, Op.MEMORY_GROW, 0, Op.DROP);
      case SELECTS ->
          filled(new Code().repeat(201, Op.LOCAL_GET, 1).repeat(100, Op.SELECT).op(Op.DROP));
      case PILED_OPERANDS ->
          filled(new Code().repeat(1020, Op.LOCAL_GET, 0).repeat(1019, Op.I64_SHL).op(Op.DROP));
      // The weights (P13) allow a module about a million branches. The rest is straight code.
      case CALLS -> new Code().repeat(58_000, Op.CALL, idle).raw(leadingZeros(144_000).toBytes());
      case IFS -> filled(Code.of(Op.LOCAL_GET, 1, Op.IF, VOID, Op.NOP, Op.END));
      case LOOPS -> filled(Code.of(Op.LOOP, VOID, Op.NOP, Op.END, Op.NOP));
      case TABLES -> {
        Code table =
            new Code().repeat(1000, Op.BLOCK, VOID).op(Op.LOCAL_GET, 1).with(Op.BR_TABLE, 4096);
        for (int label = 0; label <= 4096; label++) {
          table.number(label % 1000);
        }
        table.repeat(1000, Op.NOP, Op.END);
        yield repeated(table, 11).raw(leadingZeros(130_000).toBytes());
      }
    };
  }

  private static Code leadingZeros(int count) {
    return Code.of(Op.LOCAL_GET, 0).repeat(count, Op.I64_CLZ).op(Op.LOCAL_SET, 0);
  }

  private static Code filled(Code unit) {
    return repeated(unit, BODY_BYTES / unit.size());
  }

  private static Code repeated(Code unit, int times) {
    Code code = new Code();
    for (int i = 0; i < times; i++) {
      code.raw(unit.toBytes());
    }
    return code;
  }
}
