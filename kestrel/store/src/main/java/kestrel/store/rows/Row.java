package kestrel.store.rows;

import java.util.Arrays;

/**
 * A row's bytes, where they lie. Once the update that makes it has ended, nobody writes to that
 * part of the array.
 *
 * @param isPatched whether the disk holds it as a {@link Patch}, whose head then follows its bytes
 */
record Row(byte[] bytes, int start, int length, boolean isPatched) {
  static Row of(byte[] bytes) {
    return new Row(bytes, 0, bytes.length, false);
  }

  /** How much of its array such a row takes. */
  static int extent(int length, boolean isPatched) {
    return length + (isPatched ? Patch.headBytes(length) : 0);
  }

  int extent() {
    return extent(length, isPatched);
  }

  int end() {
    return start + length;
  }

  byte[] toBytes() {
    return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, end());
  }
}
