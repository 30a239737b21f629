# `load-jump-never-recovers` and `fast-overload-collapses`: open

**Found by** [runs of the fast preset](../../../docs/results/fast.md).

**Small stagings.** Four Kestrel validators with 600 keys, two wallet nodes and the lab shared three cores, and the load jumped from 100 to 2,100 a second for 15 s. Even at `a0af39e1` they finalized all 39,001 payments.

It took less CPU than that to see a collapse: four cold validators and the lab on two cores, taking 500 a second from slot 0 for 70 s. Their events queued for 2 s or so.
A node's consensus thread and its compiler each had about a quarter of its time. Late finality then set 600 keys beating, which kept it late.

| One run each | F when the load ended | Longest pause | Still waiting 70 s later |
|---|---|---|---|
| `a0af39e1` | 2 | 42 s | 20,008 |
| **Importing first; and heartbeats and passes over the pool are spaced out under load** | 5 | 47 s | 4,383, and then all were final |
| And RPC threads rest while events have queued for 50 ms | 28 | 17 s | 21,787 |
| The same, at 500 ms | 15 to 18 | 32 s | 23,985 |

**What failed.** Slowing the RPC threads (`1bd77909`) kept finality going under the load, but the backlog drained later, and reads timed out. In four runs the lab could not even record the blocks.
The checker then reported finality with no justification, which came from that gap in the record. We removed it.

**Payments counted as lost.** In one collapsed run the checker said that nodes had lost accepted payments. We traced one: its node still kept it, and it had missed three blocks while the node shed load. No node was seen to have forgotten one.

## At full size

At `c66272a4`, on 32 cores, with one seed each, `fast/overload.toml` and both `many/*-one-machine.toml` passed, with no violation. `fast/busy-kestrel.toml` recovered from its jump within 40 s and lost nothing, but missed its p99: 4.5 s against 1.5.

## What is left, and why

Four cold validators and the lab on two cores still collapse. No one thread is at fault: consensus had a sixth of the time, and the threads that serve clients and the pool over a third.

| One run each | F after 67 s | Longest pause, in slots | What else |
|---|---|---|---|
| `451bfa6d` | 12 | 31 | All was final 38 s after the load |
| Room for 2,048 accepted payments, so that the rest are refused | 4 | Not kept | The wallets sent them again, and 11,670 still waited 68 s after the load |
| Service threads at nice 10, and background ones at 15 | 69 | 6 | All was final within 18 s. But 25 of 262 questions went unanswered, and one node's subscriber heard of no finality for over 10 s |

So priorities cure the stall, and shut clients out instead, as resting the RPC threads did. A nice value also counts against every other process on the machine, and a thread that inherits it cannot undo it.
We kept neither.

On 32 cores, `fast/overload.toml` and `fast/busy-kestrel.toml` [later recovered](overload-never-drained.md).

## Refusing before validating

At `72fb06a2`, a node that sheds load while finality lags by over 2U answered 1016 to every new submission, before any signature was checked. The same staging ran with and without that, alternately, on seeds 1 and 2.

| | Without | With |
|---|---|---|
| F after about 67 s | 17, 3 | **74, 63** |
| From a slot to its finality, median, s | 22.6, 33.3 | **2.9, 2.4** |
| Longest pause, in slots | 52, 70 | 15, 15 |
| A payment's wait, median, s | 50, 84 | 51, 32 |
| Violations | 1, 5 | 1, 1 |

**It is the best cure so far, and we removed it.** Both runs still failed, since nothing was final for their first 17 s.
And it is not safe as it stands. Without validating, a node knows neither the sender nor the depth, so it refuses what R5.1 keeps reserves for.
Whoever can keep a node busy during a stall could then shut every wallet out, where today a flood uses up only its own address's share. A slow machine in a stall would refuse with an empty pool.
The next thing to try is to refuse so only those addresses that hold much already. That changes R5.1 for wallets behind a shared proxy.

**Test.** The case `load-jump-never-recovers` in `checks/bugs/` is expected to fail. It leaves two validators with 600 keys one core. It is a matter of time, so it failed in six of ten runs beside other work, and passed the rest. With its payments left out, it passed its one run.

## With the new pool and door

A cold `lab/scenarios/fast/cost.toml` on four saturated cores once carried 810 a second, and never recovered. That had [another cause](../../decisions/node/wallets-that-come-back.md), which is cured.
