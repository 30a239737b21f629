package kestrel.trie;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A run of half-bytes inside an array, which is shared and never written. */
public final class Nibbles {
  public static final Nibbles EMPTY = of(new byte[0]);

  private final byte[] bytes;
  private final int start;
  private final int length;

  private Nibbles(byte[] bytes, int start, int length) {
    this.bytes = bytes;
    this.start = start;
    this.length = length;
  }

  public static Nibbles of(byte[] key) {
    return new Nibbles(key, 0, 2 * key.length);
  }

  /** Nibbles as {@link #pack} wrote them. */
  public static Nibbles packed(byte[] bytes, int offset, int length) {
    return new Nibbles(bytes, 2 * offset + (length & 1), length);
  }

  /** How many nibbles two keys start with in common. */
  public static int shared(byte[] first, byte[] second) {
    int at = Arrays.mismatch(first, second);
    if (at < 0 || at == first.length || at == second.length) {
      return 2 * Math.min(first.length, second.length);
    }
    return 2 * at + (at(first, 2 * at) == at(second, 2 * at) ? 1 : 0);
  }

  public static int at(byte[] bytes, int index) {
    int both = bytes[index >>> 1];
    return ((index & 1) == 0 ? both >>> 4 : both) & 0xf;
  }

  public int length() {
    return length;
  }

  public int packedLength() {
    return (length + 1) / 2;
  }

  public int at(int index) {
    return at(bytes, start + index);
  }

  Nibbles first(int count) {
    return new Nibbles(bytes, start, count);
  }

  Nibbles from(int index) {
    return new Nibbles(bytes, start + index, length - index);
  }

  /** How many of these nibbles, from the first, the key has from its nibble {@code depth} on. */
  public int match(byte[] key, int depth) {
    int limit = Math.min(length, 2 * key.length - depth);
    int matched = 0;
    if (limit > 8 && ((start ^ depth) & 1) == 0 && at(0) == at(key, depth)) {
      matched = start & 1;
      int here = (start + matched) / 2;
      int there = (depth + matched) / 2;
      int whole = (limit - matched) / 2;
      int differs = Arrays.mismatch(bytes, here, here + whole, key, there, there + whole);
      matched += 2 * (differs < 0 ? whole : differs);
    }
    while (matched < limit && at(matched) == at(key, depth + matched)) {
      matched++;
    }
    return matched;
  }

  /** The least key that starts with these nibbles. */
  public byte[] firstKey() {
    byte[] key = new byte[packedLength()];
    copyTo(key, 0);
    return key;
  }

  /** The least key above all that start with them, if there is one. */
  public byte @Nullable [] endKey() {
    return TrieCursor.endOfPrefix((length % 2 == 0 ? this : join(0xf, EMPTY)).firstKey());
  }

  /** These nibbles, then one, then the rest. */
  public Nibbles join(int nibble, Nibbles rest) {
    int total = length + 1 + rest.length;
    int padding = total & 1;
    byte[] joined = new byte[(total + 1) / 2];
    copyTo(joined, padding);
    set(joined, padding + length, nibble);
    rest.copyTo(joined, padding + length + 1);
    return new Nibbles(joined, padding, total);
  }

  /** T2: two nibbles a byte, after a zero nibble if their count is odd. Gives the end. */
  public int pack(byte[] target, int offset) {
    if ((length & 1) == 1) {
      target[offset] = 0;
    }
    copyTo(target, 2 * offset + (length & 1));
    return offset + packedLength();
  }

  /** Writes these nibbles over the target's, from its nibble {@code index} on. */
  void copyTo(byte[] target, int index) {
    int done = 0;
    if (length > 2 && ((start ^ index) & 1) == 0) {
      set(target, index, at(0));
      done = start & 1;
      int whole = (length - done) / 2;
      System.arraycopy(bytes, (start + done) / 2, target, (index + done) / 2, whole);
      done += 2 * whole;
    }
    for (; done < length; done++) {
      set(target, index + done, at(done));
    }
  }

  static void set(byte[] target, int index, int nibble) {
    int both = target[index >>> 1];
    both = (index & 1) == 0 ? nibble << 4 | (both & 0x0f) : (both & 0xf0) | nibble;
    target[index >>> 1] = (byte) both;
  }
}
