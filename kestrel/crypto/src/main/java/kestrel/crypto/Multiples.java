package kestrel.crypto;

import static kestrel.crypto.Field.LANES;
import static kestrel.crypto.Field.LIMBS;

import cafe.cryptography.curve25519.Scalar;

/**
 * In each lane, a scalar as 64 digits from -8 to 8, and the multiples of a point that those digits
 * choose among. Each lane chooses another, so its multiples lie together.
 */
final class Multiples {
  static final int DIGIT_BITS = 4;
  static final int DIGITS = 64;

  private static final int MOST = 1 << (DIGIT_BITS - 1);
  private static final int ENTRY = 4 * LIMBS;
  private static final int PER_LANE = (MOST + 1) * ENTRY;

  private final double[] table = new double[LANES * PER_LANE];
  private final byte[] digits = new byte[DIGITS * LANES];

  /** Changes all three. */
  void setPoints(Points points, Points.Addends once, Points.Addends scratch) {
    for (int at = 0; at < table.length; at += PER_LANE) {
      table[at] = 1;
      table[at + LIMBS] = 1;
      table[at + 2 * LIMBS] = 2;
    }
    points.toAddends(once);
    store(once, 1);
    for (int multiple = 2; multiple <= MOST; multiple++) {
      points.add(once, false);
      points.toAddends(scratch);
      store(scratch, multiple);
    }
  }

  /** A scalar is below 2^253, so nothing is carried out of its last digit. */
  void setScalar(int lane, Scalar scalar) {
    byte[] bytes = scalar.toByteArray();
    int carry = 0;
    for (int i = 0; i < DIGITS; i++) {
      int digit = ((bytes[i >> 1] >> (DIGIT_BITS * (i & 1))) & 15) + carry;
      carry = (digit + MOST) >> DIGIT_BITS;
      digits[i * LANES + lane] = (byte) (digit - (carry << DIGIT_BITS));
    }
  }

  /** Each lane's point times its digit in this place. */
  void choose(int place, Points.Addends out) {
    double[] from = table;
    double[] sum = out.sum;
    double[] difference = out.difference;
    double[] twoZ = out.twoZ;
    double[] twoDT = out.twoDT;
    for (int lane = 0; lane < LANES; lane++) {
      int digit = digits[place * LANES + lane];
      int at = lane * PER_LANE + Math.abs(digit) * ENTRY;
      // Negating swaps the first two numbers. A branch on a random sign would cost more than this.
      int swap = (digit >> 31) & LIMBS;
      double sign = (digit >> 31) | 1;
      int sumAt = at + swap;
      int differenceAt = at + LIMBS - swap;
      for (int i = 0; i < LIMBS; i++) {
        sum[i * LANES + lane] = from[sumAt + i];
        difference[i * LANES + lane] = from[differenceAt + i];
        twoZ[i * LANES + lane] = from[at + 2 * LIMBS + i];
        twoDT[i * LANES + lane] = from[at + 3 * LIMBS + i] * sign;
      }
    }
  }

  private void store(Points.Addends addends, int multiple) {
    for (int lane = 0; lane < LANES; lane++) {
      int at = lane * PER_LANE + multiple * ENTRY;
      for (int i = 0; i < LIMBS; i++) {
        table[at + i] = addends.sum[i * LANES + lane];
        table[at + LIMBS + i] = addends.difference[i * LANES + lane];
        table[at + 2 * LIMBS + i] = addends.twoZ[i * LANES + lane];
        table[at + 3 * LIMBS + i] = addends.twoDT[i * LANES + lane];
      }
    }
  }
}
