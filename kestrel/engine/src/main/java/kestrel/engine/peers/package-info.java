/**
 * How a node finds peers, and gets and spreads what consensus needs (spec N3 to N10).
 *
 * <p>What is new is pushed, but only to those who have asked. {@code WantsBeacon} tells each peer
 * what to send: about three copies of each vote and block, from the peers that have been quickest.
 * {@code VoteGossip} shows the other votes in a bitmap, and {@code BlockAnnouncer} announces a
 * block before it has been executed, as short ids that the receiver fills in from its own pool.
 *
 * <p>What was missed is pulled, and no part remembers what it missed. Each looks at what consensus
 * lacks <em>now</em> and asks for that: {@code HeaderSync} for peers' chains, {@code BlockFetch}
 * for bodies and the targets of votes, {@code JustificationSync} for finality. So a lost answer, a
 * lying peer and a restart all need the same cure, which is to look again. Catching up over
 * thousands of blocks is no special mode, only these three running at full stretch.
 *
 * <p>Being late must never make more work. So waits grow with {@code Pressure}, a retry asks for no
 * more than the first try did, and a node that is behind stops asking for transactions.
 *
 * <p>Peers are strangers. Every table here has a bound, what a peer causes is charged to it in the
 * {@code WorkLedger}, and a peer that is slow to answer is not waited for.
 *
 * <p>Like the rest of consensus, this has no clock, socket or thread. It is handed the time and a
 * seeded generator, and iterates nothing in hash order, so the same events give the same effects.
 */
package kestrel.engine.peers;
