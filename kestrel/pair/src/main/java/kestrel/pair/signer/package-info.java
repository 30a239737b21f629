/**
 * A signer that serves one node, or a pair (G8 to G13).
 *
 * <p>It has two halves. The {@code Scheduler} passes wishes and answers between the nodes, and
 * decides which wishes have been agreed. It has no key and no log, so no mistake in it can sign
 * anything twice. {@link kestrel.pair.signer.PairSigner} takes what it has approved to the same
 * {@link kestrel.signer.Signer} that guards a node's own keys.
 *
 * <p>The hard question is when to stop waiting for a node. {@code Presence} answers it with a
 * credit of time, which a node spends only by being silent or by waiting for its own work. A node
 * that disagrees spends none, so it is never taken for a slow one.
 *
 * <p>The signer has no chain, so each node judges for itself whether another process has the key.
 * {@code ClaimDesk} does the part of that which takes the key's claim secret.
 */
package kestrel.pair.signer;
