/**
 * Moving a whole state between nodes, a range of keys at a time (spec N10).
 *
 * <p>{@link kestrel.trie.range.StateRange} proves that a range has exactly these pairs under a
 * root, so a joining node need not trust the peer that sent it. The chain moves on meanwhile, and
 * {@link kestrel.trie.range.RangeRepair} brings a range that is already held up to a newer root.
 */
package kestrel.trie.range;
