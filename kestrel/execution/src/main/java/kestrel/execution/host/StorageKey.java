package kestrel.execution.host;

import java.util.Arrays;
import kestrel.trie.State;

/**
 * A key for a hash table. It is comparable so that keys chosen to collide make a tree, not a list.
 */
public record StorageKey(byte[] bytes, int hash) implements Comparable<StorageKey> {
  public StorageKey(byte[] bytes) {
    this(bytes, Arrays.hashCode(bytes));
  }

  @Override
  public int compareTo(StorageKey other) {
    return State.KEY_ORDER.compare(bytes, other.bytes);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof StorageKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
