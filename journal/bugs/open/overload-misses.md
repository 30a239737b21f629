# The overload scenarios miss their bounds

These are in `lab/scenarios/excess/`, but for the last, and are expected to fail. They are too long for `bin/test`. [The results](../../../docs/results/overload.md) have the runs.

| Scenario | Bound | Seen | Cause |
|---|---|---|---|
| `restart` | A vote within 7 s of the start | [7.3 to 9.5 s](../../runs/beside-4ade88f4.md) | [Both cores are full](../../decisions/speed/a-quicker-start.md#the-claim-beside-the-import) until the node is caught up |
| `half-down` | No finality for at most 12 s | 17.9 s, which also fails the checker's bound on pauses | The same, on one core |
| `twice`, `fourfold` | 3,060 finalized a second | 1,701 and 2,303 on crowded cores, and 2,840 and 2,670 on quiet ones before | Full cores, and nodes that are not warm yet. See below |
| Those and `mixed` | A p99 of 2 s | 3.6 to 4.6 s, and 2.3 to 2.9 on quiet cores before | Up to 6,144 are taken before an address is held, which is over 2 s of work there. Fewer would refuse 4,000 a second that begin at once |
| The same | Refusals within 0.2 s | 0.6 to 3.8 s | Probably the lab, on the cores of the wallet's node |
| `within` | 0.1% refused | 5.3%, nearly all in the 10 s after its step | 2,380 a second is nearly all that nodes of that age carry there |
| `open` | 2,720 a second while the pool is full | 1,915 | See below |
| `full-preset` | Refusals within 0.2 s | 0.45 s, on crowded cores | Not traced |
| `floods/many-addresses` | A p99 of 13 s for outbidders | 14.9 s at `afa24df7c`, on four cores, and 23.6 s before | Nine of 605 were late, all sent within 6 s, early in the run, when blocks were backups'. Three were first sent to the Kestrel 10 s late, as when the Ordo gives no answer. The Ordo took the other six, and they missed two blocks. Why is not traced |

## The last runs, and the quiet ones before

The runs of `afa24df7c` had five cores, where the scenarios want eight and more for the lab. **They are worse than the quiet ones in several rows, and do not show whether the code gained or lost.** No build was run both ways.
In `twice`, from 80 s on, the validators got 1.7 to 2.1 of their three cores while 10 to 17 of their threads waited for one. The host stole nothing. So another process had those cores, and we did not see which. The run stands, and was not repeated.

These were on an EPYC without AVX-512, with seed 6501 and eight cores for each network:

| | Finalized a second | p99 of the accepted, s | p99 of a refusal, s | Other |
|---|---|---|---|---|
| `twice`, at `0f51c613d` | 2,840 | 2.27 | 0.04 to 0.08 | The checker passed |
| `fourfold` | About 2,670 | 1.6 to 1.8, but 5.2 in the first 3 s | 0.06 to 0.15, but 0.52 in the first 3 s | |
| `mixed` | 1,617 | 2.91 | 0.02 to 0.03 | The checker passed |
| `open`, at `0f51c613d` and `aaa3bdf2b` | 830 to 1,080; about 1,700 | | | |
| `within`, at `aaa3bdf2b` | | | | 19% refused in the 20 s after the step |
| `restart`; `half-down` | | | | 11.3 to 13.0 s; 15.5 s |

## Full cores

Each validator has 750 ms of CPU a second. At about 2,500 payments a second it spent 186 on admitting them, 115 on the consensus thread, 103 on checking votes, 43 on the network and 38 in the optimizing compiler.
That processor has no AVX-512, so a signature gains little from [lanes](../../decisions/speed/signatures-in-lanes.md). A quarter or more of the consensus thread is loops over the node's 150 keys, after every event.

Quartering the optimizing compiler's thresholds, so that it would finish before the step, did not cure `within`: 54% were refused in its worst 10 s. The host was short of CPU in that one run.

Some validators never got their signature lanes warm, and took a quarter more CPU. That is [cured](../../decisions/speed/lanes-that-stay-cold.md).

## An open door

These are from profiles on a crowded machine. Only [speculation](../../decisions/node/paying-for-needed-votes.md#speculating-behind-a-backlog) was cut.

- A validator's admitting was 97% copies (N15), which pass every bound. So it validates at the rate that the open node accepts, whatever it sheds.
- We infer that its pool is then full of its own copies, so that it wants nothing from peers, and each block is new to the other validators.
- Checking the pool took 6% of a validator, mostly in trying its next block ahead and in judging records.
- Gossip's sweep was 41% of the consensus thread on the wallets' node, which looks again at thousands that each peer already has.
- A validator that stays loaded builds blocks of 600, which is at most 1,500 a second. What loads it is intake and fixed costs, so shrinking does not relieve it. Slowing copies while it sheds load is untried.
