# `checker-runs-out-of-maps`: the history checker gave no verdict at full size

**Found by** a tester of the main job, at `4ade88f4`, in five of five records of 880,000 payments on a million accounts, on 32 cores.

**How it showed.** "Allocation failed - JavaScript heap out of memory", in a thread whose heap was only 550 MB.

**Cause.** Each of up to 24 threads builds the whole first state. V8 takes one memory map for each 256 KiB of heap, and Linux allows a process 65,530, so all threads together can have 16 GiB.

**Fix.** The workers are processes, which read their work from one file. There are only as many as half of the free memory holds.

**Test.** `doctored.test.ts` holds the workers' report to that of one process. The size is too great for a test: make a record with `bin/lab run lab/scenarios/million-receipts.toml --set state.fillers=940000`.

| One record: 1,020,206 payments sent, 728,642 final, a million accounts, 32 crowded cores | Verdict | Most maps in a process | Memory in all |
|---|---|---|---|
| Threads | None | | |
| 21 processes | After 203 s | 15,736 | 43.7 GB |

That run's nodes were starved of CPU, and the verdict said so.

**Cost.** A temporary file of the genesis and the blocks. The memory is still a whole state for each worker.
