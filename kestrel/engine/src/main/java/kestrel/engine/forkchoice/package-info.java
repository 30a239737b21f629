/**
 * Which blocks the node holds, and which of them is the head (spec B).
 *
 * <h2>Why there are forks</h2>
 *
 * <p>Each slot has a few authors, drawn from a seed in the parent's header and given ranks. They
 * take turns, so that a dead author does not cost the whole slot. If the first one's block is only
 * late, the second makes one too, and the chain forks. So it does when the network splits. Nothing
 * here prevents forks. This package picks one to build on and vote for, and finality later removes
 * the others.
 *
 * <h2>The tree</h2>
 *
 * <p>Blocks grow as a tree on F, the last final block. {@link
 * kestrel.engine.forkchoice.HeaderAdmission} decides what becomes of a header:
 *
 * <ul>
 *   <li>It <i>waits</i> while its parent is unknown, since only the parent says who may author it.
 *   <li>It is <i>dead</i> if it cannot descend from F. It is kept only so that votes for it can be
 *       counted.
 *   <li>It is <i>live</i> if its parent is F or live, and its number, slot and seal are right.
 * </ul>
 *
 * <p>That takes headers alone, and never the on-chain program. A live block becomes <i>whole</i>
 * when its body arrives, and then <i>valid</i> or <i>rejected</i> when it has been executed. A
 * rejected block stays in the tree. If a quorum finalizes it, this node has diverged, and must be
 * able to see that.
 *
 * <h2>The head</h2>
 *
 * <p>{@link kestrel.engine.forkchoice.BlockTree} picks the best valid block: the highest, then the
 * one of the lower slot, the lower rank and the lower hash. The order of arrival never counts, so
 * two nodes that have the same blocks do not stay on rivals. A block is passed over while it is
 * <i>early</i>, that is before its author's turn has come. Otherwise an author could win by sealing
 * for a future slot.
 *
 * <h2>Whose turn it is</h2>
 *
 * <p>Waiting out a dead author's turn would cost most of a short slot. So just before a slot each
 * of its authors sends a <i>word</i>, which says whether it is able to make its block in time
 * ({@code WordPool}, {@code ImportPace}). {@link kestrel.engine.forkchoice.AuthorTurns} puts those
 * that are able first, and goes by recent votes for a key that never speaks (B8). Nodes may differ
 * on that order. It decides only when a block stops being early, and never whether it is valid.
 *
 * <h2>Time</h2>
 *
 * <p>{@link kestrel.engine.forkchoice.SlotClock} says which slot it is. A wrong clock can cost a
 * node its blocks, but never makes a block invalid. Where a node must know that a block is new, it
 * does not ask the clock: {@link kestrel.engine.forkchoice.Freshness} looks for a random value that
 * this process drew, echoed in the header.
 *
 * <h2>Bounds</h2>
 *
 * <p>A faulty member can seal any number of blocks. {@code UncheckedHeaders}, {@code
 * LiveHeaderBudget}, {@code WantedBodies} and {@code ExecutionOrder} bound the memory and work that
 * those cost. {@code NeededHeaders} exempts the ones that votes stand on, since a bound that hid
 * those could stop finality (F10).
 */
package kestrel.engine.forkchoice;
