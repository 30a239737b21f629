/**
 * Which chain is best, what is final, and what this node should sign: the spec's rules B, F, D and
 * S as one state machine, {@link kestrel.engine.consensus.Consensus}, with no I/O, clock or
 * threads.
 *
 * <p>Blocks grow as a tree on F, the last final one. {@code Placement} lets headers in, {@code
 * BlockTree} holds the live ones and knows the head, and {@code Authoring} adds this node's own.
 *
 * <p>Finality runs beside that, in rounds of two votes. A vote names a block and so backs its whole
 * chain, which lets members with different heads agree on the part that they share. {@code
 * HeldVotes} keeps the votes, {@code Count} reads one kind of them against the tree, {@code
 * RoundView} draws a round's conclusions, and {@code Voting} acts on them. A block with a quorum of
 * precommits is marked, and {@code Finalizing} makes it F once it is known to be valid.
 *
 * <p>{@code OwnKeys} decides when a key that has just started may vote again. Nothing is signed
 * here: {@code Writes} sends orders to the signer, after the disk has what the vote depends on.
 *
 * <p>{@link kestrel.engine.Engine} adds the wire protocol of {@code net} to all this, and is what a
 * node or the simulator drives: each {@code Event} goes in, and a list of {@code Effect}s comes
 * out.
 */
package kestrel.engine;
