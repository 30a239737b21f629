/**
 * Joins the transaction pool to the engine and to the disk. Peers' transactions go in, and gossip
 * hears of whatever enters or leaves.
 *
 * <p>A client's transaction is saved in a file here, and copied to a peer, its keeper, before the
 * client is told that it is accepted (R5). The list of keepers lies outside the data folder, so
 * that a node that loses the folder knows whom to ask.
 */
package kestrel.node.pool;
