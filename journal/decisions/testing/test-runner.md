# One pool of cores for all the tests

## The problem

`.ci/run` took 45 minutes on 32 cores at `25bae47e`. Maven ran the lab's classes one after another, and only once every other module had passed.
The bugs' cases ran after that. Maven, three Node runners and the scenarios each sized themselves to the whole machine, so the cure for
[starved scenarios](../../bugs/fixed/starved-scenarios.md) had been to run only three at once.

The aim was 10 minutes, and at most 15, with every limit, seed, load and assertion kept.

## Where the time went

Each part of `25bae47e` ran once, pinned, on a virtual machine with 32 AMD EPYC cores. We did not time the whole old run again.

| Part | Jobs | Seconds, one after another | Longest job | Cores reserved for each |
|---|---|---|---|---|
| Short scenarios | 19 | 1,450 | 129 | 4 |
| Attacks' short forms | 1, now 8 | 864 | 864, now 400 | 4 |
| The rest of `checks/` | 25 | 970 | 137 | 1 to 4 |
| Ordo | 38 | 990 | 266 | 2 or 3 |
| Simulations | 20 | 650 | 76 | 1 or 4 |
| Kestrel's classes | 158 | 590 | 46 | 2 or 4 |
| The rest of the lab | 34 | 600 | 124 | 2 |
| Bugs' cases | 17 | 500 | 70 | 2 |
| The on-chain program | 12 | 70 | 15 | 1 |
| Java's checked build | 1 | 179 | 179 | 2 |
| Other builds and the start-up cache | 9 | 130 | 30 | 2 or 4 |

Two things bound the run.

- **Cores.** The reservations add up to about 19,000 core-seconds, which is 10 minutes on 32 cores.
- **The longest chain.** A cold build and the start-up cache take about 80 s, and the longest network of attacks 400 s more. That is 8 minutes.

Most reserved time is idle. A short scenario keeps 1.1 cores busy on average, and the attacks 1.0. They need the rest only while several nodes start at once.

## What each step gains by itself

These are sums of the times above, not whole runs. Each row is the least that the run would take if that step alone were undone.

| Step | Without it | Why |
|---|---|---|
| Every suite starts at once, and a class is a job | Over 30 minutes | The lab's classes add up to 1,250 s. The scenarios, three at a time, take 480 s, and the checked build and the other modules come first |
| A scenario is a job, on 4 cores where it had 10 | 15 minutes | 1,450 s on 6 more cores is 270 s more of the whole machine |
| The attacks are cut at each new network | 16 minutes | They were one job of 864 s, after the builds |
| Tests are compiled without Error Prone, which runs beside them | About 2 minutes more | No Java test could start for 179 s. The plain build takes 20 s |
| A method is a job, in the lab's long classes | No more for the whole run | The longest class takes 261 s. Run alone, `TroubleTest` falls from 255 s to its longest method's 77 s |
| The longest goes first | Up to 7 minutes more | Seen once: Ordo's 266 s file had no estimate and started late, and the run ended 116 s after all else |
| A network namespace for each job | No more | It buys safety: no test can take another's port, or dial another's node |

## Choices

**Exclusive cores, not shares.** Shares would use the idle time, and might reach the 8 minutes. But two scenarios that restart their nodes at the same moment would then slow each other,
and that is how they failed before. Five of the busiest scenarios also passed on 2 cores, in one run each, so 4 leaves a margin. Three would save about 50 s.

**Nothing passes a job that waits for cores.** Filling the gap with small jobs would keep a wide job waiting for as long as there are small ones. The price is at most three idle cores.

**One JVM for each class.** A start costs under a second. With Surefire's forks, Maven would choose the cores and the order, and would know nothing of Node's tests.
So a small launcher runs JUnit, with the flags that Maven's own runs use. It costs a third compilation of the source, in a folder of its own. Sharing the programs' folder would let `bin/kestrel` rebuild a jar under a running test.

**Estimates in one table.** A fresh checkout has no times to learn from, and the order matters only for the few jobs over a minute.

**The attacks keep their networks.** Thirty-four of them share one, and each meets what the earlier ones left behind. Cutting that in two would change their load, so the cuts are only where `bin/attack` started another network anyway.
The seed is still 1. Each job draws from its start, so the later networks get other keys than they did, as they do when an attack is run by name.

**No namespace of processes.** It would make cleaning up certain. But every job would then have the same process ids, which name the JVM's files in `/tmp` and [choose Ordo's test addresses](../../bugs/fixed/flaky-tests.md).
The runner instead kills what is in the job's session, or has inherited a variable that marks the job.

## Wrong guesses and failures

- We expected the lab to be the longest part. The attacks were, and the review that proposed this work had not timed them. They alone would have missed 15 minutes.
- We expected a scenario to need a core for each node and one more. All pass on 4.
- ArchUnit tells tests from the product by the path `target/test-classes`, so three tests failed when the classes moved. The build's folder now ends in that.
- With an empty Maven repository, the three builds failed in 3 of 6 starts: two that fetched one file shared its partial copy. With resuming turned off, each has a copy of its own, and none of 6 starts failed. A machine that has built before never shows this.
- Node counts a file with no tests as one test that passed. The reporter leaves the file out, so such a job now fails.
- The operators' tests chose ports by process id, from 100 ranges. Without namespaces, 16 processes would often have shared one. Each now holds its ports.

## The whole run

`.ci/run` took 715 s on 32 cores at `d1530883`, from a fresh checkout, in one run. By then there were 3,145 tests in 409 jobs. Seven failed, in four files. Three of those files have no real nodes. The fourth is a new test of Ordo, whose cause was not yet known.
The jobs reserved 21,700 core-seconds, which is 95% of the pool for that time, while the processors were about half idle. So the order is nearly as good as it can be, and only smaller reservations can bring 10 minutes.

Once those were mended it passed three times running, in fresh clones on a quiet machine: in 689 s at `8c13c4e2`, and in 699 and 686 s at `fdc98137`. Each had 3,156 passing tests.

These are untried, and their gains are sums:

- Three cores for each scenario would save 45 s, out of the margin that keeps them from starving.
- The simulations and the other jobs with no deadline could run at idle priority, on cores that real nodes have reserved. That would save up to 70 s.

## The count

The new runner found the same 2,854 tests in `25bae47e`. It adds 7 for the attacks' networks, and its own 17.
A Node test of an open bug now counts as skipped, as Java's always did, and Java's are now listed in the summary too.
