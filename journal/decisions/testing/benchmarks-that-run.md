# Benchmarks that run

**The problem.** `lab bench import` had stopped working in two ways, and no test ran it with Kestrel. Each benchmark now has a smallest form in `ShortBenchesTest`, which judges its verdict and no time.
They take 18 to 40 s each on three cores, and about 100 s for Kestrel's import, whose blocks are always full and which tries every costly kind.

## "The node did not author"

| Tried | Result |
|---|---|
| Give the key a trusted log before the first start. It had none, so it counted as lost, and might not seal for 32 slots | Passed, until keys had to see a claim of theirs finalized. Prepared blocks cannot echo one |
| Put the claim into the prepared blocks | Not built. A claim names the head at which it was drawn, so the blocks would fit one timing of one plan |
| Skip the builds that the node declines | Not built. It would have skipped them all |
| **Have the lab's three validators send heartbeats** | The key resumes as after any restart of a quorum, and is backed however far finality lags. 23 builds in 60 paced blocks, with none declined |

The first and the last are both kept. The lab also no longer asks for a build just after skipping three slots or more, since the node then takes itself to have been frozen.

## "A call did not end as meant"

Only the deep puts failed, by running out of fuel. Their keys of 105 bytes were chosen before paths had tolls. Such a put may use 8.6 million, and one under a comb of 208 nodes needs 14.2 million.
A put's weight grows with the square of its key's length, so the keys are now padded to 152 bytes, which pays for 15.9 million. By that arithmetic 128 of them fill a block, which is the new default of `--deep-keys`.

With both mended, `bin/lab bench import --cores 2` passed at its default size, with 35 builds and every costly kind, in about eight minutes.
