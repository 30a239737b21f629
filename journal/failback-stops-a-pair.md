# `failback-stops-a-pair`: a pair's node that was frozen makes no blocks for 20 slots (open)

**Found by** a tester of the fix of [`failback-seals-twice`](failback-seals-twice.md), which brought it in. Rank 3; it breaks P46.

**How it shows.** One node of a pair was frozen for 20 slots while its partner signed on. It woke, and four slots later the partner froze. The pair sealed nothing until 20 slots after the first had woken, and then went on by itself.
Where every seat was such a pair, there was no block for 17 or 18 slots, in 4 of 4 runs with either client first. A node that was restarted, or only cut off from its peers, does not wait.

**Cause.** Each node goes by its own wishes to tell whether its key was passed over (S4), though here the key had voted in every round.

**Why it is open.** Only the signer knows that the partner's votes had no gap, so it would have to tell its nodes, in both clients. That has not been tried.
The rule stays, since this stop is bounded and loses nothing, and the second seal that it prevents costs stake.

**Test.** `PartnerTest.soDoesOneThatWasFrozenForLongWhileItsPartnerVotedOn` is expected to fail. The one before it is its control.
