# `dropped-own-block-contests`: an Ordo took its own block for a twin's

**Found by** a tester of the fix of [`stall-fills-disk`](stall-fills-disk.md), which brought it in, and at the same time by that fix's developer. Rank 1.

**How it showed.** In a stall with a faulty author, an Ordo dropped a block of its own, fetched it again, and gave its key up. Finality stayed stopped, even after a restart, in 2 of 3 runs on real nodes.

**Cause.** Only the stored block recorded that this process had sealed it, so it came back as a fresh block from elsewhere (S6.3).

**Fix.** A node remembers its own blocks when it drops them (F10). Kestrel already did, by reading.

**Cost.** A node holds a little more memory for each block of its own that it drops. It was not measured.

**Test.** "a block of its own that is dropped, and comes back, is not taken for a twin's" in `ordo/test/stall.test.ts`. The tester's case then passed in 2 of 2 runs.
