/**
 * Transactions that wait for a block (spec X7, X11).
 *
 * <p>The host cannot read a transaction, so it asks the program for its sender, nonce and priority.
 * A sender's transactions form a queue: those whose nonces follow on from the account's are
 * <i>ready</i>, and those behind a gap are <i>future</i>. An author takes the ready ones, highest
 * priority first: see {@link kestrel.txpool.Fronts}.
 *
 * <p>A transaction pays only when a block holds it, so room goes to what is surest to pay: see
 * {@link kestrel.txpool.EvictionOrder}.
 *
 * <p>Each transaction has one {@link kestrel.txpool.KnownTransaction}, which says whether it is
 * pooled, which recent block holds it, and whether it is kept. The pool is a cache, and may drop
 * anything. What a client was promised (R5) is kept by its {@link kestrel.txpool.PoolFollower}.
 *
 * <p>Nothing here can cause a fork. A block is judged by executing it, whatever the pool believed.
 */
package kestrel.txpool;
