# `failback-stops-a-pair`: a pair's node that was frozen made no blocks for 20 slots

**Found by** a tester of the fix of [`failback-seals-twice`](failback-seals-twice.md), which brought it in.

**How it showed.** One node of a pair was frozen for 20 slots while its partner signed on. It woke, and four slots later the partner froze. Where every seat was such a pair, there was no block for 17 or 18 slots, in 4 of 4 runs.

**Cause.** Each node goes by its own wishes to tell whether its key was passed over (S4), though here the key had voted in every round.

**Fix.** Each node tells its partner, in a new message, how far it has come and which keys have not had to wait there (G8.2). That ends the wait of a node that is no further.
The key's votes could not tell it: they look the same if the partner came back from the same cut a moment sooner. Nor could the signer, which sees neither heartbeats nor which keys are silent.
A key counts only once it has been voting on the partner for 20 slots, since a restart would otherwise wipe out a true wait.

**Cost.** A message or two in each round. A partner that lies can end a true wait, but it could as well have drafted itself.

**Tests.** `PartnerTest.soDoesOneThatWasFrozenForLongWhileItsPartnerVotedOn`, and those after it for who must still wait. Ordo's are in `ordo/test/steady.test.ts`.
On real pairs, with every Ordo frozen for 22 slots and every Kestrel killed four slots later, blocks went on without a pause (one run).

## A signer that was away

**Found by** a reader of that rule. If only the signer was frozen or cut off, both nodes followed the chain and went on wishing, so nobody was passed over. The pair could then seal within the lease of a standby that had just been cut off.

A wish that no signer hears no longer counts, and 13 slots with no signer count as an old F (G8.2). So such a key leaves its slots to backups for 20 more, unless finality had stopped too.
The test is `PartnerTest.aKeyWhoseSignerWasLongAwayWaitsForAStandby`.

**A later tester** froze each client of two real pairs for 22 slots and then killed the other: 14 blocks were final in the next 14 slots, both ways. In six failbacks of a pair that was cut off, or whose signer was frozen or killed, two of them flapping, no slot was sealed twice.
With a restart during the cut one was: that is `restarted-pair-seals-twice`.
