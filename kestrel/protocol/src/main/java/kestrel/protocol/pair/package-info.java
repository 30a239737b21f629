/**
 * What a node and its signer say to each other (G1).
 *
 * <p>A node never asks for a signature and waits. It says what it <em>wishes</em> to sign and goes
 * on, and the signer tells both its nodes what it did sign, which may be the partner's wish.
 */
package kestrel.protocol.pair;
