# One state machine for Ordo's scripts and its node

F9 takes an input and fires rules until none applies, as if no time passed. A real node must wait for
its disk in the middle of a rule: S3 has two waits before a signature may exist. If the conformance
target ran different code from the node, the scripts would prove little.

Three shapes were weighed, and only the last was built:

- Synchronous writes inside the rules. LevelDB has none in Node, and they would stop the gossip.
- Sign at once, and hold the vote back until the disk is done. Then every reader of the held votes
  (gossip, justifications, the snapshot of S3) must know which of them may not be seen yet.
- Rules are generators. One yields "save this", and goes on when its caller has done so. A script does
  nothing there, and the node awaits its disk. A vote is signed only after its record is durable, so
  nothing has to be hidden. Inputs that arrive during the wait can silence a key, so the rule looks again.

## Figures

One run each, from trial scripts over `ordo/test/testnet.ts`, on loopback on a 32-core VM that other
jobs were using. Processes were not pinned to one core.

Twelve processes of 50 keys each, 6 s slots, 300 transfers a second among 20,000 accounts, a fifth of
them from five senders. At one node, the five full blocks were final 1,720 ms after their slot began for
the first, and 856 to 970 ms for the rest. A process used about 11 s of CPU in the run's 50 s, and 175 MB.

Two of four validators were killed, with 80 ms slots, until 2,000 blocks were not final:

| | CPU seconds for 20 s near block 300 | Near block 1,900 |
|---|---|---|
| Sync and the executor scan every live block for work | 5.4 | 15.2 |
| The tree keeps a set of the blocks with no verdict | 3.9 | 2.7 |

Counting votes was the expected cost of a long stall, and was not the cost: in a stall the votes name
blocks just above F.

## What went wrong

The first four processes never connected. Node 20 gives a TLS client its peer's certificate only once,
and Ordo asked twice.

The tests first took free ports from the system, and one run lost a port to an outgoing connection
before its node had started. Each test network now has a loopback address of its own.

One test waited to see a returning node with 30 blocks not final. On a busy machine finality came back
between two polls, and the test failed with the network healthy. It now waits until that node has
finalized as far as the stall had reached, which stays true once it is.
