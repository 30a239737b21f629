/**
 * The messages of the wire protocol (spec N2).
 *
 * <p>A message is a tag byte and then its fields. {@link kestrel.protocol.wire.Tag} is the spec's
 * table: it gives each message its number, its lane and its decoder. Small and urgent messages
 * travel in one lane and bulky ones in the other, so that a vote never waits behind a block.
 *
 * <p>Decoding checks shape and limits only. Whether a signature is good, or a bitmap fits the
 * current set, takes knowledge of the chain, and is for consensus to say.
 */
package kestrel.protocol.wire;
