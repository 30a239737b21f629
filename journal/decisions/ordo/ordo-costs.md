# What the costliest block costs Ordo

Fuel is meant to bound time. We set two targets at the full preset. No block that the shipped program
accepts may cost more than 2 s, or five times a block of 2,000 transfers. Under any valid program, no block
may cost more than 3 s. **The second is missed**, by reads of a prepared state and by loads that miss the processor's cache.

`taskset -c 28-31 npm run costs` builds each block in a new process with empty caches. These are two runs at `52c6bdd` and
just before it, on a 32-core AMD EPYC VM that others shared, with load averages of 27 to 46. Each block spends up to 2,000 million
fuel in its transactions. A hostile program has 900 million more in `begin` and `end`, so its worst block takes up to 1.5 times as long.

| Block | Run 1, ms | Run 2, ms |
|---|---|---|
| Shipped: 2,000 transfers to new accounts, 75% of `block_fuel` | 410 | 542 |
| Shipped: the same, with signatures valid only under ZIP-215 | 927 | 986 |
| Shipped: the same under sr25519, 81% of `block_fuel` | 1,335 | 1,102 |
| Shipped: batches of transfers under sr25519 | 1,297 | 1,353 |
| Shipped: every transaction grows memory to 16 MiB | 946 | 1,075 |
| Any: bad Ed25519 signatures | 1,657 | 2,281 |
| Any: sr25519 signatures | 1,956 | 1,963 |
| Any: validating code | 1,825 | 2,017 |
| Any: hashes of nothing | 2,503 | 2,526 |
| Any: touching every page of new memory | 2,789 | 2,838 |
| Any: keys 1,000 nodes deep | 468 | 482 |
| Any: clears of keys that each have ten branches of their own | **5,290** | **7,546** |
| Any: reads of such keys | **7,455** | **9,644** |
| Any: loads that miss the cache | **27,978** | **61,155** |

## What was changed

**Ed25519.** libsodium refuses some signatures that ZIP-215 accepts, so each refusal was checked again in JavaScript, which
took 1,100 µs against libsodium's 43. Ordo now writes E7's equation with libsodium's own point arithmetic, and a bad signature takes about 210 µs in all.

**sr25519.** `@polkadot/wasm-crypto` takes about 300 µs. `@polkadot-labs/schnorrkel-wasm` took 118 µs, but it traps on a malformed key or
signature, so a refusal could not be told from a local fault (X6). We kept the slower one, and raised the price from 250,000 to 300,000.

**Fuel from nowhere.** `end` earned 200 fuel for each byte of its input, and a dispatch pays 20 for a byte of output. Outputs of
4,096 bytes therefore minted 1,750 million fuel a block. X1 now caps what `end` earns at `end_fuel`.

**A free scan.** H5 first charged `next_key` the toll of the next key that was still present. Finding that key meant scanning
cleared keys unpaid, which H3 forbids. It now charges for the first key that is not skipped.

## What was not

The first 16 nodes of a path pay no toll, and a cold node costs Ordo about 7 µs to read. Over 300,000 random keys the block of reads took 1,681 ms.
With ten private branches above each key it takes five times as long. Fewer free nodes would tax every transfer in a large state, so H5 stays,
and a program that lets users shape the trie must charge them for it.

A load costs 3 fuel, and 40 to 90 ns when it misses the cache. A price that covered that would be over 100 for every load, and would not
leave room for ordinary programs. Only the council can install such a program, and it can as easily install one that halts the chain. The spec's README says so.
