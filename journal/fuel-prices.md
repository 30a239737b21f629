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
the spec, and pricing all of them so would cut the block's transfers. We left it.

**Depth is not priced.** Keys that each extend the last put a value under hundreds of branches, and a
write there rehashes them all: 3.8 ms on Ordo, against 0.22 ms for a whole transfer. The body has room
for about 4,400 such puts, which by extrapolation, not measurement, is 17 s, near 40 times the
transfers; keys that branch at every nibble would be deeper still. The attacker must first pay for some
two million puts. About 20,000 fuel for each key byte past 80 would close it, but would allow only some 180
long-key puts a block, and those are how the differential runs reach the trie's odd shapes. So the spec lists it
as not promised. A program meant for the public would hash its users' keys.

On the 40 GB state a read can miss every cache: [those blocks](replaying-calls.md#blocks-made-to-spoil-it) came later. Not measured: blocks full of
upgrades, which only the authority can send.
