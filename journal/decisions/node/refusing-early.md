# Overload costs a refusal

**The problem.** A network of `7cca5b06` that carried 3,400 payments a second fell to between 500 and 1,600 when it was offered more, and could stay there once the load had gone.
Nothing bounded the queue by time: a node pooled 65,536 payments, which is 19 s of work, and accepted more. And a long queue made every head dearer.

Unless said otherwise, a figure here is one run of `lab/scenarios/excess/base.toml`, cut to a peak of 30 s, on six cores of a shared machine whose load was 30 to 140. The staging carried about 2,400 a second there when saturated, which we call C: we did not search for it apart. Trust only large differences.

## What a backlog cost

| Loop | How we knew | Now |
|---|---|---|
| The builder put every sender in two heaps, inside its deadline | 66 of its 89 samples. In one collapse its median block held one transaction | `FrontIndex` keeps the senders sorted in X11's four orders, and a block fetches one for each choice |
| Each head scanned and sorted the pool, and validated up to 8,192 again | `pool-check` rose from 15 to 240 ms a second | `Rechecks`: what a block touched or a builder left out, and 1,000 a second of the rest in turn |
| Evicted payments were validated again, and evicted others | Over half of that thread on a wallet's node | 1,000 a second of such offers |
| Gossip's sweep sorted the pool twice | A quarter of the consensus thread | It sorts only what a peer can be given |
| Each newcomer was executed ahead, for a block that would not hold it | 30% of `admit`'s samples. It also used up the room for trials | Only while the pool holds less than a block |
| Validators took in all that was offered until finality lagged | Pools of 65,000 while blocks were late | Slow work alone limits the stock |
| Authors built 4,000, which the next author had not imported in time | Four blocks each at heights 121 and 122 | Not cured: see below |

An earlier prototype took the best 4,500 senders by one order. That loses the wallet that holds fewest, and the last places, behind a flood of many senders. Four trees cost a few microseconds a payment, and are exact: `LongQueueTest` compares them with a full sort.

Three passes over the whole pool remain, and are cheap or paced: for expiry at a head where something expires, gossip's sweep and its stocktaking, and the records after a reorg.

## When to refuse

Two demands pull apart. In an overload the accepted should be final within 2 s, so the queue must be under a second of work. At 0.7 C a crash leaves a queue of two seconds, and nothing should be refused.

| Option | Verdict |
|---|---|
| Refuse while shedding load | [Tried before](../../bugs/open/load-jump-never-recovers.md#refusing-before-validating). It shuts everyone out of a slow node |
| Go by the age of the oldest, as CoDel does | Not built. At 4 C, four seconds of work have come in before any is a second old |
| One window that shrinks when blocks were late | The prototype. It held C with a p99 of 1.5 s, but refused 3% after a step to 0.7 C, and up to a third after a hiccup |
| Two bounds: a wide one, and a short one for an address that has hit the wide one | **Chosen.** Hitting 3U of work is the evidence that it is no hiccup |

The short bound adds the least recent delay of finality. With a fixed time, a network whose rounds are slower than that would shrink its own window for ever, since the pace is the window over the wait. For the same reason the pace is the best of 8U, and there is a floor.

The wide bound's floor sets the first seconds of an overload, when no pace is known. At 8,192 the p99 of a 30 s peak was 5.0 s, against 2.2 s for its last 20 s. It is 6,144, which still lets 4,000 a second begin at once. A weaker network pays for that once, at the onset.

**Fairness is by address,** since the sender is not known to be true before validating, and 40,000 senders each look light.
An address's own pace gives it a window of its own. So a wallet's payments that outrank a flood are not refused for the flood's backlog, and a node that refuses keeps some share beside one that does not.

**What we got wrong first.**

- Any higher pooled nonce let a transaction pass. So one far nonce opened the way for all of its sender's. We made it stay within 16, and [later undid that](wallets-that-come-back.md).
- With no pace yet, an address had 16. Worked through for `floods/many-addresses.toml`, that refuses an honest 55 a second for 40 s. Newcomers now share 8,192. Sharing that among addresses not yet refused fails: each refusal raises the others' shares, to six times the total.
- That was not enough. In a real run the wallets began while the bots were new too, so they had 32, were held, and waited for up to 72 s. Now an address whose payment has overtaken a long backlog gets 1,024.
  Mere promptness would not do as the evidence, since every address is prompt just before an overload.
- We read refusals of 1.1 s at 9,600 a second as the node's. The record showed that the lab had sent them a second late.

**In a stall** a node takes 3U of its pace, or 6,144, and then only what always passes. A payment that is accepted in a stall waits just as long as one that is refused, and the backlog lengthens the recovery.

## Figures

| Offered | `7cca5b06` | Bounded work alone | And less intake | And refusals |
|---|---|---|---|---|
| 5,800: finalized a second, in the peak's last 20 s | 935 | 1,607 | 1,590 | 2,433 |
| p99 of the accepted there | Not final by the end | The same | The same | 2.2 s |
| p99 of a refusal there | | | 24 s | 0.15 s |
| 5 s after the load fell to 1,300 | 14 a second | Draining at 5,300 | Draining at 2,050 | p99 1.0 s, none refused |
| 9,600: finalized a second | | | | 2,684 |

So bounding the work turns a collapse into a drain, and only the refusals keep the wait short. Taking in less showed no gain by itself. The refusals were not run without the rest.
The runs at 5,800 with refusals had the floor of 8,192. That at 9,600 had 6,144, and a p99 of 3.6 s over its whole peak, of which about a second was the lab's own lateness.

**Behind an open node the network carries only about 0.65 C,** against the 0.8 that we wanted. Authors fill blocks that the next author has not imported in time, and `Load` then swings between 250 and 4,000.
We tried keeping a block to what its author's recent imports would do in 2/5 of a slot (`c00e7694`). It gave 1,653 against 1,590, in a run that was already behind when its peak began, and we removed it.
A finer and steadier `Load`, and pausing admission while a node builds, are untried.

### Three runs that missed

Each was one run, shortened, on the same six cores. None lost a payment that was accepted.

| Scenario | What happened |
|---|---|
| `excess/within.toml`, at 1,700 a second | 7.5% were refused, all in the 4 s after the crash. The step had already put the network 5 s behind, so 1,700 was not 0.7 C just then. From 3 s after the crash, what was accepted took 1.0 s |
| `floods/many-addresses.toml` | 4.5% of ordinary payments were refused at first, and those of their first slot took up to 19 s. Then all took 8 s. From 90 s, when a build began on those cores, even outbidders took up to 22 s, though none was refused |
| `excess/several.toml` | The nodes were behind from their start. The old node's clients got 448 a second, Kestrel's 57 and Ordo's 2. The checker found 199 never finalized, which no node had accepted: with an almost empty pool, Ordo went on refusing their resends until the run ended |

So the clients of a node that refuses do lose to those of one that does not. We suspect that the last was the guide's rule for requests that have waited: a slow node keeps a held address held.

### On a quiet machine

Three seeds of `d2214fff` ran in turn with 0.2.0. At 6,800 offered it finalized 2,317 to 2,727 with a p99 of 2.2 to 2.5 s, and 0.2.0 521 to 1,164. [The next page](steady-under-overload.md) goes on from there. Its virtual cores waited for the host for 1.5 to 2.1 s in all in a run, and 0.9 to 9.8 s in those of 0.2.0.

- At 2 C the network finalized two to five times what 0.2.0 did, and was back at a p99 of 0.9 s within 5 s.
- **At 4 C it was not.** Refusals and acceptances both had a p99 of over 30 s, so the queue stands before the check. It is the lab's sender or the node's sockets. Comparing when the lab sent a payment with when it meant to would tell.
- **The mixed network finalized less than 0.2.0 did,** 1,290 to 1,373 against 1,351 to 1,557, though what it accepted took under 4 s where it had taken over 30.

The scenarios' C of 3,400 comes from the prototype's machine. Nobody searched for it here.

## Limits

- It bounds honest overload. One who has many addresses, or raises the tip for ever, still fills pools, and then only the bounded work protects the network.
- Behind a proxy that is not in `rpc.proxies`, a light user is not told from a flood.
- A node that validates more slowly than the network carries has its queue in its sockets. The spec lets it refuse for that, and Ordo does. Kestrel stops reading at 256 requests, so it cannot see that wait.
- Under a program that gives no names, nothing is refused.

## For a pool that is split by sender

`WaitLimit` needs only sums: the ready count, each block's count, and each address's waiting. They can be a little stale, so the check needs no lock.
`Fronts` reads `FrontIndex` through one call, the next after a given front. With an index for each part, that becomes a merge. `Rechecks` splits as it is.
Refusing takes the pool's lock twice and asks the program for one name. Reading the usual layout directly, and not parsing the hex of what will be refused, are the next savings.
Copies (N15) pass every bound, so a validator that keeps a wallet's copies takes in all that an open node accepts.
