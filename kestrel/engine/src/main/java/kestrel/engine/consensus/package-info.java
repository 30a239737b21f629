/**
 * The spec's rules B, F, D and S, joined into one state machine that knows nothing of peers.
 *
 * <p>{@link kestrel.engine.consensus.Consensus} only takes inputs in. Then {@code ConsensusRules}
 * fires the first rule of F9's list that applies, again and again until none does. Both clients
 * follow that list in the same order, which is why a script can compare their votes byte for byte.
 * Read {@code ConsensusRules} first: it is the whole protocol in one list.
 *
 * <p>{@code ConsensusParts} builds the parts that the rules call, and {@link
 * kestrel.engine.consensus.ConsensusView} answers questions about them. A node and a script run the
 * same parts and rules. A node adds {@code RunningPolicy}, which the spec keeps out of scripts
 * (C5).
 */
package kestrel.engine.consensus;
