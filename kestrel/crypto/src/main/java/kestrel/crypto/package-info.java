/**
 * Hashes, keys and signatures (spec E3 and E7).
 *
 * <p>Ed25519 libraries disagree about signatures made with small-order or oddly encoded points, and
 * between two clients such a disagreement is a fork. Tessera follows ZIP-215, which accepts
 * everything that any of them accepts. So the fastest library's "yes" is final. Its "no" goes to
 * one that has ZIP-215's equation, and only points that are themselves odd need the slowest check.
 *
 * <p>No library checks signatures in batches, so {@link kestrel.crypto.SignatureBatch} gives those
 * to a curve of our own, in vector lanes: see {@link kestrel.crypto.LaneVerifier}.
 */
package kestrel.crypto;
