package kestrel.execution;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.trie.Changes;
import kestrel.trie.State;
import kestrel.trie.Subtree;
import org.jspecify.annotations.Nullable;

/**
 * One state, remembering what was read from it, so that the thread that executes a block need not
 * walk the trie again behind those that ran ahead. It lasts for one block, and so cannot go stale.
 */
final class FetchedState implements State {
  private static final int MAX_KEYS = 16_384;
  private static final int MAX_VALUE_BYTES = 512;

  private final State state;
  private final Map<StorageKey, Optional<byte[]>> values;

  FetchedState(State state, int expectedKeys) {
    this.state = state;
    this.values = new ConcurrentHashMap<>(Math.min(expectedKeys, MAX_KEYS));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    StorageKey hashed = new StorageKey(key);
    Optional<byte[]> known = values.get(hashed);
    if (known != null) {
      return known.orElse(null);
    }
    byte[] value = state.get(key);
    if ((value == null || value.length <= MAX_VALUE_BYTES) && values.size() < MAX_KEYS) {
      values.put(hashed, Optional.ofNullable(value));
    }
    return value;
  }

  @Override
  public @Nullable Subtree top() {
    return state.top();
  }

  @Override
  public State apply(Changes changes) {
    return state.apply(changes);
  }

  @Override
  public State checked() {
    return state.checked();
  }
}
