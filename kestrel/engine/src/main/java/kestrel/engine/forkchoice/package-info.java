/**
 * Which blocks the node holds, and which of them is the head (spec B).
 *
 * <p>Blocks grow as a tree on F, the last final block. {@link
 * kestrel.engine.forkchoice.HeaderAdmission} decides whether a new header is <i>live</i> (it joins
 * the tree), <i>waiting</i> (for its parent, or for room), <i>dead</i> (it cannot descend from F)
 * or dropped. {@link kestrel.engine.forkchoice.BlockTree} holds the live ones, hands them out to be
 * executed, and picks the head among the valid.
 *
 * <p>{@link kestrel.engine.forkchoice.SlotClock} says which slot it is, and {@link
 * kestrel.engine.forkchoice.Freshness} which blocks were provably made after this node started.
 * {@link kestrel.engine.forkchoice.AuthorTurns} says when each of a slot's authors may build (B8).
 */
package kestrel.engine.forkchoice;
