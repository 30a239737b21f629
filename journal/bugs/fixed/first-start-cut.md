# `first-start-cut`: a power cut in a first start used up the launch

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** The power was cut just before each sync of a first start in turn. At 9 of Kestrel's 116 points, and 5 of the signer's 22, the next start was no launch and had an untrusted log.
With over a third of the keys in that state, a new network never finalizes.

**Cause.** The claim was made durable before the trust and the mirror.

**Fix.** Both now go through `Launch.carryOut`, which saves the trust and the mirror first, and then claims. If the claim fails, it takes the trust back (S2).

**Cost.** A start that loses the claim makes two more writes.

**Tests.** `LaunchedLogsTest.noPowerCutUsesTheWordUpAndLeavesTheLogUntrusted` and `aStartThatFindsTheWordGoneLeavesNoLogTrusted`.

A second reader went through a cut after each step, by reading. One between the trust and the claim leaves an empty log trusted, but only where the launch was still open to that key.

## In Ordo

There were two faults. LevelDB names its first manifest in `CURRENT` without syncing that manifest, so after a cut Ordo took a new, empty database for a damaged one, and never started.
It now removes a `CURRENT` that names only that first manifest, which no database with any data has. And Ordo claimed the launch before it saved the logs' trust.
It now saves the trust first, and takes it back if the claim fails. That costs one more write at a launch. `ordo/test/launch.test.ts` stages each, and the node came through a real cut before each of the 94 syncs of its first start.

A second reader followed a crash through each step of Ordo's launch, by reading alone, and found none that uses the statement up and leaves a log untrusted.
