/**
 * The state trie (spec/protocol/trie.md): a map from keys to values whose every part is named by a
 * hash.
 *
 * <p>Start at {@link kestrel.trie.State}. A state is only a {@link kestrel.trie.Subtree}: a
 * reference, and a way to open the {@link kestrel.trie.TrieNode} behind it. Opening may follow a
 * pointer, look in a proof or read a disk, and no algorithm here knows which. So the lookup, the
 * cursor and the update that run on the database are the ones that run on a witness.
 *
 * <p>Nodes never change. An update makes new nodes along the paths to the changed keys and shares
 * the rest, telling a {@link kestrel.trie.NodeSink} what it made and what it replaced. Each
 * algorithm opens as few nodes as it can, because a witness holds no spare ones (X8).
 */
package kestrel.trie;
