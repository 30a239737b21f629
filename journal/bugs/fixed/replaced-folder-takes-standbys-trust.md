# `replaced-folder-takes-standbys-trust`: a replaced node that starts first on a shared local mirror gets the key

**Found by** a tester of [the mend of `old-folders-halt-the-chain`](../open/old-folders-halt-the-chain.md), which brought it.

**How it shows.** Two data folders on one machine share a mirror. While the working one is stopped, the one that it replaced is started, and inherits. The other is then untrusted when it starts. If the operator stops the first, and finality needs the key, it waits. Nothing is signed twice.

**The way out.** Start the first again, or run `history trust` on the other, which has all that the mirror has.

**Why it is left.** With the standby stopped, the replaced folder has the same files and locks as a restored one, which must inherit. Letting an untrusted log inherit too would end the stall, but would also trust logs that were lost, or opened with `auto_resume` off. That was not built.
The old bug took only a restore, and this takes two nodes with one key on one machine, so the mend stays.

**Test.** `MirrorTest.aStandbyKeepsItsTrustThoughTheFolderThatItReplacedWasStartedFirst` is expected to fail.

**Afterwards.** This bug and its test are gone, since S10.1 [was undone](../open/old-folders-halt-the-chain.md#that-fix-was-undone).
