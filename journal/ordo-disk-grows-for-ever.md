# `ordo-disk-grows-for-ever`: Ordo prunes nothing final

**Found by** the hour's run on the fast preset, in which Ordo's chain grew by 8 MB a minute at 50 transfers a second. **It is open, and no cure was built.**

**Cause.** Every Ordo is an archive. Three things rest on that:

| What | Why it needs the old data |
|---|---|
| A new or emptied Ordo | It cannot join (N11), so it needs a peer with every block. The guides name another Ordo for that |
| `tessera_nonceFate` | Ordo has no index, and searches the old states for the block that used a nonce |
| [The pages](ordo-pages.md) of a state | A block's pages hold entries that later states still use, and nothing records which |

Pruning states therefore takes a collector that moves live entries, and an index of nonces. Pruning blocks takes a join as well. A fault in any of them would lose data, where this one only stops the node, with a clear message, once its disk is full.

**Test.** `losers.test.ts`, "a finalized state goes once no peer may ask for it", is expected to fail.
