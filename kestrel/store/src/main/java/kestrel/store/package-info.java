/**
 * Blocks and states on disk. Start at {@link kestrel.store.Store}.
 *
 * <p>The trie is cut into <b>rows</b>: one branch near the top, or a whole small subtree with its
 * values near the bottom. A row is written once, under a number that is never used again, and its
 * parent points to it by that number. So a state is just the number of its top row. Every block's
 * state, final or not, old or new, is read the same way and as quickly; a reorg undoes nothing; and
 * a cache cannot be stale, since a number never comes to mean something else.
 *
 * <p>A block's <b>layer</b> is the rows that it added and a list of those that it replaced.
 * Finality deletes the added rows of the forks that lost. Pruning, later, deletes the rows that the
 * winner replaced. A reader that was too slow finds a row missing, never changed.
 *
 * <p>A full block's rows go into a file of their own, and not through the database, whose
 * compactions would copy them many times over: see {@code DiskRows}. Most are written as a {@code
 * Patch} on an earlier row, which is then replaced only along with the last patch on it.
 *
 * <p>There are two databases, so that a vote's sync does not wait for a block's megabytes of rows.
 * The chain's says which block is final, and is written only once that block's rows are durable.
 * The state's follows behind, and catches up at the next start if it was interrupted.
 */
package kestrel.store;
