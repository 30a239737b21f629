/**
 * Transactions that wait for a block (spec X7).
 *
 * <p>The host cannot read a transaction, so it asks the program for its sender, nonce and priority.
 * A sender's transactions form a queue: those whose nonces follow on from the account's are
 * <i>ready</i>, and those behind a gap are <i>future</i>. An author takes the ready ones, highest
 * priority first and otherwise oldest first, which is what keeps the longest wait short.
 *
 * <p>Nothing here can cause a fork. A block is judged by executing it, whatever the pool believed.
 */
package kestrel.execution.pool;
