/**
 * A node's connection to its signer. It has the thread and the socket that {@link
 * kestrel.pair.partner.RemoteKeys} may not, and turns what the signer sends into events for the
 * engine.
 */
package kestrel.pair.link;
