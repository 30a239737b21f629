package kestrel.wallet;

import java.math.BigDecimal;
import java.math.BigInteger;
import kestrel.protocol.scale.ScaleReader;
import kestrel.protocol.scale.ScaleWriter;

/** Money, which unlike any number in the protocol itself can take 128 bits. */
public final class Amounts {
  /** The least that an account may hold. */
  public static final long MINIMUM_BALANCE = 1_000_000_000L;

  public static final long MINIMUM_STAKE = 1_000_000_000_000L;
  public static final long DEPOSIT_PER_BYTE = 1_000_000;
  public static final BigInteger MAX = BigInteger.ONE.shiftLeft(128).subtract(BigInteger.ONE);

  private static final int DECIMALS = 12;

  private Amounts() {}

  /**
   * Reads a number of tokens, such as 1.5.
   *
   * @throws IllegalArgumentException unless it is a whole number of units that 128 bits can hold
   */
  public static BigInteger parse(String tokens) {
    if (!tokens.matches("\\d{1,26}(\\.\\d{1," + DECIMALS + "})?")) {
      throw new IllegalArgumentException(
          tokens + " is not a number of tokens, such as 1000 or 0.5");
    }
    return new BigDecimal(tokens).movePointRight(DECIMALS).toBigIntegerExact();
  }

  public static String format(BigInteger amount, String token) {
    return inTokens(amount).stripTrailingZeros().toPlainString() + " " + token;
  }

  public static BigDecimal inTokens(BigInteger amount) {
    return new BigDecimal(amount, DECIMALS);
  }

  public static ScaleWriter writeCompact(ScaleWriter out, BigInteger amount) {
    if (amount.bitLength() <= 30) {
      return out.compact(amount.longValue());
    }
    int length = (amount.bitLength() + 7) / 8;
    return out.u8(4 * (length - 4) + 3).raw(littleEndian(amount), 0, length);
  }

  public static ScaleWriter writeU128(ScaleWriter out, BigInteger amount) {
    return out.raw(littleEndian(amount));
  }

  public static BigInteger readU128(ScaleReader in) {
    return new BigInteger(1, reversed(in.raw(16)));
  }

  private static byte[] littleEndian(BigInteger amount) {
    return new ScaleWriter(16)
        .u64(amount.longValue())
        .u64(amount.shiftRight(64).longValue())
        .toBytes();
  }

  private static byte[] reversed(byte[] bytes) {
    byte[] reversed = new byte[bytes.length];
    for (int i = 0; i < bytes.length; i++) {
      reversed[i] = bytes[bytes.length - 1 - i];
    }
    return reversed;
  }
}
