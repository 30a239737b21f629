# Why `bad-disk` fails on crowded cores

**The question.** `bad-disk.toml` and `old-disk.toml` had each failed once on crowded cores, and nobody had looked at why. Did a node lose data, or answer wrongly?

**The run.** We did not have that run's seed. `bad-disk.toml` ran again with seed 1, unchanged, with its 20 nodes and the lab on 3 cores. It failed. No check of agreement, signatures, durability or answers was violated, and none of 24,067 transactions was lost.

| What failed | Who was wrong |
|---|---|
| 14 returns took over 40 s, on both clients | The nodes were late. A Kestrel took about 30 s just to start, and one imported next to nothing in its short lives between faults |
| Finality paused for 28 s and 18 s, and that node stood still for over 7 minutes | The nodes were late. It caught up within about two minutes once it was left alone |
| That node's key was never seen to vote | The checker. A step's fault reached the slow node only after the step had given up. The node stopped signing and said so, as it must, and the lab never restarted it |
| It "did not say what is wrong with its disk" | The deadline. It said so after the step had stopped waiting |

While starved, that node also went 30 s without an import, and logged [`UNREADABLE BLOCK`](garbled-final-block-unreported.md) for a sound chain. The condition ended by itself.

**Not done.** `old-disk.toml` was not run again, nor `bad-disk.toml` on free cores.
