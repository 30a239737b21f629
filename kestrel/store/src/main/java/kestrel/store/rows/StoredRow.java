package kestrel.store.rows;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A row as a file holds it. Hashes do not compress, but balances are mostly zero bytes, so words of
 * zeros are left out, which costs little more than copying.
 *
 * <pre>
 * u32 CRC-32C of the rest, exclusive-or a fold of the row's id
 * u32 the row's length
 * for each eight words of eight bytes: a byte whose set bits are the words that follow
 * the bytes that fill no word
 * </pre>
 *
 * A {@link Patch} has {@link #PATCH} for a length, and then its bytes as they are.
 *
 * @param bytes the row, or its patch
 */
record StoredRow(byte[] bytes, boolean isPatch) {
  private static final int HEAD_BYTES = 2 * Integer.BYTES;
  private static final int PATCH = -1;

  static int maxLength(Row row) {
    return HEAD_BYTES + row.length() + row.length() / 64 + 1;
  }

  /** Fills a little-endian buffer on the heap, from zero to its new limit. */
  static ByteBuffer write(long id, Row row, ByteBuffer out) {
    byte[] array = out.array();
    out.clear().limit(row.isPatched() ? Patch.write(row, array, HEAD_BYTES) : pack(row, array));
    out.putInt(Integer.BYTES, row.isPatched() ? PATCH : row.length());
    return out.putInt(0, checksum(id, out));
  }

  /** Which words are zero cannot be foreseen, so there is no branch on it. */
  private static int pack(Row row, byte[] out) {
    int words = row.length() / Long.BYTES;
    int at = HEAD_BYTES;
    for (int group = 0; group < words; group += Byte.SIZE) {
      int maskAt = at++;
      int mask = 0;
      for (int bit = 0, count = Math.min(Byte.SIZE, words - group); bit < count; bit++) {
        long word = RowNode.i64(row.bytes(), row.start() + (group + bit) * Long.BYTES);
        int isKept = (int) ((word | -word) >>> 63);
        RowNode.putI64(out, at, word);
        mask |= isKept << bit;
        at += isKept * Long.BYTES;
      }
      out[maskAt] = (byte) mask;
    }
    int rest = row.length() % Long.BYTES;
    System.arraycopy(row.bytes(), row.end() - rest, out, at, rest);
    return at + rest;
  }

  /** Whether the buffer, from zero to its limit, is this row as it was written. */
  static boolean isIntact(long id, ByteBuffer stored) {
    return stored.limit() >= HEAD_BYTES
        && stored.order(ByteOrder.LITTLE_ENDIAN).getInt(0) == checksum(id, stored);
  }

  /** Null unless it {@link #isIntact}. */
  static @Nullable StoredRow read(long id, ByteBuffer stored) {
    if (!isIntact(id, stored)) {
      return null;
    }
    if (stored.getInt(Integer.BYTES) == PATCH) {
      byte[] patch = new byte[stored.limit() - HEAD_BYTES];
      stored.get(HEAD_BYTES, patch);
      return new StoredRow(patch, true);
    }
    byte[] row = new byte[stored.getInt(Integer.BYTES)];
    int words = row.length / Long.BYTES;
    int at = HEAD_BYTES;
    for (int group = 0; group < words; group += Byte.SIZE) {
      for (int mask = Byte.toUnsignedInt(stored.get(at++)); mask != 0; mask &= mask - 1) {
        RowNode.putI64(
            row, (group + Integer.numberOfTrailingZeros(mask)) * Long.BYTES, stored.getLong(at));
        at += Long.BYTES;
      }
    }
    stored.get(at, row, words * Long.BYTES, row.length % Long.BYTES);
    return new StoredRow(row, false);
  }

  private static int checksum(long id, ByteBuffer stored) {
    CRC32C crc = new CRC32C();
    crc.update(stored.slice(Integer.BYTES, stored.limit() - Integer.BYTES));
    return (int) crc.getValue() ^ Long.hashCode(id);
  }
}
