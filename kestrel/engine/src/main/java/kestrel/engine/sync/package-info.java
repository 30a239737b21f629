/**
 * Getting blocks and finality from peers, and serving them (spec N6, N10).
 *
 * <p>A new block is pushed: {@code BlockAnnouncer} announces it before it has been executed, as
 * short ids that the receiver fills in from the transactions that it already has.
 *
 * <p>What was missed is pulled, and no part remembers what it missed. Each looks at what consensus
 * lacks <em>now</em> and asks for that: {@code HeaderSync} for peers' chains, {@code BlockFetch}
 * for bodies and the targets of votes, {@code JustificationSync} for finality. So a lost answer, a
 * lying peer and a restart all need the same cure, which is to look again. Catching up over
 * thousands of blocks is no special mode, only these three running at full stretch. All ask through
 * one {@code Fetcher}, so that no peer holds anything up by saying that it has it (N14).
 *
 * <p>Sync reads consensus through {@code SyncView}, and feeds it through {@code SyncInputs}.
 */
package kestrel.engine.sync;
