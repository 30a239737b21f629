/**
 * Hashes, keys and signatures (spec E3 and E7).
 *
 * <p>Ed25519 libraries disagree about signatures made with small-order or oddly encoded points, and
 * between two clients such a disagreement is a fork. Tessera follows ZIP-215, which accepts
 * everything that any of them accepts. So a fast library's "yes" is final, and only its "no" needs
 * the exact, slower check.
 */
package kestrel.crypto;
