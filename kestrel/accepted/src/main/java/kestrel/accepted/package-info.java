/**
 * What this node has accepted for clients, its own or a peer's, and must keep until finality
 * decides it (spec R2, R5).
 *
 * <p>The pool is a cache, and may drop anything. So each sender and nonce has one {@link
 * kestrel.accepted.NonceRecord} beside it, which holds all the rivals that were taken, and whose
 * leader is offered to the pool again whenever it is not there. A reorg can undo whatever the head
 * says of a payment, so only finality closes a record.
 *
 * <p>{@link kestrel.accepted.AcceptedTransactions} is the way in. {@code Acceptance} decides what
 * enters a record, within the {@code AcceptedRoom} and the {@code WaitLimit}. Whatever comes back,
 * from the node's accepted file, an export or a keeper, does so through its {@code restore}.
 */
package kestrel.accepted;
