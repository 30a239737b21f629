# Ordo checks Ed25519 signatures in batches

This page describes Ordo's source. Kestrel's developers should not read it.

## The problem

Of the 385 µs that a validator spent on a payment at 4,000 a second, 77 were the payment's signature, in libsodium, and 33 were votes', in [tables for members' keys](ordo-votes.md#signatures).
E7 is ZIP-215, so one equation over many signatures agrees with it.

## The options

| Option | |
|---|---|
| `ed25519-zebra`, or `curve25519-dalek` under it | Our first choice. But the build has no registry of crates, and Debian 12 and conda-forge package neither |
| A package from npm | We found none with a batch check. libsodium has none, and exports no arithmetic to build one from |
| Our own, in WebAssembly | [Counted earlier](ordo-less-work.md#what-failed-and-wrong-guesses): it would save a third |
| Our own, in portable C++ | A prototype took 19 µs against libsodium's 54 |
| **Our own, in C++ over vector lanes** | Chosen. The build already needs g++ |

## The design

`ordo/native/` is compiled three times: for AVX-512 IFMA with eight lanes, for AVX2 with four, and portably with one. Only the field's product differs.
Each lane is an equation of its own over up to 16 signatures, so nothing crosses lanes, and a forgery spoils only its lane. That lane's signatures are then judged one to a lane, which is exact.

- **It can only accept.** What it refuses goes to `crypto.ts`, as before. So a wrong refusal costs time, and only a wrong acceptance could fork.
- **It is a pure function.** TypeScript hashes, and draws the weights. A test can therefore choose digests and weights that no message would give.
- **Every sum is carried,** though most need not be. That costs about a tenth, by count, and leaves one bound on limbs for a reviewer to check.
- **A program runs ahead.** It is told that an unseen signature is valid, and runs again if its batch says otherwise. That is how imports and clients' submissions worked already, and what peers send for the pool now does too.
- **The tables, and the threads that checked ahead, are gone:** 700 lines of TypeScript, for about as many of C++.

µs for each signature, on a **crowded** Zen 4, where libsodium took 65. Each is the least of 60 timings.

| Signatures | IFMA | AVX2 | Portable |
|---|---|---|---|
| 1 | 132 | 120 | 95 |
| 4 | 34 | 31 | 47 |
| 8 | 17 | 22 | 37 |
| 32 | 10.1 | 16 | 29 |
| 128 | 8.2 | 15 | 26 |
| 128, one of them bad | 9.7 | 20 | 40 |
| 128, all bad | 22 | 60 | 101 |

So fewer than three go to libsodium. We expected 3 µs with IFMA, but this processor halves each 512-bit operation. Inlining every product gained 5% there, and lost 9 to 36% with AVX2.

### We first removed every helping thread

A batch seemed cheap enough to judge where it is needed. But on a quiet machine a block of 1,600 that was not pooled then took 110 ms to import, against about 80 before: the executing thread's own time is what a slow host runs out of.
So an import now hands each full batch to one native thread (`native/helper.h`). The importer judges any that has not been begun, and so never waits for more than one.

### A flood of bad signatures

A bad one cost about five checks by libsodium, since E7 must be tried exactly. It now costs that, a second run of `validate`, and its batch.
With lanes, no mix makes a full batch dearer than libsodium was for valid ones. Portably it can be 1.6 times as dear. The origins of the bad ones are charged for the whole batch, and the others for none of it (N4).
Submissions that wait on the node's thread have a batch for each origin. At first they shared one, and reading the code showed that a flood could leave 127 forgeries in it for the next honest client to pay for.
A peer whose vote is forged is dropped, as before.

## The gain

On a quiet machine, with `bin/lab bench member --client ordo` at 4,000 a second and three cores, in one turn whose cores waited 0.2 s for the host. This is `56f9e5a66`, which has no helping thread yet.

| | Before | With batches |
|---|---|---|
| CPU for a payment, µs | 381 | 318 |
| Prevotes missed of 73, at `--slowdown 2` | 70 | 15 |

## How it was checked

`test/batches.test.ts` does the first three, with each set of instructions that the processor has. It demands the exact verdict, and so finds wrong refusals too.

- **Every vector of E7,** alone and together.
- **Generated signatures,** in batches of 1 to 300: points with a part of small order, all 14 encodings of small order, unreduced y, S + jL, flipped bits and signs, and pairs whose errors cancel.
- **Chosen digests, weights and encodings,** with long runs of equal bits.
- Seeds 2 to 4 each ran a million of both kinds, on all three builds, with no difference.
- **The field at its bounds,** once, against Python's integers: 60,000 cases for each build, with limbs up to the largest allowed.
- **Planted faults.** The usual run found eight of nine, such as no test of S, a cofactor of 4, and equal weights. The ninth changed no verdict. With the sanitizers for addresses and undefined behaviour, 40,000 cases showed nothing.
- **A review** by another of Ordo's developers, a model like the author, who read the bounds, formulas, recoding and masks, and worked out the constants again. It found no fault. `helper.h` and `binding.cc`, which have no arithmetic, were written after it.

The portable build has run only on x86-64.

`deferred.test.ts` counted on 600 checks taking over 32 ms, and failed. It now adds that time to the node's clock itself.
