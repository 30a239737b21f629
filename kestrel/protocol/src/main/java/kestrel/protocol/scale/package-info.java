/**
 * SCALE, the encoding of all that is hashed, signed or sent (spec E).
 *
 * <p>Integers are little-endian, and a list is its length in a compact form and then its items.
 * Each value has exactly one encoding: {@link kestrel.protocol.scale.ScaleReader} refuses any
 * other, or one block could have two hashes.
 */
package kestrel.protocol.scale;
