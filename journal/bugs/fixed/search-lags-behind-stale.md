# `search-lags-behind-stale`: the cure of `stale-but-not-found` had a hole

**Found by** a tester of that fix. Rank 1; it breaks P20.

**How it showed.** A stall ended, and F moved by 64 blocks in one step. Wallets that had been getting 4005 got 1010 `stale`, and then a search that ended 41 blocks below F. In two runs, 4 of 40 paid twice.

**Cause.** The index follows F on a thread of its own, and a search waits for it only if it is at most 16 blocks behind.

**Fix.** Any refusal is 4005 while the index is behind F (R3.1, case 4). The index never goes back, so a search after a 1010 reaches at least that F.

**Cost.** Refusals are not final for as long as the index lags, which was 0.3 s in that run.

**Test.** `SendingAgainTest.nothingIsRefusedForGoodWhileTheSearchLagsBehindFinality`, which failed without the fix.

**A later tester** ran the script again on real nodes. The search lagged by up to 56 blocks, and each of 20 wallets paid once.
