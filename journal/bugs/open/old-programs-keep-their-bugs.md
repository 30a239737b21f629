# `old-programs-keep-their-bugs`: versions before 5 lack the mends of stake (open)

**Found by** the author of those mends: [`cheap-heads`](cheap-heads.md) and [`clock-glitch-frees-stake`](clock-glitch-frees-stake.md).

**Why it is left.** Finalized blocks ran those versions, so their bytes cannot change. A chain is cured by [upgrading](../../../docs/upgrading.md#the-program).

**Test.** "nor does it under version 1", in `runtime/test/locks.test.ts`, is expected to fail.
