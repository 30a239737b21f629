# Are the fuel prices right?

The aim: 2,000 transfers fit a block with room to spare, and no valid block is more than about three
times that work. The first holds. The second holds for every kind of block that we tried but two.

A script, since replaced by `bin/attack costly-blocks`, filled blocks of the full preset with one kind of call, over
100,000 accounts, and timed `import` in a conformance target that has not seen the transactions. Each
figure is the median of five blocks, with the worst in brackets. Fuel is exact, and the same on both
clients. **Times are rough:** the machine (32 cores, AMD EPYC) was shared. The first run had it nearly to
itself; the other two ran at a load average of 60 to 125, so only large ratios in them mean anything.

| Block | Transactions | Fuel, M | Ordo, first run, ms | Ordo, busy, ms | Kestrel, busy, ms |
|---|---|---|---|---|---|
| **Transfers** | 2,000 | 1,056 | **445** (535) | **1,160** (1,303) | **183** (198) |
| Transfers to new accounts | 2,000 | 1,112 | 469 (480) | 952 (1,571) | 258 (324) |
| Batches of 16 transfers | 338 | 1,587 | 567 (585) | 872 (2,065) | 208 (223) |
| Batches of 16 small puts (800 in the first run) | 809 | 1,596 | 510 (560) | 682 (835) | 186 (262) |
| Puts of 64 KiB | 31 | 132 | 68 (69) | 113 (123) | 147 (252) |
| Batches of 16 empty clears | 497 | 765 | 396 (435) | 524 (729) | 117 (372) |
| Loops | 2,000 | 1,404 | 426 (452) | 652 (717) | 352 (991) |
| Batches of 16 recursions | 2,000 | 843 | 357 (437) | 458 (538) | 386 (528) |
| 16 MiB of memory each, at 8,000 a page | 697 | 1,597 | 2,104 (2,406) | | |
| The same at 32,000 a page | 189 | 1,590 | | 1,476 (1,638) | 147 (186) |
| Transfers with small-order signatures | 2,000 | 1,056 | 1,616 (1,767) | 2,205 (2,504) | 579 (951) |
| Puts under 448 branches | 50 | 19 | 192 (266) | 305 (403) | 75 (99) |

A transfer costs 528,000 with its admission, so 2,000 use 66% of `block_fuel`, or 70% if each creates an
account. `end` used at most 57 M of its 400 M and more.

## What changed

**Memory was too cheap.** At 8,000 a page, a block that only grew memory took 4.7 times as long as
the transfers. A page added now costs 32,000 (spec P11). The initial page, which every call pays for,
stayed at 8,000.

## What is still a miss

**Signatures that only ZIP-215 accepts** take the exact verifier: 3.6 times the transfers on Ordo in the
first run, and 3.2 on Kestrel. That first run signed with zero scalars, which may flatter it; the others use
full ones. A price cannot tell these signatures from others without writing one library's quirks into
the spec, and pricing all of them so would cut the block's transfers. We left it, [and later made them cheaper](#slow-signatures).

**Depth is not priced.** Keys that each extend the last put a value under hundreds of branches, and a
write there rehashes them all: 3.8 ms on Ordo, against 0.22 ms for a whole transfer. The body has room
for about 4,400 such puts, which by extrapolation, not measurement, is 17 s, near 40 times the
transfers; keys that branch at every nibble would be deeper still. The attacker must first pay for some
two million puts. About 20,000 fuel for each key byte past 80 would close it, but would allow only some 180
long-key puts a block, and those are how the differential runs reach the trie's odd shapes. So the spec lists it
as not promised. A program meant for the public would hash its users' keys.

On the 40 GB state a read can miss every cache: [those blocks](replaying-calls.md#blocks-made-to-spoil-it) came later. Not measured: blocks full of
upgrades, which only the authority can send.

## Slow signatures

*2027-01-05.* `bin/attack costly-blocks` was breached once: Kestrel took 5.2 times the transfers for odd signatures, and just over 5 for sr25519 ones. Fuel cannot cure that, since it is the count of 2,000 that fills such a block, and sr25519 wallets must be able to fill one.
Both paths used a small Java library of curve arithmetic, which took five to six times as long as an honest signature. These are microseconds of one core, once compiled:

| Signature | Before | Now | By |
|---|---|---|---|
| Honest Ed25519 | 42 | 43 | Corretto |
| Odd or false, with ordinary points | 224 | 130 | BouncyCastle, after Corretto refuses it. Its equation is E7's, so its "no" is final too |
| With a point that is unreduced, or of small order | Up to 224 | 183 | The small library alone |
| sr25519 | 250 | 116 | libsodium's Ristretto255, which needs no JIT |

The attack's odd signatures all had ordinary points, so it would now have missed the slowest path. We added unreduced ones, which are [its costliest blocks](../../runs/past-floods.md#the-costliest-blocks).
Trusting BouncyCastle's "no" makes a stricter version of it a fork, so a test tries every part of small order in the key and in R.

- **We did not write our own curve arithmetic,** though we expected about 60 µs from it.
- **Nothing is warmed.** The first 2,000 signatures through either Java library took about 0.35 s on three cores, where later ones took 0.12 to 0.25. Lower thresholds, no inlining and compiling in the foreground each left that as it was, or made it worse.
  Warming both at each start would add to a restart, which is already too slow, to save a quarter of a second once.
- **One block of bad proofs had taken 11 times the transfers.** We did not find why. It did not recur in 30 such blocks, and no pause of the collector in another run was over 63 ms.

## Counting Ordo's disk

The attacks counted all that a client wrote for a block and a reopening. Ordo then rewrites most of its database, so transfers came to 44 to 100 MB, and hardly any block could fail beside them.
Counting without a reopening failed the other way: Ordo puts its writes off, and most blocks came to nothing. The growth of the folder, once the process has stopped writing, is steady: 3.0 to 3.2 MB for Ordo's transfers, and 3.7 to 4.0 for Kestrel's.
Both counts are now judged, since growth alone would miss a database that rewrites in place. The crafted tries had seemed to cost Ordo half as much as transfers, and in truth cost it nearly four times as much.
