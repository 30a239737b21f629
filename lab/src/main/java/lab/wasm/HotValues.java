package lab.wasm;

import static lab.wasm.Integers.ADD;
import static lab.wasm.Integers.AND;
import static lab.wasm.Integers.OR;
import static lab.wasm.Integers.SHL;
import static lab.wasm.Integers.SHR_S;
import static lab.wasm.Integers.SHR_U;
import static lab.wasm.Integers.SUB;
import static lab.wasm.Integers.XOR;
import static lab.wasm.Op.I32;
import static lab.wasm.Op.I64;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lab.Dice;

/**
 * Expressions that never trap, and that tempt an optimizer: they repeat one another, have operands
 * whose range is known, and compare one value twice.
 */
final class HotValues {
  private static final int REPEATED_BYTES = 40;
  private static final int REPEATED_AMONG = 5;

  private final Dice dice;
  private final Map<Integer, List<byte[]>> earlier =
      Map.of(I32, new ArrayList<>(), I64, new ArrayList<>());

  HotValues(Dice dice) {
    this.dice = dice;
  }

  int anyType() {
    return dice.oneOf(I32, I64);
  }

  byte[] value(int type, int depth) {
    List<byte[]> ofType = earlier.getOrDefault(type, List.of());
    if (!ofType.isEmpty() && dice.oneIn(6)) {
      return dice.recent(ofType, REPEATED_AMONG);
    }
    byte[] value = depth <= 0 ? leaf(type) : computed(type, depth - 1).toBytes();
    if (value.length <= REPEATED_BYTES) {
      ofType.add(value);
    }
    return value;
  }

  /** An {@code i32} that is 0 or 1. */
  byte[] condition(int depth) {
    int type = anyType();
    byte[] left = value(type, depth);
    byte[] right = bound(type, depth);
    byte[] first = compared(type, left, right);
    if (dice.nextBoolean()) {
      return first;
    }
    byte[] second = compared(type, left, dice.nextBoolean() ? right : bound(type, depth));
    byte[] settled = new Code().i32(dice.nextInt(2)).toBytes();
    return switch (dice.nextInt(3)) {
      case 0 -> chosen(I32, first, settled, second).toBytes();
      case 1 -> chosen(I32, first, second, settled).toBytes();
      default -> applied(I32, dice.oneOf(AND, OR, XOR), first, second);
    };
  }

  byte[] address() {
    return dice.oneIn(3)
        ? number(I32, dice.nextInt(40))
        : applied(I32, AND, value(I32, dice.nextInt(2)), number(I32, dice.oneOf(7, 63, 248, 255)));
  }

  private byte[] leaf(int type) {
    return dice.oneIn(4)
        ? constant(type)
        : Code.of(Op.LOCAL_GET, dice.oneOf(HotFunction.readable(type))).toBytes();
  }

  private Code computed(int type, int depth) {
    Code code = new Code();
    return switch (dice.nextInt(16)) {
      case 0 -> code.raw(value(type, depth)).op(Integers.unary(type, dice.nextInt(Integers.UNARY)));
      case 1, 2 ->
          type == I32
              ? code.raw(value(I64, depth)).op(Op.I32_WRAP)
              : code.raw(value(I32, depth)).op(dice.oneOf(Op.I64_EXTEND_S, Op.I64_EXTEND_U));
      case 3 ->
          type == I32 ? code.raw(condition(depth)) : code.raw(condition(depth)).op(Op.I64_EXTEND_U);
      case 4 -> chosen(type, condition(depth - 1), bound(type, depth - 1), bound(type, depth - 1));
      case 5 -> leastOrGreatest(type, value(type, depth - 1), bound(type, depth - 1));
      case 6 ->
          code.raw(address())
              .access(dice.oneOf(MemoryAccess.loadsOf(type)).opcode(), dice.nextInt(9));
      default -> code.raw(arithmetic(type, depth));
    };
  }

  private byte[] arithmetic(int type, int depth) {
    int operation =
        dice.oneIn(3)
            ? dice.oneOf(ADD, SUB, AND, OR, XOR, SHL, SHR_S, SHR_U)
            : dice.nextInt(Integers.BINARY);
    byte[] left = dice.oneIn(8) ? constant(type) : value(type, depth);
    byte[] right = dice.nextBoolean() ? constant(type) : value(type, depth);
    if (Integers.divides(operation)) {
      right = applied(type, OR, right, number(type, dice.oneOf(1, 2, 256)));
    }
    if (operation == Integers.DIV_S) {
      // The least number cannot be divided by -1.
      right = applied(type, AND, right, number(type, dice.oneOf(-5, 511, Integer.MAX_VALUE)));
    }
    return applied(type, operation, left, right);
  }

  /** What a value is compared with: often a constant, or one of two. */
  private byte[] bound(int type, int depth) {
    return switch (dice.nextInt(5)) {
      case 0, 1 -> constant(type);
      case 2 -> chosen(type, leaf(I32), constant(type), constant(type)).toBytes();
      default -> value(type, depth);
    };
  }

  /** Some flip both signs first, which is how Java writes an unsigned comparison. */
  private byte[] compared(int type, byte[] left, byte[] right) {
    boolean flips = dice.oneIn(6);
    byte[] sign = number(type, 1L << (Integers.bits(type) - 1));
    Code code = new Code();
    for (byte[] operand : dice.shuffled(List.of(left, right))) {
      code.raw(flips ? applied(type, dice.oneOf(ADD, XOR), operand, sign) : operand);
    }
    return code.op(Integers.comparison(type, 1 + dice.nextInt(Integers.COMPARISONS))).toBytes();
  }

  private Code leastOrGreatest(int type, byte[] left, byte[] right) {
    return chosen(type, compared(type, left, right), left, right);
  }

  private Code chosen(int type, byte[] condition, byte[] then, byte[] otherwise) {
    Code code = new Code();
    return dice.nextBoolean()
        ? code.raw(then).raw(otherwise).raw(condition).op(Op.SELECT)
        : code.raw(condition).op(Op.IF, type).raw(then).op(Op.ELSE).raw(otherwise).op(Op.END);
  }

  private byte[] constant(int type) {
    long edge = Integers.edge(type, dice);
    return number(type, dice.oneIn(5) ? -edge : edge);
  }

  private static byte[] number(int type, long value) {
    return new Code().constant(type, value).toBytes();
  }

  private static byte[] applied(int type, int operation, byte[] left, byte[] right) {
    return new Code().raw(left).raw(right).op(Integers.binary(type, operation)).toBytes();
  }
}
