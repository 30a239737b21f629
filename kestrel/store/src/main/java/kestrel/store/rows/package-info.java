/**
 * The trie on disk, cut into <i>rows</i>: one branch near the top, or a whole small subtree near
 * the bottom.
 *
 * <p>A row is written once, under a number that is never used again, so a state is just the number
 * of its top row and a cache cannot be stale. {@link kestrel.store.rows.RowStore} turns a block's
 * changes into new rows, {@code RowCache} keeps the busy ones in memory, and {@code DiskRows}
 * decides where they are written, whole or as a {@code Patch}.
 */
package kestrel.store.rows;
