package kestrel.sandbox;

/**
 * The {@link Interpreter}'s arithmetic. An {@code i32} comes and goes with its sign extended, which
 * keeps both its signed and its unsigned order.
 */
final class PlainArithmetic {
  private static final long LOW_HALF = 0xffff_ffffL;

  private PlainArithmetic() {}

  static boolean isUnary(Op op) {
    return switch (op.form) {
      case Op.Native form -> form.type().parameters().size() == 1;
      case Op.Computed form -> form.type().parameters().size() == 1;
      default -> throw new IllegalArgumentException(op + " is no arithmetic");
    };
  }

  static long unary(Op op, long a) {
    return switch (op) {
      case I32_EQZ, I64_EQZ -> bit(a == 0);
      case I32_CLZ -> Integer.numberOfLeadingZeros((int) a);
      case I32_CTZ -> Integer.numberOfTrailingZeros((int) a);
      case I32_POPCNT -> Integer.bitCount((int) a);
      case I64_CLZ -> Long.numberOfLeadingZeros(a);
      case I64_CTZ -> Long.numberOfTrailingZeros(a);
      case I64_POPCNT -> Long.bitCount(a);
      case I32_EXTEND8_S, I64_EXTEND8_S -> (byte) a;
      case I32_EXTEND16_S, I64_EXTEND16_S -> (short) a;
      case I32_WRAP_I64, I64_EXTEND32_S -> (int) a;
      case I64_EXTEND_I32_S -> a;
      case I64_EXTEND_I32_U -> a & LOW_HALF;
      default -> throw new IllegalArgumentException(op + " is not unary");
    };
  }

  static long binary(Op op, long a, long b) {
    return switch (op) {
      case I32_EQ, I64_EQ -> bit(a == b);
      case I32_NE, I64_NE -> bit(a != b);
      case I32_LT_S, I64_LT_S -> bit(a < b);
      case I32_GT_S, I64_GT_S -> bit(a > b);
      case I32_LE_S, I64_LE_S -> bit(a <= b);
      case I32_GE_S, I64_GE_S -> bit(a >= b);
      case I32_LT_U, I64_LT_U -> borrow(a, b);
      case I32_GT_U, I64_GT_U -> borrow(b, a);
      case I32_LE_U, I64_LE_U -> 1 - borrow(b, a);
      case I32_GE_U, I64_GE_U -> 1 - borrow(a, b);
      case I32_AND, I64_AND -> a & b;
      case I32_OR, I64_OR -> a | b;
      case I32_XOR, I64_XOR -> a ^ b;
      case I32_REM_S, I64_REM_S -> a % divisor(b);
      case I32_ADD -> (int) (a + b);
      case I32_SUB -> (int) (a - b);
      case I32_MUL -> (int) (a * b);
      case I32_DIV_S -> quotient(a, b, Integer.MIN_VALUE);
      case I32_DIV_U -> (int) ((a & LOW_HALF) / divisor(b & LOW_HALF));
      case I32_REM_U -> (int) ((a & LOW_HALF) % divisor(b & LOW_HALF));
      case I32_SHL -> (int) (a << (b & 31));
      case I32_SHR_S -> a >> (b & 31);
      case I32_SHR_U -> (int) ((a & LOW_HALF) >> (b & 31));
      case I32_ROTL -> Integer.rotateLeft((int) a, (int) b);
      case I32_ROTR -> Integer.rotateRight((int) a, (int) b);
      case I64_ADD -> a + b;
      case I64_SUB -> a - b;
      case I64_MUL -> a * b;
      case I64_DIV_S -> quotient(a, b, Long.MIN_VALUE);
      case I64_DIV_U -> Long.divideUnsigned(a, divisor(b));
      case I64_REM_U -> Long.remainderUnsigned(a, divisor(b));
      case I64_SHL -> a << b;
      case I64_SHR_S -> a >> b;
      case I64_SHR_U -> a >>> b;
      case I64_ROTL -> Long.rotateLeft(a, (int) b);
      case I64_ROTR -> Long.rotateRight(a, (int) b);
      default -> throw new IllegalArgumentException(op + " is not binary");
    };
  }

  /** 1 if a is below b, unsigned. It compares nothing, since comparisons are what the JIT broke. */
  private static long borrow(long a, long b) {
    return ((~a & b) | (~(a ^ b) & (a - b))) >>> 63;
  }

  private static long quotient(long a, long b, long least) {
    Abort.unless(a != least || b != -1);
    return a / divisor(b);
  }

  private static long divisor(long b) {
    Abort.unless(b != 0);
    return b;
  }

  private static long bit(boolean holds) {
    return holds ? 1 : 0;
  }
}
