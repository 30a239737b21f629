/**
 * What validators sign about finality, and the proofs made from it (spec F, S7).
 *
 * <p>A {@link kestrel.protocol.vote.Ballot} names a block in one round, and a {@link
 * kestrel.protocol.vote.Vote} is a signed ballot. Precommits from over two thirds of a set form a
 * {@link kestrel.protocol.vote.Justification}, which proves finality to anyone who knows the set.
 * Two votes that conflict are an {@link kestrel.protocol.vote.Equivocation}.
 */
package kestrel.protocol.vote;
