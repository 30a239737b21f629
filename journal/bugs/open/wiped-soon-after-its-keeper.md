# `wiped-soon-after-its-keeper`: accepted payments were lost with both disks

**Found by** a tester of payments, at `b5ac6a28`, in one run on crowded cores. It is a real loss, and breaks no promise.

**How it showed.** A Kestrel had accepted 14,850 payments that had come to wait for funds, so gossip did not spread them. Its keeper, an Ordo, was wiped, and 20 s later so was the Kestrel. None of its 270 accounts ran all of its payments.

**The question** was whether a new copy should have been made in those 20 s. We staged it again on three cores, and watched the Kestrel's traffic and the keeper's journal. Each row is one run.

| The keeper | Copies made again | The Kestrel was wiped | Accounts that ran all |
|---|---|---|---|
| Has no payments of its own | All, in 9 s, and in 10 s after a restart of both | Afterwards | 270 |
| Has 14,850 of its own to get back, as the tester's had | About 12,100, by 10 s after it was ready | Then | **220** |

The Kestrel began to ask within two seconds of the keeper's catching up, never paused, and sent each payment about once. The keeper used two thirds of a core or more throughout, and saved 1,000 to 1,600 a second.
The 220 accounts had 12,100 payments, so what had a copy ran, and the rest was lost.

The tester's keeper had saved about 6,300 in its 20 s, by the size of its journal. We put its slower pace down to its crowded cores, but that record has no traffic to show it.
There no account was whole, presumably because the Kestrel had been wiped once before, and so had its payments in the order of their hashes.

**Verdict.** P34 covers the loss of either disk, and [the spec](../../../spec/interfaces/copies.md#what-this-promises) excepts a second loss before a new copy can be made. Copying takes some time, so no node can close that window. A third copy would only move it to a third disk.
The guide did not say that it can be many seconds long, and now does.

**Tests.** `KeepersUnderFaultsTest` loses one disk after another, with time between them. There is no expected failure, since nothing could pass it.
