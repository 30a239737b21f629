/**
 * Which blocks have a state, and when a state's rows may be deleted.
 *
 * <p>A block's <i>layer</i> is the rows that it added and a list of those that it replaced. {@link
 * kestrel.store.state.StateStore} keeps a layer for each valid block, and at finality deletes the
 * added rows of the forks that lost. {@code StatePruner} later deletes the rows that old blocks
 * replaced.
 */
package kestrel.store.state;
