package lab.diff;

import java.util.Arrays;
import lab.Dice;

/** Keys and values that make a trie take its rarer shapes (T1 to T3). */
final class OddPairs {
  /** These differ in one nibble or both, so branches fall on even and odd depths. */
  private static final int[] ALPHABET = {0x00, 0x01, 0x10, 0x11, 0x0f, 0xff};

  /** Partial keys whose length is written differently from one nibble fewer (T2), in bytes. */
  private static final int[] HEADER_STEPS = {7, 15, 31, 135, 143, 159, 262, 270, 286};

  private static final int COMB_BYTES = 40;

  private final Dice dice;
  private final int maxKeyBytes;

  OddPairs(Dice dice, int maxKeyBytes) {
    this.dice = dice;
    this.maxKeyBytes = maxKeyBytes;
  }

  /** From so small a family that keys repeat and prefix each other. A few have a long middle. */
  byte[] key() {
    if (dice.oneIn(6)) {
      return rung();
    }
    int head = dice.nextInt(4);
    int stem = dice.oneIn(4) ? stemLength() : 0;
    int tail = stem == 0 ? 0 : dice.nextInt(2);
    byte[] key = new byte[Math.min(head + stem + tail, maxKeyBytes)];
    Arrays.fill(key, (byte) stem);
    for (int i = 0; i < key.length; i++) {
      if (i < head || i >= head + stem) {
        key[i] = (byte) dice.oneOf(ALPHABET);
      }
    }
    return key;
  }

  /** Near where a node is inlined, a value is hashed, or a length takes another byte. */
  byte[] value() {
    if (dice.oneIn(100)) {
      return dice.bytes(dice.oneOf(16_383, 16_384, 65_535, 65_536));
    }
    return dice.bytes(
        switch (dice.nextInt(8)) {
          case 0 -> dice.oneOf(0, 1, 63, 64);
          case 1, 2 -> dice.nextInt(12);
          case 3 -> dice.nextInt(12, 24);
          default -> dice.nextInt(24, 35);
        });
  }

  /** These share all but one byte, or are prefixes of each other, and so make the deepest tries. */
  private byte[] rung() {
    boolean isTooth = dice.nextBoolean();
    byte[] key = new byte[isTooth ? COMB_BYTES : dice.nextInt(maxKeyBytes + 1)];
    Arrays.fill(key, (byte) 0x77);
    if (isTooth) {
      key[dice.nextInt(key.length)] = (byte) dice.oneOf(0x07, 0x70, 0xff);
    }
    return key;
  }

  private int stemLength() {
    return dice.oneIn(8) ? maxKeyBytes : dice.oneOf(HEADER_STEPS) + dice.nextInt(-1, 2);
  }
}
