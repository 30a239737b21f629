/**
 * The events of finalized blocks (R6), which outlive their states.
 *
 * <p>A program writes a block's events into its state, so nothing is stored for a block that still
 * has one, nor on an archive. Just before a state is pruned, its events are copied to a file, which
 * goes when the bodies do. No import and no finalizing waits for that.
 */
package kestrel.store.events;
