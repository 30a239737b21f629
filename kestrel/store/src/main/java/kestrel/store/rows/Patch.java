package kestrel.store.rows;

import static kestrel.store.rows.RowNode.i64;
import static kestrel.store.rows.RowNode.putI64;

import java.util.Arrays;

/**
 * A row as its difference from an earlier one of the same length, its <i>base</i>. A payment alters
 * about a twentieth of each row on its path, so this is what most rows are written as.
 *
 * <pre>
 * i64 the base's id
 * a mask, with a bit for each word of eight bytes: set if it may differ from the base's
 * those words
 * </pre>
 *
 * The first two are the head. A base is never a patch, so a row costs two reads at most. Instead a
 * patch holds all that has changed since its base, until the row is cheaper written whole. A last
 * word that the row does not fill starts early.
 */
final class Patch {
  /**
   * Each change adds about 50 bytes to a patch. Writing the whole row costs least overall once the
   * patch's square has reached twice that, times the row's length.
   */
  private static final int TWICE_THE_GROWTH = 100;

  private Patch() {}

  static int headBytes(int rowLength) {
    return Long.BYTES + maskBytes(rowLength);
  }

  private static int maskBytes(int rowLength) {
    return Math.ceilDiv(rowLength, Byte.SIZE * Long.BYTES);
  }

  /** {@link NewRows#NO_ROW} unless it is patched. */
  static long baseOf(Row row) {
    return row.isPatched() ? i64(row.bytes(), row.end()) : NewRows.NO_ROW;
  }

  static long baseOf(byte[] patch) {
    return i64(patch, 0);
  }

  /** A mask to go on from, for a successor of this row. */
  static byte[] maskAfter(Row row) {
    return row.isPatched()
        ? Arrays.copyOfRange(row.bytes(), row.end() + Long.BYTES, row.start() + row.extent())
        : new byte[maskBytes(row.length())];
  }

  /** Notes that some bytes of the row, at least one, may change. */
  static void mark(byte[] mask, int at, int count) {
    for (int word = at >>> 3; word <= (at + count - 1) >>> 3; word++) {
      mask[word >>> 3] |= (byte) (1 << (word & 7));
    }
  }

  /** Notes the words that would change if these bytes were written at this place in the row. */
  static void markDifferences(byte[] mask, Row row, int at, byte[] bytes) {
    int start = row.start() + at;
    for (int from = 0; from < bytes.length; ) {
      int same =
          Arrays.mismatch(
              bytes, from, bytes.length, row.bytes(), start + from, start + bytes.length);
      if (same < 0) {
        return;
      }
      mark(mask, at + from + same, 1);
      from = ((at + from + same) | 7) + 1 - at;
    }
  }

  static boolean isWorthIt(byte[] mask, int rowLength) {
    long bytes = 0;
    for (byte bits : mask) {
      bytes += (long) Long.BYTES * Integer.bitCount(Byte.toUnsignedInt(bits));
    }
    return 2 * (headBytes(rowLength) + bytes) <= rowLength
        && bytes * bytes <= (long) TWICE_THE_GROWTH * rowLength;
  }

  static void writeHead(Row row, long base, byte[] mask) {
    putI64(row.bytes(), row.end(), base);
    System.arraycopy(mask, 0, row.bytes(), row.end() + Long.BYTES, mask.length);
  }

  /** Writes a patched row's patch, which is shorter than the row, and gives its end. */
  static int write(Row row, byte[] out, int start) {
    int head = headBytes(row.length());
    System.arraycopy(row.bytes(), row.end(), out, start, head);
    int at = start + head;
    for (int group = 0; group < head - Long.BYTES; group++) {
      for (int bits = out[start + Long.BYTES + group] & 0xff; bits != 0; bits &= bits - 1) {
        putI64(out, at, i64(row.bytes(), row.start() + firstWord(group, bits, row.length())));
        at += Long.BYTES;
      }
    }
    return at;
  }

  static Row apply(byte[] patch, byte[] base) {
    int head = headBytes(base.length);
    byte[] bytes = Arrays.copyOf(base, base.length + head);
    System.arraycopy(patch, 0, bytes, base.length, head);
    int at = head;
    for (int group = 0; group < head - Long.BYTES; group++) {
      for (int bits = patch[Long.BYTES + group] & 0xff; bits != 0; bits &= bits - 1) {
        putI64(bytes, firstWord(group, bits, base.length), i64(patch, at));
        at += Long.BYTES;
      }
    }
    return new Row(bytes, 0, base.length, true);
  }

  /** Where in the row the word of the lowest set bit starts. */
  private static int firstWord(int group, int bits, int rowLength) {
    int word = group * Byte.SIZE + Integer.numberOfTrailingZeros(bits);
    return Math.min(word * Long.BYTES, rowLength - Long.BYTES);
  }
}
