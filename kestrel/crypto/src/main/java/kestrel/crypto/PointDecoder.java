package kestrel.crypto;

import static kestrel.crypto.Field.LANES;
import static kestrel.crypto.Field.ONE;
import static kestrel.crypto.Field.copyLane;
import static kestrel.crypto.Field.multiply;
import static kestrel.crypto.Field.residue;
import static kestrel.crypto.Field.square;
import static kestrel.crypto.Field.sumAndDifference;

import java.math.BigInteger;
import kestrel.crypto.Field.Residue;
import org.bouncycastle.util.Arrays;

/**
 * Decodes a point in each lane, by ZIP-215 or as Ristretto255 (RFC 9496). Nearly all the work of
 * either is the square root of a ratio u / v, so the lanes share that whatever their scheme.
 */
final class PointDecoder {
  private static final double[] D = Field.constant(Points.D);
  private static final double[] MINUS_D = Field.constant(Points.D.negate());
  private static final double[] ROOT_OF_MINUS_ONE =
      Field.constant(BigInteger.TWO.modPow(Field.P.shiftRight(2), Field.P));
  private static final double[] ZERO = Field.zero();

  // Places in `powers`.
  private static final int W = 0;
  private static final int A = 1;
  private static final int B = 2;
  private static final int C = 3;

  private record Step(int result, int base, int squarings, int factor) {}

  /** Leaves W^((p - 5) / 8) in A. The exponents on the way are runs of 2, 4, 5, 10 ... 250 ones. */
  private static final Step[] CHAIN = {
    new Step(A, W, 1, W),
    new Step(B, A, 2, A),
    new Step(A, B, 1, W),
    new Step(B, A, 5, A),
    new Step(A, B, 10, B),
    new Step(C, A, 20, A),
    new Step(A, C, 10, B),
    new Step(B, A, 50, A),
    new Step(C, B, 100, B),
    new Step(B, C, 50, A),
    new Step(A, B, 2, W)
  };

  private final byte[][] encoded = new byte[LANES][];
  private final boolean[] isRistretto = new boolean[LANES];

  /** The encoded number: Ed25519's y, or Ristretto255's s. */
  private final double[] s = Field.zero();

  private final double[] onePlusSquare = Field.zero();
  private final double[] oneMinusSquare = Field.zero();
  private final double[] ristrettoV = Field.zero();
  private final double[] u = Field.zero();
  private final double[] v = Field.zero();
  private final double[] x = Field.zero();
  private final double[][] powers = {Field.zero(), Field.zero(), Field.zero(), Field.zero()};
  private final double[] a = powers[A];
  private final double[] b = powers[B];
  private final double[] c = powers[C];

  /** Takes the first 32 bytes. */
  void put(int lane, SignatureScheme scheme, byte[] bytes) {
    encoded[lane] = bytes;
    isRistretto[lane] = scheme == SignatureScheme.SR25519;
    Field.read(s, lane, bytes);
  }

  /** Call once every lane is put. Each squaring waits for the last, so decoders take turns. */
  static void raise(PointDecoder first, PointDecoder second) {
    first.findRatios();
    second.findRatios();
    double[][] one = first.powers;
    double[][] other = second.powers;
    for (Step step : CHAIN) {
      for (int i = 0; i < step.squarings; i++) {
        int from = i == 0 ? step.base : step.result;
        square(one[step.result], one[from]);
        square(other[step.result], other[from]);
      }
      multiply(one[step.result], one[step.result], one[step.factor]);
      multiply(other[step.result], other[step.result], other[step.factor]);
    }
  }

  /**
   * Call after {@link #raise}. Gives a bit for each lane that has no point, and gets the identity.
   */
  int finish(Points out) {
    int refused = findRoots() | finishRistretto();
    for (int lane = 0; lane < LANES; lane++) {
      if ((refused >> lane & 1) != 0) {
        copyLane(x, ZERO, lane, 1);
        copyLane(s, ONE, lane, 1);
      } else if (!isRistretto[lane]
          && (residue(x, lane) == Residue.ODD) != (encoded[lane][31] < 0)) {
        copyLane(x, x, lane, -1);
      }
    }
    out.set(x, s);
    return refused;
  }

  private void findRatios() {
    multiply(s, s, ONE);
    square(a, s);
    sumAndDifference(onePlusSquare, oneMinusSquare, ONE, a);
    // Ed25519: (y^2 - 1) / (d y^2 + 1).
    sumAndDifference(b, u, a, ONE);
    multiply(a, a, D);
    sumAndDifference(v, b, a, ONE);
    // Ristretto255: 1 / (v (1 + s^2)^2), where v = -d (1 - s^2)^2 - (1 + s^2)^2.
    square(a, oneMinusSquare);
    square(b, onePlusSquare);
    multiply(a, a, MINUS_D);
    sumAndDifference(c, ristrettoV, a, b);
    multiply(a, ristrettoV, b);
    for (int lane = 0; lane < LANES; lane++) {
      if (isRistretto[lane]) {
        copyLane(u, ONE, lane, 1);
        copyLane(v, a, lane, 1);
      }
    }
    multiply(powers[W], u, v);
  }

  /** Leaves a root of u / v in x, and gives the lanes that have none. */
  private int findRoots() {
    multiply(x, a, u);
    square(a, x);
    multiply(c, x, ROOT_OF_MINUS_ONE);
    multiply(a, a, v);
    sumAndDifference(a, b, a, u);
    multiply(a, a, ONE);
    multiply(b, b, ONE);
    int refused = 0;
    for (int lane = 0; lane < LANES; lane++) {
      if (residue(a, lane) == Residue.ZERO) {
        copyLane(x, c, lane, 1);
      } else if (residue(b, lane) != Residue.ZERO) {
        refused |= 1 << lane;
      }
    }
    return refused;
  }

  /** Turns those lanes' x and s into coordinates, and gives the ones that the RFC refuses. */
  private int finishRistretto() {
    multiply(a, x, onePlusSquare);
    multiply(b, x, ristrettoV);
    multiply(b, b, a);
    sumAndDifference(a, c, a, a);
    multiply(a, a, s);
    multiply(b, b, oneMinusSquare);
    multiply(c, a, b);
    int refused = 0;
    for (int lane = 0; lane < LANES; lane++) {
      if (isRistretto[lane]) {
        int sign = residue(a, lane) == Residue.ODD ? -1 : 1;
        copyLane(x, a, lane, sign);
        copyLane(s, b, lane, 1);
        copyLane(c, c, lane, sign);
        if (!isReducedAndEven(encoded[lane])
            || residue(c, lane) == Residue.ODD
            || residue(s, lane) == Residue.ZERO) {
          refused |= 1 << lane;
        }
      }
    }
    return refused;
  }

  private static boolean isReducedAndEven(byte[] bytes) {
    BigInteger value = new BigInteger(1, Arrays.reverseInPlace(Arrays.copyOf(bytes, 32)));
    return !value.testBit(0) && value.compareTo(Field.P) < 0;
  }
}
