package kestrel.trie;

import org.jspecify.annotations.Nullable;

/** A key's value, or null if it has none, and how many nodes are on its path (T5). */
public record Reading(byte @Nullable [] value, int pathNodes) {}
