# Signatures in vector lanes

## The problem

Signatures were 77 of the 192 µs that a node spent on a transaction in catching up, with half of the senders on sr25519. No Java library checks either scheme in batches.
A verifier of our own that accepts one bad signature is a fork, so its verdicts must be exactly those of E7 and H6.

Times here are from an AMD EPYC with AVX-512, which other work kept busy. They are the least of many runs, with the median in brackets.

## Which arithmetic

A signature in a batch needs about 530 squarings, for the square roots that decode its two points, and 800 multiplications. So the field decides.

| One multiplication | ns | Under C1 | A signature, estimated from that |
|---|---|---|---|
| Five limbs of 51 bits, with `Math.multiplyHigh` | 17.4 | 100 | 20 µs |
| The same, with the high halves estimated in doubles and the low ones exact | 14.3 | 27 | 18 µs |
| Twelve limbs in doubles, eight lanes of the Vector API | 3.5 | | 4.5 µs |

The libraries take 28 µs for Ed25519 and 84 for sr25519. Our guess of 10 ns for plain arithmetic was wrong, and at 14 it would gain little for Ed25519. So only the field was written that way, and lanes won. The Vector API has no 52-bit multiplication, which would be quicker still.

## What lanes cost, and what was done about it

- **The start-up cache.** With `--add-modules=jdk.incubator.vector` the JVM drops the cache's module graph and its linked classes, which had cost a prototype a second at each start. `VectorModule` loads the module later instead, in 60 ms, through a JDK-internal call, and the JVM's log shows both still in use. A new JDK may move that call, and `LaneVerifierTest` would then fail.
- **Cold code is a hundred times slower.** So the libraries do the work until they have spent about 0.25 s on batches. Then a thread warms the lanes, which took 1.9 s and 1.1 s of CPU on crowded cores. The first few batches after that still cost 30 to 120 µs a signature. A quiet node never loads them, nor does one without C2, fused multiplication or four lanes.
- **Unrolled code.** `FieldCompiler` writes the three kernels as bytecode, for whatever width the processor prefers.

## The design

Both schemes come to one equation, since two Ristretto255 elements are equal exactly when their difference has small order. They also share the square root, so one row may mix them.

Each lane is a batch of its own. That had three uses:

- A row's signatures can share one secret weight, so R needs no table and no choosing by lane. The weight has only 24 digits that are not zero.
- A failure names a lane, so only an eighth of the batch is checked again, one to a lane. A prototype that summed the lanes had to give the whole batch to the library.
- Nothing crosses lanes, so the code does not depend on their number.

| µs for each signature | Ed25519 | sr25519 | Ed25519, AVX2 | sr25519, AVX2 |
|---|---|---|---|---|
| The library | 31 (35) | 83 (85) | 32 (36) | 86 (95) |
| The library, a bad one | 97 (152) | 82 (124) | | |
| Lanes, 1 | 129 (160) | 131 (166) | 219 (264) | 175 (213) |
| 8 | 17 (18) | 19 (20) | 39 (54) | 34 (48) |
| 32 | 10.3 (10.9) | 12.1 (13.1) | 28 (38) | 24 (29) |
| 128 | 8.4 (9.9) | 10.1 (11.3) | | |
| 64, one of them bad | 11.2 (14.5) | 12.9 (14.2) | 40 | 43 |
| 64, all bad | 29 | 31 (40) | | |

So with eight lanes no mix of bad signatures makes a full batch dearer than the library was. A batch that is too small to gain goes to the library, so **a lone signature costs what it did**.
With four lanes Ed25519 gained almost nothing, until [the product was blocked](#four-lanes).

The floor for this arithmetic is 4.5 µs. In a profile the kernels were about two thirds of the time, and choosing each lane's multiple an eighth. The rest is hashing and scalars.

Not built: tables for validators' keys. They would save a root and seven additions, which we estimate at 1 µs of 8.

## Four lanes

On one benchmark host, `verify` and `admit` took 42 and 86 µs a payment, which was 42% of a validator. That is what AVX2 costs, and many of the hosts that we have rented have nothing wider.
A product took three times as long there as with AVX-512, for half the lanes, though a square did not. We take it that the JIT held the operands in registers, and kept the sums on the stack.
A `loadLoadFence` is no instruction on x86, but the JIT must load again after it. So fences say which values live in registers.

The least of many timings on crowded cores of a Zen 5, with `-XX:UseAVX=2`, one process each. The library took 37 to 39 µs in the quieter of them.

| The product | One, ns | Ed25519 in 128, µs | In 8 | With AVX-512, in 128 |
|---|---|---|---|---|
| As it was | 95 | 34.6 | 54 | 10.1 |
| Column by column | 69 | 23.4 | 36 | 11.3 |
| Three columns between fences | 50 | 20.0 | 31 | |
| One limb of f between fences | 40 | 18.5 | 28 | 13.4 |
| Two limbs of f for each load of g | 32 | 15.9 | 25 | |
| **Three** | **32** | **15.6** | **24** | **9.9**, with the shuffles below |

The last serves both widths, so there is still one kernel. The sums are exact in any order, so no verdict can change. `bin/compare-signatures` agreed on a million cases in four lanes (seed 6801), and a million in eight (6802).

Two things did not pay:

- **Choosing each lane's multiple by shuffles,** where it is copied number by number for an eighth to a fifth of the time. With AVX-512 the whole took 9.9 to 10.5 µs against 10.1 to 10.4, and with AVX2 47.
- **Aligning the arrays** to a cache line took a quarter off the product with one limb of f, and 7% with AVX-512. The heap promises only eight bytes.

So a signature in a full batch costs a quarter to two fifths of what the best library takes, AWS-LC through Corretto, and 2.2 times this arithmetic's floor.

## How it was checked

- **Outside vectors.** The lanes agree with the libraries on the 12 cases of `ed25519-speccheck`, on Wycheproof's Ed25519 file and on `spec/vectors/signatures.jsonl`: 585 in all, together and one by one. Both accept 30 that Wycheproof calls invalid, with points of small or mixed order or an odd sign bit, as ZIP-215 requires.
- **Generated cases.** `bin/compare-signatures SEED 1000000` found no difference in 106 million, a million for each seed. About 53 million were sr25519, 10 million were invalid, and 10 million ran with `-XX:UseAVX=2`. About the first 38 million came from the first generator. The lanes were off until then; `-Dkestrel.lanes=false` turns them off again.
- **Exactness.** Random signatures never reach the largest limbs, so `LaneVerifierTest` multiplies those against `BigInteger`.
- **Planted faults.** Of seven, the first generator found five within 20,000 cases. It missed two of Ristretto255's rules, on a negative xy and on y = 0: an inverse encodes the *negated* element, so the signature failed anyway. It now finds those too.

A block that the quick path would reject is still executed again with the libraries. Nothing checks a false accept again.
