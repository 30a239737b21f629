# Three ranked authors for each slot

With one author for each slot, every validator that is offline costs a whole slot. With just 1%
offline, that already shows in the 99th percentile of a transaction's wait.

## Options

All figures here are from **models**.

| Schedule | Why not, or why |
| --- | --- |
| A VRF lottery, as in BABE | About a quarter of slots get rival blocks, so voting at import would split the vote |
| Taking turns, as in Aura | 180 neighbours down together leave 18 minutes without a block |
| One author, drawn by hash | No rivals, but slots are lost as often as validators are down. Our first draft |
| Three ranked authors, drawn by hash | Chosen: a backup steps in a third, then two thirds, into the slot |

A queue model at 300 transactions a second gave these 99th percentiles:

| Offline | One author | Three |
| --- | --- | --- |
| 1% | 12.6 s | 8.9 s |
| 30%, for a minute | 41 s | 15 s |

The number of ranks is a genesis parameter, so that real networks can repeat the comparison. Anyone
can compute the schedule in advance, and so knows whom to flood. That can delay blocks, but cannot make
finality unsafe.

## What the first draft of backups got wrong

- **They could slow finality.** When the first author published just after the backup's window
  opened (2.2-2.5 s into the slot), the prevotes split and two rounds waited for timers. With 13 voters,
  slot start to finality had a 99th percentile of 10.0 s, against 4.1 s with no backups. Two changes
  to when votes are cast brought it to 4.5 s; see [fast finality](fast-finality.md).
- **An honest author could sign twice.** Once a taller fork displaced its block, the rule let it
  author again in the same slot. Now the slot is logged, and is used once whatever the rank or parent.
- **Nodes could disagree on who the author was**, because the draw used the set that each had
  finalized. It now uses the set last announced among the parent's ancestors. Found by argument.
- **A header with no body could silence a backup.** Only a whole block does now. Also found by argument.

## Measured on a real network

Both designs are in the tree, as `ranks = 1` and `ranks = 3`. They ran side by side at `12849f2` with one seed: 54 validators, 35% Kestrel, in
three regions, at 300 tx/s (`three-regions-small`, [details](../../../docs/results/network.md)).

| p99 from submit to finalized | One author | Three |
|---|---|---|
| All online, 20 slots | 7.03 s | 7.06 s |
| 4 of 54 offline, 32 slots | **31.8 s** | **8.55 s** |

Backups cost nothing while unused. The draws differed, as they depend on the genesis hash: the single-author chain lost six slots, and the other
needed three backups. What hurts is not the empty slot but the queue behind it: blocks are 90% full, so each missed one takes nine more to make up.
