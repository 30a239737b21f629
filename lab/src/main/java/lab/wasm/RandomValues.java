package lab.wasm;

import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;

import java.util.List;
import lab.Dice;

/** The part of a random function that computes: constants, arithmetic, globals and memory. */
final class RandomValues {
  private final RandomFunction function;
  private final Dice dice;

  RandomValues(RandomFunction function, Dice dice) {
    this.function = function;
    this.dice = dice;
  }

  void leaf(int type) {
    switch (dice.nextInt(8)) {
      case 0, 1, 2 -> code().constant(type, Integers.edge(type, dice));
      case 3 -> function.indexed(Op.GLOBAL_GET, global(type, false));
      default -> function.indexed(Op.LOCAL_GET, function.local(type));
    }
  }

  void computed(int type) {
    switch (dice.nextInt(14)) {
      case 0 -> unary(type);
      case 1, 2 -> converted(type);
      case 3, 4 -> load(type);
      case 5 -> select(type);
      case 6 -> tee(type);
      case 7 -> compared(type);
      case 8 -> memoryPages(type);
      default -> binary(type);
    }
  }

  /** An {@code i32} with only these bits. */
  void masked(int mask) {
    function.value(I32);
    code().i32(mask).op(Op.I32_AND);
  }

  void setGlobal() {
    int type = function.anyType();
    int global = global(type, true);
    function.value(type);
    if (global == Scope.DIGEST_GLOBAL) {
      Scope.digest(code(), type);
    } else {
      function.indexed(Op.GLOBAL_SET, global);
    }
  }

  void store() {
    MemoryAccess access = dice.oneOf(MemoryAccess.STORES);
    long offset = address(access);
    function.value(access.type());
    code().op(access.opcode(), dice.nextInt(access.logWidth() + 1)).number(offset);
  }

  /** An {@code i32}: the memory's size in bytes, less so many. */
  void beforeMemoryEnd(int bytes) {
    code().op(Op.MEMORY_SIZE, 0).i32(16).op(Op.I32_SHL).i32(bytes).op(Op.I32_SUB);
  }

  private int global(int type, boolean toSet) {
    List<Scope.Global> fitting =
        function.scope.globals.stream()
            .filter(global -> global.type() == type && (global.mutable() || !toSet))
            .toList();
    return dice.oneOf(fitting).index();
  }

  private void unary(int type) {
    function.value(type);
    code().op(Integers.unary(type, dice.nextInt(Integers.UNARY)));
  }

  private void binary(int type) {
    int operation = dice.nextInt(Integers.BINARY);
    function.value(type);
    function.value(type);
    if (Integers.divides(operation) && !function.risks()) {
      code().constant(type, 1L << dice.nextInt(4)).op(Integers.binary(type, Integers.OR));
    }
    code().op(Integers.binary(type, operation));
  }

  private void converted(int type) {
    function.value(type == I32 ? I64 : I32);
    code().op(type == I32 ? Op.I32_WRAP : Op.I64_EXTEND_S + dice.nextInt(2));
  }

  private void compared(int type) {
    int operands = function.anyType();
    int comparison = dice.nextInt(Integers.COMPARISONS + 1);
    function.value(operands);
    if (comparison > 0) {
      function.value(operands);
    }
    code().op(Integers.comparison(operands, comparison));
    widen(type);
  }

  private void select(int type) {
    function.value(type);
    function.value(type);
    function.condition();
    code().op(Op.SELECT);
  }

  private void tee(int type) {
    function.value(type);
    function.indexed(Op.LOCAL_TEE, function.local(type));
  }

  private void memoryPages(int type) {
    if (dice.oneIn(3)) {
      int pages =
          function.risks() ? dice.oneOf(List.of(240, 255, 256, 65_536, -1)) : dice.nextInt(2);
      code().i32(pages).op(Op.MEMORY_GROW, 0);
    } else {
      code().op(Op.MEMORY_SIZE, 0);
    }
    widen(type);
  }

  private void load(int type) {
    MemoryAccess access = dice.oneOf(MemoryAccess.loadsOf(type));
    long offset = address(access);
    code().op(access.opcode(), dice.nextInt(access.logWidth() + 1)).number(offset);
  }

  /** Pushes an address and returns the offset for it. Their sum must not wrap, and may be huge. */
  private long address(MemoryAccess access) {
    if (function.risks()) {
      code().i32(dice.oneOf(List.of(-1, -8, Integer.MAX_VALUE, Integer.MIN_VALUE, 8)));
      return dice.oneOf(List.of(0L, 8L, 1L << 31, 0xffff_fff8L, 0xffff_ffffL));
    }
    int offset = dice.nextInt(Layout.SCRATCH_BYTES / 2 - 8);
    if (dice.oneIn(10)) {
      beforeMemoryEnd((1 << access.logWidth()) + offset - (function.risks() ? 1 : 0));
    } else {
      masked(Layout.SCRATCH_BYTES / 2 - 1);
    }
    return offset;
  }

  /** Turns the {@code i32} on the stack into the type. */
  void widen(int type) {
    if (type == I64) {
      code().op(Op.I64_EXTEND_U);
    }
  }

  private Code code() {
    return function.code();
  }
}
