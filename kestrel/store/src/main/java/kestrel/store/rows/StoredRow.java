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
 */
final class StoredRow {
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private StoredRow() {}

  static int maxLength(byte[] row) {
    return HEAD_BYTES + row.length + row.length / 64 + 1;
  }

  /** Appends to a little-endian buffer. */
  static void write(long id, byte[] row, ByteBuffer out) {
    int start = out.position();
    out.putInt(0).putInt(row.length);
    ByteBuffer in = ByteBuffer.wrap(row).order(ByteOrder.LITTLE_ENDIAN);
    int words = row.length / Long.BYTES;
    int at = out.position();
    for (int group = 0; group < words; group += Byte.SIZE) {
      int maskAt = at++;
      int mask = 0;
      for (int bit = 0; bit < Math.min(Byte.SIZE, words - group); bit++) {
        long word = in.getLong((group + bit) * Long.BYTES);
        if (word != 0) {
          mask |= 1 << bit;
          out.putLong(at, word);
          at += Long.BYTES;
        }
      }
      out.put(maskAt, (byte) mask);
    }
    out.position(at).put(row, words * Long.BYTES, row.length % Long.BYTES);
    out.putInt(start, checksum(id, out.slice(start, out.position() - start)));
  }

  /** Whether the buffer, from zero to its limit, is this row as it was written. */
  static boolean isIntact(long id, ByteBuffer stored) {
    return stored.limit() >= HEAD_BYTES
        && stored.order(ByteOrder.LITTLE_ENDIAN).getInt(0) == checksum(id, stored);
  }

  /** Null unless it {@link #isIntact}. */
  static byte @Nullable [] read(long id, ByteBuffer stored) {
    if (!isIntact(id, stored)) {
      return null;
    }
    byte[] row = new byte[stored.getInt(Integer.BYTES)];
    ByteBuffer out = ByteBuffer.wrap(row).order(ByteOrder.LITTLE_ENDIAN);
    int words = row.length / Long.BYTES;
    int at = HEAD_BYTES;
    for (int group = 0; group < words; group += Byte.SIZE) {
      for (int mask = Byte.toUnsignedInt(stored.get(at++)); mask != 0; mask &= mask - 1) {
        out.putLong((group + Integer.numberOfTrailingZeros(mask)) * Long.BYTES, stored.getLong(at));
        at += Long.BYTES;
      }
    }
    stored.get(at, row, words * Long.BYTES, row.length % Long.BYTES);
    return row;
  }

  private static int checksum(long id, ByteBuffer stored) {
    CRC32C crc = new CRC32C();
    crc.update(stored.slice(Integer.BYTES, stored.limit() - Integer.BYTES));
    return (int) crc.getValue() ^ Long.hashCode(id);
  }
}
