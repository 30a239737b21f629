package kestrel.trie;

import java.util.Arrays;
import java.util.Comparator;
import kestrel.crypto.Hex;

/** A key and its value. The arrays are shared, and nobody may write to them. */
public record KeyValue(byte[] key, byte[] value) {
  public static final Comparator<KeyValue> BY_KEY =
      Comparator.comparing(KeyValue::key, State.KEY_ORDER);

  @Override
  public boolean equals(Object other) {
    return other instanceof KeyValue pair
        && Arrays.equals(key, pair.key)
        && Arrays.equals(value, pair.value);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(key);
  }

  @Override
  public String toString() {
    return Hex.encode(key) + "=" + Hex.encode(value);
  }
}
