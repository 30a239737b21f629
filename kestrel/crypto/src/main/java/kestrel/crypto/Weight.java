package kestrel.crypto;

import cafe.cryptography.curve25519.Scalar;
import java.security.SecureRandom;
import java.util.BitSet;

/**
 * A secret factor with few binary digits, each 1 or -1, so that a point is multiplied by it with
 * few additions and no table. No two digits are neighbours, which makes each choice of them another
 * number, smaller than half the group's order. There are over 2^130 choices.
 *
 * @param digits by their place
 */
record Weight(byte[] digits, Scalar scalar) {
  static final Weight ONE = one();

  private static final int DIGITS = 24;
  private static final int PLACES = 250;

  static Weight draw(SecureRandom random) {
    // With the gap after each digit left out, any distinct places will do.
    BitSet places = new BitSet();
    byte[] dice = new byte[64];
    while (places.cardinality() < DIGITS) {
      random.nextBytes(dice);
      for (int i = DIGITS; i < dice.length && places.cardinality() < DIGITS; i++) {
        int place = dice[i] & 0xff;
        places.set(place, place <= PLACES - DIGITS);
      }
    }
    byte[] digits = new byte[256];
    byte[][] bitsBySign = new byte[2][32];
    for (int i = 0, next = -1; i < DIGITS; i++) {
      next = places.nextSetBit(next + 1);
      int place = next + i;
      int sign = dice[i] & 1;
      digits[place] = (byte) (1 - 2 * sign);
      bitsBySign[sign][place / Byte.SIZE] |= (byte) (1 << (place % Byte.SIZE));
    }
    return new Weight(
        digits, Scalar.fromBits(bitsBySign[0]).subtract(Scalar.fromBits(bitsBySign[1])));
  }

  private static Weight one() {
    byte[] digits = new byte[256];
    digits[0] = 1;
    return new Weight(digits, Scalar.ONE);
  }
}
