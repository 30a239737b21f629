/**
 * Keys and the signing log: the only module that can sign.
 *
 * <p>A validator that signs two votes for one round, or two blocks for one slot, is faulty. So
 * {@link kestrel.signer.Signer} checks each order against the key's log, whatever consensus
 * believes, and has the log synced before a signature leaves (S3, S4).
 *
 * <p>A log restored from a backup looks just like a current one. The {@code Mirror}, a whole copy
 * that is kept in another place, gives it back what it has forgotten (S10). {@link
 * kestrel.signer.SlashingProtection} holds both, and is also what an operator's commands act on
 * (S11).
 *
 * <p>The same guard and log serve a pair, in a process of its own: see {@code kestrel.pair.signer}.
 */
package kestrel.signer;
