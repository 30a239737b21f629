/**
 * Joining without history (spec N11).
 *
 * <p>Each set's last justification names the next set, so a few kilobytes for each set lead from
 * genesis to a recent finalized header, the <i>pivot</i>. Its state root then makes every answer
 * check itself: a range of keys arrives as trie nodes, and is believed only as far as they hash up
 * to that root. So ranges can come from anyone, in any order, and a liar wastes only time.
 */
package kestrel.node.join;
