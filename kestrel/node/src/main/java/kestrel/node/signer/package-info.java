/**
 * {@code kestrel signer}: the sockets, clock and status page around {@link
 * kestrel.signer.PairSigner}. It is the one part that the two nodes of a pair share, so it has no
 * chain, executes nothing, and talks to nobody but them.
 */
package kestrel.node.signer;
