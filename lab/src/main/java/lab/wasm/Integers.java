package lab.wasm;

import static lab.wasm.Op.I32;

import lab.Dice;

/** Both integer types number their instructions alike, from eqz, clz and add. */
final class Integers {
  /** Those of two operands, which follow eqz. */
  static final int COMPARISONS = 10;

  static final int LESS = 3;
  static final int GREATER = 5;

  static final int UNARY = 3;

  static final int BINARY = 15;
  static final int ADD = 0;
  static final int SUB = 1;
  static final int DIV_S = 3;
  static final int REM_U = 6;
  static final int AND = 7;
  static final int OR = 8;
  static final int XOR = 9;
  static final int SHL = 10;
  static final int SHR_S = 11;
  static final int SHR_U = 12;

  private Integers() {}

  static int bits(int type) {
    return type == I32 ? 32 : 64;
  }

  static int comparison(int type, int number) {
    return (type == I32 ? Op.I32_EQZ : Op.I64_EQZ) + number;
  }

  static int unary(int type, int number) {
    return (type == I32 ? Op.I32_CLZ : Op.I64_CLZ) + number;
  }

  static int binary(int type, int number) {
    return (type == I32 ? Op.I32_ADD : Op.I64_ADD) + number;
  }

  static boolean divides(int number) {
    return number >= DIV_S && number <= REM_U;
  }

  /** A number that is mostly near zero, an extreme or a power of two. */
  static long edge(int type, Dice dice) {
    int bits = bits(type);
    return switch (dice.nextInt(5)) {
      case 0 -> dice.nextInt(5) - 2;
      case 1 -> (1L << (bits - 1)) - dice.nextInt(2);
      case 2 -> (1L << dice.nextInt(bits)) + dice.nextInt(3) - 1;
      case 3 -> dice.nextInt(130);
      default -> dice.nextLong();
    };
  }
}
