package kestrel.store.rows;

import java.util.Arrays;

/** A row's bytes, where they lie. Nobody writes to that part of the array. */
record Row(byte[] bytes, int start, int length) {
  static Row of(byte[] bytes) {
    return new Row(bytes, 0, bytes.length);
  }

  byte[] toBytes() {
    return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, start + length);
  }
}
