# `cold-starts-miss-resumption`: twenty nodes that start at once on eight cores resume late (open)

**Found by** `crash-loop.toml`, with seed 3207 on eight cores of its own, at `f01af494`. Finality resumed after 15.9 s, against a bound of 13, and once paused for 32 s. No other check failed, and nothing was lost.

**Cause.** The cores were full. The record has each vote, and each process's CPU time. These are the three restarts of all nodes, in seconds from the launch:

| | First | Second | Third |
|---|---|---|---|
| The first key votes | 8.5 | 11.9 | 10.4 |
| A quorum has voted | 8.9 | 13.8 | 12.1 |
| The two rounds of passes (S8.1) have ended | 12.3 | Killed again | 14.5 |
| A block is final | 13.8 | | 15.1 |

In the first 12.9 s of the second, each of 7 Kestrels used about 8 s of CPU, and each of 13 Ordos about 3. That is 7.5 cores, and the lab shared the same eight. A quorum is 14, so it needs a Kestrel.
The pause of 32 s is two restarts: the scenario killed all again 16 s after its second launch, just before finality was back.

**What it is not.**

- Not a regression of these fixes. `5d4a5efb` failed with the same seed on eight cores, with 15.4 s.
- Not a wait or a lost message. Once a quorum had voted, a round took 1 to 2 s, as blocks queued for the cores.
- Not a thread that spins. With 7 nodes on 3 cores, a Kestrel used 5.5 to 6.1 s of CPU in its first 10, in five restarts. About two fifths were the JIT's, and no thread of the node's own had over 0.9 s. That network resumed within 9.2 s.

**Why it is left.** There are two cures. One is a cheaper start, which is work on speed: [starting-together](../../decisions/node/starting-together.md) and [a-quicker-start](../../decisions/speed/a-quicker-start.md) have what was tried.
The other is to leave out the passes, without which a key with an old log would sign twice. The scenario's bound stays as it is.

**Test.** The scenario itself. It is too long for `bin/test`, and fails only where each node has well under a core.
