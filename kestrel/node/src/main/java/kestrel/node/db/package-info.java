/**
 * {@code kestrel db}: looks at, checks, and copies a stopped node's chain.
 *
 * <p>A file of blocks is trusted no more than a peer. Importing one checks each seal, executes each
 * block, and finalizes only on a valid justification.
 */
package kestrel.node.db;
