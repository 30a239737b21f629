/**
 * Finality, in the manner of GRANDPA (spec F): counting votes, and acting on a quorum.
 *
 * <h2>The problem</h2>
 *
 * <p>Authors make a tree of blocks, and validators see different parts of it at any moment. They
 * must agree on a chain that will never be given up, while up to f of the n members lie and
 * messages take any time. A <i>quorum</i> is t = n - f members, with n above 3f. Any two quorums
 * share more than f members, and so an honest one. Everything here rests on that.
 *
 * <h2>A vote is for a chain</h2>
 *
 * <p>A vote names one block, and backs all its ancestors too. So members with different heads still
 * agree on the part that they share. Take four members, of which three are a quorum:
 *
 * <pre>
 *   F -- A -- B -- C      prevotes: C, C, B, D
 *          \
 *           D
 * </pre>
 *
 * <p>C has two supporters, B three and A four. The highest block that a quorum supports is B, the
 * round's <i>ghost</i>. One round can thus finalize many blocks, which is how finality catches up
 * after a stall.
 *
 * <h2>A round</h2>
 *
 * <ol>
 *   <li>Each member <i>prevotes</i> its best chain.
 *   <li>Once it sees a ghost, and waiting would not show a higher one, it <i>precommits</i> that.
 *   <li>A block that a quorum's precommits back is final. Those precommits are its
 *       <i>justification</i>, which anyone can check without having followed the round.
 * </ol>
 *
 * <p>The prevotes make sure that honest precommits of one round all lie on one chain: ghosts on two
 * forks would need an honest member in both quorums.
 *
 * <h2>From one round to the next</h2>
 *
 * <p>A node may leave a round without learning that another has finalized a block in it. So it
 * works out the highest block that could still get a quorum of precommits, given those that it has
 * seen: the round's <i>estimate</i>. The round is <i>completable</i> once no vote that has yet to
 * arrive can raise the estimate. In the next round the node votes only for that block or its
 * descendants, and so for all that anyone may have finalized. No clock appears in this argument.
 * Timers only decide how long a node waits for a better vote.
 *
 * <p>A member that signs two votes of one kind in a round is an <i>equivocator</i>, and counts as
 * supporting every block. Nodes that saw its votes in different orders then still count alike.
 *
 * <h2>The code</h2>
 *
 * <p>{@link kestrel.engine.grandpa.VotePool} holds the votes, in a {@code Tally} for each round and
 * kind. {@code VoteGraph} reads a tally against the block tree, and {@link
 * kestrel.engine.grandpa.RoundState} gives the ghost, the estimate, and whether the round is
 * completable. A node can learn that a block is decided before it has executed it, so {@link
 * kestrel.engine.grandpa.Finalizer} first <i>marks</i> the block. It makes it final once it is
 * found valid, and stops the node if it is rejected.
 *
 * <p>When this node's own keys vote is decided by {@code Voter}, in {@code validator}. {@code
 * ConsensusRules} has the order in which all these steps are tried (F9).
 */
package kestrel.engine.grandpa;
