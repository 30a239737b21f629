/**
 * A node whose keys a signer holds, perhaps beside a partner of another client (G1 to G9, G13).
 *
 * <p>{@link kestrel.pair.partner.RemoteKeys} turns each order to sign into a wish. The rest is what
 * a node owes its partner. {@code PartnerWishes} judges the partner's wishes, and {@code Asks} gets
 * from the partner whatever that takes. {@code Drafting} leaves building to one node of the two,
 * until its blocks are late, short or refused.
 *
 * <p>The rules of claims are those of any node. {@code RemoteClaims} stands in for the secret that
 * they need, by asking the signer.
 *
 * <p>If the two disagree on a transaction, nobody knows which is right, but both accept the chain
 * without it. So {@code Screen} tries pooled transactions on both nodes, in small blocks that are
 * never sealed, and only those that pass go into drafts.
 */
package kestrel.pair.partner;
