# The overload scenarios miss their bounds

These are in `lab/scenarios/excess/`, but for the last, and are expected to fail. They are too long for `bin/test`. [The results](../../../docs/results/overload.md) have the runs.

| Scenario | Bound | Seen | Cause |
|---|---|---|---|
| `restart` | A vote within 7 s of the start | 11 to 13 s | [Both cores are full](../../decisions/speed/a-quicker-start.md#where-the-time-goes) until the node is caught up |
| `half-down` | No finality for at most 12 s | 15.5 s | The same, on one core |
| `twice`, `fourfold`, `mixed` | 3,060 finalized a second, or 1,980 | 2,840, about 2,670, and 1,617 | The validators' cores are full. See below |
| The same | A p99 of 2 s | 2.3 s, and 2.9 if mixed | Up to 6,144 are taken before an address is held, which is over 2 s of work there. Fewer would refuse 4,000 a second that begin at once |
| `within` | 0.1% refused | 19% for 20 s after its step | 2,380 a second is nearly all that nodes of that age carry there |
| `open` | 2,720 a second while the pool is full | 830 to 1,700 | See below |
| `full-preset` | Refusals within 0.2 s | 0.45 s, on crowded cores | Not traced |
| `floods/many-addresses` | A p99 of 13 s for outbidders | 23.6 s, on crowded cores | The Ordo that takes half of the wallets did not answer within their 10 s. From being sent to the Kestrel, those that we looked at took 2 to 9 s |

## Full cores

Each validator has 750 ms of CPU a second. At about 2,500 payments a second it spent 186 on admitting them, 115 on the consensus thread, 103 on checking votes, 43 on the network and 38 in the optimizing compiler.
That processor has no AVX-512, so a signature gains little from [lanes](../../decisions/speed/signatures-in-lanes.md). A quarter or more of the consensus thread is loops over the node's 150 keys, after every event.

Quartering the optimizing compiler's thresholds, so that it would finish before the step, did not cure `within`: 54% were refused in its worst 10 s. The host was short of CPU in that one run.

In one starved validator of four, the thread that warms the signature lanes still took 149 ms a second, from 75 to 110 s into the run. It normally needs about 1 s in all. That is not traced.

## An open door

These are from a profile on a crowded machine. Nothing was built for them.

- A validator's admitting was 97% copies (N15), which pass every bound. So it validates at the rate that the open node accepts, whatever it sheds.
- We infer that its pool is then full of its own copies, so that it wants nothing from peers, and each block is new to the other validators.
- Checking the pool took 6% of a validator, mostly in trying its next block ahead and in judging records.
- Gossip's sweep was 41% of the consensus thread on the wallets' node, which looks again at thousands that each peer already has.
