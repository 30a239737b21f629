/**
 * The things that nodes exchange, and their bytes (spec E1 to E8).
 *
 * <p>SCALE has no field names and no padding: a value is its fields, one after another. Every value
 * here has exactly one encoding, and the decoders refuse all others, because a hash or signature
 * over a second spelling would be a second identity for the same thing. Bad bytes always give a
 * {@link kestrel.protocol.scale.DecodeException}, and no decoder allocates more than its input
 * could fill.
 *
 * <p>The spec's {@code u32} and {@code u64} are Java {@code long}s. Arrays that these types hand
 * out are shared and must not be changed.
 */
package kestrel.protocol;
