# `large-program-fills-disk-with-events`: under a large program, each block stored a copy of it

**Found by** a tester, at `4ade88f4`.

**How it showed.** Under a program of 4.1 MB, 141 empty blocks took 141 files and 350 MB.

**Cause.** The program counted towards the 2 MiB at which a file of events ends.

**Fix.** It no longer counts, so a file has up to 128 blocks, or 2 MiB of their events.

**Tests.** `OldEventsTest`.

**Cost.** Each file still has the program. By arithmetic, one of 2.5 MB adds 20 kB to an empty block, and a little more than doubles the events of full ones. Storing it once under its hash would end that, but files would then depend on each other, and one damaged program would cost every receipt.
