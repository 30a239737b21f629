package kestrel.crypto;

import java.math.BigInteger;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.bouncycastle.util.Pack;

/**
 * Numbers modulo p = 2^255 - 19, one in each lane. An array holds limb i of lane l at {@code i *
 * LANES + l}, as a multiple of 2^{@link #lowBit}, and the number is the sum of its limbs.
 *
 * <p>Nothing is ever rounded. Call a number's <i>size</i> 1 if each limb is at most about half of
 * the next one's unit. A product has size 1, a number that was read has size 2, and sizes add up in
 * a sum or difference. A column of a product is below 2^49 units times both sizes, so it fits a
 * double's 53 bits if the sizes multiply to at most {@link #MAX_SIZES}.
 */
final class Field {
  /** A result may take an operand's array. */
  interface Kernels {
    void multiply(double[] product, double[] f, double[] g);

    void square(double[] square, double[] f);

    void sumAndDifference(double[] sum, double[] difference, double[] f, double[] g);
  }

  /** Of the number from 0 to p - 1. */
  enum Residue {
    ZERO,
    EVEN,
    ODD
  }

  static final int LIMBS = 12;
  static final int MAX_SIZES = 16;
  static final int LANES = VectorModule.lanes();
  static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));

  private static final Kernels KERNELS = FieldCompiler.compile();

  static final double[] ONE = constant(BigInteger.ONE);

  private Field() {}

  static double[] zero() {
    return new double[LIMBS * LANES];
  }

  /** The same in every lane, with size 1. */
  static double[] constant(BigInteger value) {
    byte[] bytes = Arrays.reverse(BigIntegers.asUnsignedByteArray(32, value.mod(P)));
    double[] number = zero();
    double[] one = zero();
    for (int lane = 0; lane < LANES; lane++) {
      read(number, lane, bytes);
      one[lane] = 1;
    }
    multiply(number, number, one);
    return number;
  }

  static void multiply(double[] product, double[] f, double[] g) {
    KERNELS.multiply(product, f, g);
  }

  static void square(double[] square, double[] f) {
    KERNELS.square(square, f);
  }

  static void sumAndDifference(double[] sum, double[] difference, double[] f, double[] g) {
    KERNELS.sumAndDifference(sum, difference, f, g);
  }

  static void copy(double[] to, double[] from) {
    System.arraycopy(from, 0, to, 0, LIMBS * LANES);
  }

  /** Sets one lane to that lane of another number, times 1 or -1. */
  static void copyLane(double[] to, double[] from, int lane, double sign) {
    for (int i = 0; i < LIMBS; i++) {
      to[i * LANES + lane] = sign * from[i * LANES + lane];
    }
  }

  /** Reads the low 255 bits of the first 32 bytes, which are little-endian. */
  static void read(double[] number, int lane, byte[] bytes) {
    for (int i = 0; i < LIMBS; i++) {
      int at = Math.min(lowBit(i) / Byte.SIZE, 32 - Integer.BYTES);
      int bits = Pack.littleEndianToInt(bytes, at) >>> (lowBit(i) - Byte.SIZE * at);
      number[i * LANES + lane] = (double) (bits & mask(i)) * twoToThe(lowBit(i));
    }
  }

  /** For a product, which lies strictly between -p and p. */
  static Residue residue(double[] product, int lane) {
    // The highest limb that is not zero outweighs all below it.
    for (int i = LIMBS - 1; i >= 0; i--) {
      double limb = product[i * LANES + lane];
      if (limb != 0) {
        boolean isOdd = ((long) product[lane] & 1) != 0;
        return isOdd == (limb > 0) ? Residue.ODD : Residue.EVEN;
      }
    }
    return Residue.ZERO;
  }

  /** 21.25 bits a limb, rounded up. */
  static int lowBit(int limb) {
    return (85 * limb + 3) >> 2;
  }

  private static long mask(int limb) {
    return (1L << (lowBit(limb + 1) - lowBit(limb))) - 1;
  }

  private static double twoToThe(int exponent) {
    return Double.longBitsToDouble((exponent + (long) Double.MAX_EXPONENT) << 52);
  }
}
