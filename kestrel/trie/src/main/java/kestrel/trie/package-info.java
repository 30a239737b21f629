/** The state trie: nodes, roots and proofs. */
package kestrel.trie;
