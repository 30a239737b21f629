# Making Ordo slow down, and not stop, under overload

With half a core a node, 600 validators collapsed at 300 transactions a second and never recovered. Being late made more work:
timeouts fired, blocks and offers were sent again, and honest peers were dropped as silent. The spec was amended so that receivers
say what they want (N6 to N9, N13). This is how Ordo follows it.

What follows on timeouts, and on peers that are behind, is superseded by [the entry on unproven claims](ordo-claims.md).

## Three mechanisms

**A clock that stops.** Every timeout for a peer reads `attentiveMillis`, which a timer advances by at most 75 ms at a time.
A process that is starved, or busy, therefore blames nobody, and no caller needs a rule of its own for that.

**A few sources.** Four peers send all votes, heartbeats and entries, and eight send offers. Three of them are those that have been first most often, and the
rest are drawn each slot. Giving each peer an eighth of the members would cost as many bytes and many more packets, so it was not built.
All that can wait goes to a peer in one write, every 0.4 T. A peer with a long queue for validation here is asked only for what outbids that queue.

**Clients give way.** RPC and validation get a tenth of the thread, instead of two fifths, while a block is executed or finality lags by two blocks.

## Figures

All runs had 600 keys in 25 processes on one machine. Others used the same cores, with a load average of 25 to 85, so small differences mean nothing.
"Before" is `11eb068`. The calm runs had 300 transactions a second for a minute on six cores, old and new alternately.

| Calm, for each node | Before | After |
|---|---|---|
| Cores | 0.185, 0.203, 0.195 | 0.167, 0.177, 0.182 |
| TCP segments with data, a second | 303, 291, 296 | 115, 114, 114 |
| Sent, kB a second | 395, 368, 394 | 184, 187, 185 |
| From a slot's start to finality, median, s | 2.5, 3.6, 3.3 | 2.4, 2.4, 2.6 |
| Building a block, median, ms | 139, 367, 366 | 133, 141, 146 |
| Spreading it, median, ms | 49, 58, 60 | 113, 111, 134 |
| Peak resident memory, MB | 248, 234, 236 | 263, 271, 271 |

Spreading got slower. Since then an author also gives entries to eight peers that did not ask, whose effect has not been measured.
The profile was flat: signatures took 14%, and none was checked twice. LevelDB's reads took 7%, so fresh trie entries and bodies now stay in memory.

The overloaded runs had three cores, and are single runs. The rate is what was finalized from second 40 to second 120.

| Offered, a second | Code | Finalized, a second | Greatest lag seen, blocks |
|---|---|---|---|
| 610 | Before | 160 | 5 |
| 610 | Clients give way only to execution | 250 | 4 |
| 610 | And to lagging finality, on a busier machine | 165 | 2 |
| 220 | The same, at the same time | 140 | 2 |
| 610 | The same, through three Kestrel nodes | 192 | 2 |

The old code did not collapse at this size, so these runs show a lower lag, and not that the collapse of 600 processes is cured.
Giving way to finality halved the lag, and may cost throughput: the machine was too noisy to tell. No run found the best steady rate.
The last run worked off its backlog at 218 a second once the peak had ended, so the peak kept 88% of that. It stopped before 4,333 of 56,462 were finalized.

Behind 2,000 tipped transfers a second, in slots of 3 s, payments that tipped one unit more missed the next block 10 times in 199.
Ordo was asking busy peers for a priority four times too high, having read the tip's encoding as its value. After that fix none of 210 missed.

## A full pool

Among transactions behind gaps, the sender that held most went first, and that was the wallet with 2,000 nonces in flight. Sparing senders below
the mean would not help, as the wallet is the one above it. Now the gap that has stood for the most blocks goes first, and `bin/attack small-spam` is withstood.

Tips behind a `transferAll` are never paid, but held the whole pool. Sparing every sender below the mean would let bots with one transaction each
keep out a payer with two. Instead a sender that holds more than the mean, and more than 128 KiB, is evicted as if it had not tipped.
A wallet now gets 4,000 transfers past that spam in 4 slots, where it got 1,610 in 8.

## Left

- Ordo starts to build only when its window opens. Building ahead would take about 140 ms off a quorum's wait.
- The new rules added about 400 lines. Letting each part listen for its own messages, instead of one switch, saved only 11.
