/**
 * Carries messages between nodes (spec N1 and N2), and decides nothing about them.
 *
 * <p>A connection is TCP under mutual TLS 1.3. No authority vouches for a certificate: its Ed25519
 * key simply is the node's {@link kestrel.transport.Identity}. Inside, messages are cut into frames
 * of two lanes, and the urgent lane always goes first, so a vote overtakes a half-sent block.
 *
 * <p>{@link kestrel.transport.Transport} turns all this into the engine's events. Whom to dial and
 * whom to drop is the engine's choice; the transport only protects the process. It stops reading
 * from a peer whose messages the engine has not yet handled, and closes a connection that breaks
 * the framing, does not read, or holds the most when buffers run short.
 *
 * <p>{@link kestrel.pair.link.SignerLink} is a separate connection, to the signer of a node that
 * has one (G1).
 *
 * <p>For peers, one thread does all I/O and owns all state. Strangers and vetted peers each have a
 * {@link kestrel.transport.Share}: a part of that thread's time, memory for buffers, and a worker
 * for the slow work, which is handshakes and decoding large messages. {@link
 * kestrel.transport.Inflow} charges a connection to its share before TLS sees a byte.
 */
package kestrel.transport;
