package kestrel.execution.host;

import kestrel.crypto.Hash;
import kestrel.trie.PathShape;
import org.jspecify.annotations.Nullable;

/**
 * What a walk to a key found in the state with this root. It is never a guess.
 *
 * @param isRead whether the value is known too. Only then does null mean that there is none.
 */
public record KnownKey(
    Hash root, StorageKey key, PathShape path, boolean isRead, byte @Nullable [] value) {}
