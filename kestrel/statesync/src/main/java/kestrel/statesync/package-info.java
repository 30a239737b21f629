/**
 * Joining without history (spec N11).
 *
 * <p>Each set's last justification names the next set, so a few kilobytes for each set lead from
 * genesis to a recent finalized header, the <i>pivot</i>. Its state root then makes every answer
 * check itself: a range of keys arrives as trie nodes, and is believed only as far as they hash up
 * to that root. So ranges can come from anyone, in any order, and a liar wastes only time.
 *
 * <p>A <i>sweep</i> passes once over all keys. Peers keep a state for only 256 blocks, so a slow
 * sweep may have to go on at a later pivot, and then ends with a patchwork of several states. That
 * has the wrong root, so another sweep follows. It is far shorter, because each answer also shows
 * the hashes of the subtrees beside its path, and those that the patchwork has already are skipped.
 * The join ends only when the root of what is held is the pivot's.
 */
package kestrel.statesync;
