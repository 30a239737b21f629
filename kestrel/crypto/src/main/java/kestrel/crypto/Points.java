package kestrel.crypto;

import static kestrel.crypto.Field.copy;
import static kestrel.crypto.Field.multiply;
import static kestrel.crypto.Field.square;
import static kestrel.crypto.Field.sumAndDifference;

import java.math.BigInteger;

/**
 * A point of the curve -x^2 + y^2 = 1 + d x^2 y^2 in each lane. The formulas are Hisil, Wong,
 * Carter and Dawson's, which hold for every pair of points, those of small order too.
 */
final class Points {
  /** Points in the form in which they are added to others. Each number has size 2 at most. */
  static final class Addends {
    final double[] sum = Field.zero();
    final double[] difference = Field.zero();
    final double[] twoZ = Field.zero();
    final double[] twoDT = Field.zero();
  }

  static final BigInteger D =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(Field.P));

  private static final double[] TWO_D = Field.constant(D.shiftLeft(1));
  private static final double[] ZERO = Field.zero();

  private final double[] x = Field.zero();
  private final double[] y = Field.zero();
  private final double[] z = Field.zero();

  // The fourth coordinate is e times h, which doubling has no use for.
  private final double[] e = Field.zero();
  private final double[] h = Field.zero();

  private final double[] a = Field.zero();
  private final double[] b = Field.zero();
  private final double[] c = Field.zero();

  /** Both have size 1. */
  void set(double[] affineX, double[] affineY) {
    copy(x, affineX);
    copy(e, affineX);
    copy(y, affineY);
    copy(h, affineY);
    copy(z, Field.ONE);
  }

  void setToIdentity() {
    set(ZERO, Field.ONE);
  }

  void toAddends(Addends out) {
    multiply(c, e, h);
    sumAndDifference(out.sum, out.difference, y, x);
    sumAndDifference(out.twoZ, a, z, z);
    multiply(out.twoDT, c, TWO_D);
  }

  void add(Addends other, boolean isNegated) {
    multiply(c, e, h);
    sumAndDifference(b, a, y, x);
    multiply(z, z, other.twoZ);
    multiply(c, c, other.twoDT);
    multiply(a, a, isNegated ? other.sum : other.difference);
    multiply(b, b, isNegated ? other.difference : other.sum);
    sumAndDifference(isNegated ? x : y, isNegated ? y : x, z, c);
    sumAndDifference(h, e, b, a);
    finish();
  }

  void twice() {
    square(z, z);
    square(a, x);
    square(b, y);
    multiply(e, x, y);
    sumAndDifference(z, c, z, z);
    sumAndDifference(h, y, b, a);
    sumAndDifference(e, c, e, e);
    sumAndDifference(c, x, z, y);
    finish();
  }

  /** By now x holds the formulas' F, of size 4 at most, and y their G, of size 2. */
  private void finish() {
    multiply(z, x, y);
    multiply(x, x, e);
    multiply(y, y, h);
  }

  /** A bit for each lane whose point becomes the identity when multiplied by 8, as this does. */
  int lanesOfSmallOrder() {
    for (int i = 0; i < 3; i++) {
      twice();
    }
    int lanes = 0;
    for (int lane = 0; lane < Field.LANES; lane++) {
      // The other point with x = 0 has order 2, and so is no multiple of 8.
      if (Field.residue(x, lane) == Field.Residue.ZERO
          && Field.residue(z, lane) != Field.Residue.ZERO) {
        lanes |= 1 << lane;
      }
    }
    return lanes;
  }
}
