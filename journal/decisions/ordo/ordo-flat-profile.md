# Ordo among 600 voters: a flat profile, and what V8 spends

*2027-01-08*

**Problem.** Ordo sets the time to finality of a mixed network. In `regions-53.toml` it built a full block in 0.22 s and imported one in 0.7 s, its first import took 3 s, and a validator took 0.26 cores.

**Result.** Building is twice as fast, a validator takes about 15% fewer cores, and a resting node 25%. **A warm import takes about as long as before,** and is still the largest wait.

All ran on VMs of 32 AMD EPYC cores. But for `regions-53.toml`, the VM was full of other work, and two runs of one build differ by up to 25%.

## Old against new

`npm run feed -- validator full 300 60 3 OLD NEW` plays one node a chain of transfers over 100,000 accounts, from 24 scripted peers, with 600 voters' votes in parts of 40. The builds take turns.
Old is `4c4be946`. New is `93959ba7` with the options of `bin/ordo`; in the fast rows it is `eb76485a`, with the option for inlining alone. New also holds [the work on votes](ordo-voting.md).
The figures are of the second half of a minute, or of 24 s on the fast preset, so V8 is still compiling. Real peers send smaller messages, and this node never authors.

| | Old | New |
|---|---|---|
| Validator, 300 a second: cores | 0.172, 0.221, 0.188 | 0.165, 0.169, 0.151 |
| Its first import, ms | 1,088, 486, 475 | 344, 345, 462 |
| Its median import, with the votes that arrive meanwhile, ms | 285, 364, 352 | 308, 340, 432 |
| Its worst, ms | 517, 417, 387 | 374, 1,263, 454 |
| Its CPU in the first 36 s, s | 10.7, 10.5, 9.5 | 8.1, 7.9, 8.0 |
| Its own memory, MiB | 249, 206, 222 | 231, 231, 225 |
| Resting node: cores | 0.136, 0.145, 0.128 | 0.102, 0.106, 0.087 |
| Its own memory, MiB | 204, 190, 198 | 208, 189, 195 |
| Fast, 1,500 a second, four cores: its thread is busy | 50, 55, 63% | 51, 49, 49% |
| Fast, 4,000 a second: the same | 92, 94, 95% | 83, 88, 89% |
| Its median import of 2,000, ms | 334, 374, 370 | 268, 303, 320 |

`regions-53.toml` ran for 80 s on seed 2, alternately on an idle VM, and was measured from 48 s. This was **before** the single walk and V8's options, which gained most. The host was short of CPU in the first pair.

| | `9c154186` | `b655a2c7` |
|---|---|---|
| Slot start to finality, median, s | 1.92, 1.51, 1.39 | 1.55, 1.35, 1.42 |
| Building, median of both clients, ms | 212, 229, 185 | 106, 87, 207 |
| An Ordo validator's cores | 0.30, 0.26, 0.23 | 0.24, 0.25, 0.25 |
| Its own memory, MB | 272, 244, 238 | 216, 201, 209 |
| Its first import, s (transactions) | 2.2 (211), 3.1 (1,703), 2.4 (1,734) | 3.5 (1,755), 2.3 (1,671), 1.2 (617) |
| p99 from 30 s, s | 28.7, 7.7, 7.6 | 11.8, 7.4, 11.6 |

In one run on seven cores, three Ordos of 110 keys and two Kestrels, 80 ms apart, carried 1,500 a second on the fast preset with a p99 of 0.91 s over 20 s, and lost nothing (about `257e45c8`).

## The floor

At 300 a second a validator checks 500 signatures a second, at 50 to 70 µs each: 0.03 cores. We put hashing and the program itself at 0.01 more. It takes 0.16.
Of its thread's 0.14, signatures have a quarter, the import a fifth, and sockets, offers, validating, the collector and timers about a tenth each. No function of our own has 3%.
V8's other threads took another 0.04 to 0.05, half to compile and half to collect.

## Each change to execution

Each build validated and imported the same 24 blocks of 1,800 transfers, with signatures taken as valid. They took turns block by block on one core, which removes most of the machine's drift. Times are CPU, of all threads. Each row includes those above it.

| Commit | Change | Import, µs a transfer | The first three blocks, s |
|---|---|---|---|
| | None | 87, 103, 105 | 1.9 to 2.0 |
| `ddbcac19` | A block keeps every trie node that it has read | 88, 99, 101 | 1.7 to 2.1 |
| `35e5f09e` | Fewer buffers for each storage call and stored node | 87, 88, 91 | 1.5 to 2.0 |
| `a6ebad9d` | Pages are cached in a table of 32 MiB, not in maps of 32 to 64 | 84, 93, 96 | 1.5 to 2.1 |
| `78d2143d` | Fewer objects for a key's path | 83, 95, 98 | 1.6 to 2.0 |
| | **One walk takes all writes down, and stores nodes on its way back** | 65, 73, 82 | 1.6 to 1.7 |
| `88cb970e` | Only a trie's first 256 branches are kept, which bounds memory and serves the pool too | 72, 81, 81 | 1.7 to 1.8 |
| `07b8c4ed` | V8 inlines less | 73, 81, 82 | 1.2 to 1.6 |

## Each change to the node

A validator's cores under `npm run feed`, with the builds side by side.

| Commit | Change | Before | After |
|---|---|---|---|
| `93959ba7` | **The heap may treble between full collections.** It costs 30 MB | 0.179, 0.190, 0.192 | 0.165, 0.167, 0.167 |
| `a6ebad9d` | A pooled transaction is not hashed again for its block | 0.186, 0.203 | 0.178, 0.186 |
| `ca5f3fba` | Checking threads start at 1,500 checks a second, not at one round's burst. It saves 20 MB | 0.178, 0.186 | 0.176, 0.188 |
| `a758a66d` | Fewer objects for each offer | 0.178, 0.179 | 0.165, 0.207 |
| `fab682cc` | An idle node wakes half as often | 0.154, 0.203 | 0.169, 0.190 |
| `0db111d2` | Votes wait for the turn of a peer that has a quorum | 0.169, 0.190 | 0.166, 0.182 |

Only the first is outside the noise. The others have two runs each, since the third was cut off.
Without checking threads the node's own thread does all the checks, which takes back what the import gained. On a machine with cores to spare, that is a loss.

These were not timed alone:

- **The block is begun before its slot** (X11), if all that is pooled would fit. An eighth of the places are left for the slot. In the second pair of runs above, Ordo's part after the slot's start fell from 196 to 286 ms to 84 to 121. While there is a queue it does nothing, as in the third pair.
- **In a short slot it fills for a sixth of the slot,** not a third, and in slices of 32 ms. On real hosts one block in fifteen had come after its backup's.
- **A cold node rehearses ten small blocks,** not one. At first they followed one another after 250 ms. The pool gives way to each, and we suspect that this caused the short first blocks of the third pair. Now they wait for an idle pool, and take a third of the time at most.
- **Arrivals are gathered for 12 ms** once there are checking threads, so that those get to the signatures first.
- **A few next keys are found by search.** One transaction that asked for one used to put every later write of its block in a tree, which was 2% of an import in a real network. Transfers alone never showed it.

## What did not help

| Tried | Result |
|---|---|
| Keeping all of a block's nodes (`ddbcac19`) | We expected a fifth. They outlive two young collections, and the collector took what the walks saved |
| A cache of 64 MiB | 8 µs less for each transfer over 100,000 accounts. Not worth 32 MB |
| No inlining at all | As good when cold, and 15% slower when warm |
| A collector with no helper threads | The same cores, and imports of 540 to 660 ms against 430 to 590 |
| Young generations of 1, 4 and 64 MB | Slower, slower, and no faster |
| A heap that may only double | 0.168, 0.174, 0.174 cores, for 5 MB. The better choice where memory is short |
| Node.js 24 | Imports 10% faster, and 80 MB more, in two runs. Not worth a new requirement |
| Other Ed25519 libraries | `sodium-native` 4.0 to 5.2 all take about 50 µs, and OpenSSL 94. We found no native package that checks batches |

## What is left

To reach 1.1 s on shared cores, the import must halve. The one design that we see is to run each transaction when it is pooled, and replay its reads and writes in the block. **It was not built.**
By the profile it would take about a sixth off the wait, since hashing, votes and the collector remain, and busy accounts void many recordings. It would add about 8% to the cores, and would give the reference the kind of shortcut that it is there to check.

## The shares under attack

The shares of vetted peers and of the pool [had been raised](ordo-speed.md) with no attack run. The short forms of `buffer-squat`, `made-up-offers`, `watch-flood`, `ghost-tips` and `silent-seats` were withstood on four cores, once before this work and once at `93959ba7`.
All 120 real offers were fetched, and a subscriber waited 33 and 15 ms. The closest was `ghost-tips`, whose second run had a lag of two slots, and 6 of Kestrel's 312 votes late. The full forms were not run.
