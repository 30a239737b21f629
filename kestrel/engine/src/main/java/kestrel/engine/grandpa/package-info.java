/**
 * Finality, in the manner of GRANDPA (spec F): counting votes, and acting on a quorum.
 *
 * <p>Validators vote in rounds, first a prevote and then a precommit. A vote names a block and so
 * backs its whole chain, which lets validators with different heads agree on the part that they
 * share. {@link kestrel.engine.grandpa.VotePool} keeps the votes, {@code VoteGraph} reads one kind
 * of them against the block tree, and {@link kestrel.engine.grandpa.RoundState} draws a round's
 * conclusions. A block with a quorum of precommits is marked, and {@link
 * kestrel.engine.grandpa.Finalizer} makes it final once it is known to be valid.
 *
 * <p>When this node's own keys vote is decided in {@code validator}.
 */
package kestrel.engine.grandpa;
