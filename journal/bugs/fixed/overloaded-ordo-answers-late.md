# An overloaded Ordo left submissions unanswered

**Found by** the author of [the door's one measure](../../decisions/node/one-measure-at-the-door.md), at `4737d94a6` and `50662cc29`.

**How it showed.** Both ten-minute runs of `lab/scenarios/excess/eras.toml` failed, with 13,640 and 11,495 payments lost. No node had said that it accepted any of them.
Nearly all were first sent to an Ordo, and had no answer within the lab's 10 s. The lab then sent the same bytes to other nodes, which refused them as busy until their era had ended. It never signs again.

The second record shows more than a slow node. One Ordo answered nothing in time for the last 380 s, though it followed the chain, and though the machine was calm at the end.

## Causes

| Cause | Fix |
|---|---|
| **Only an address that is not light was refused for lateness.** Once the queue is older than an era, nothing in it is accepted, so its address has nothing waiting, and is light. Every request was then validated, and resends kept the queue that old | For a late request, 16 unbegun requests of its address count as waiting (R5.1) |
| An invalid payment waits for finality before it is refused (R3.1). It then went to the back of the queue, and so waited twice | A postponed call goes on before the requests |
| RPC had one slice of 8 ms in each turn of the event loop. On a starved node a turn takes 100 ms, so its three quarters were a sixth | On a node without keys a slice is as long as a usual turn, up to 128 ms. It still gives way to importing |

We had suspected the door's new measure. But `4ade88f4` also exempts a light address, and has the same slices. That is by reading: it was not run.

## On real processes

Half of that scenario (four nodes, 500 a second) ran on three cores of a crowded machine. The Ordo that served wallets had a fifth to a half of a core, and was paused for 30 s, which is longer than an era. Each build ran once, for 110 s.

| After the pause | `43764723a` | Mended |
|---|---|---|
| Submissions answered within 10 s | **None,** in 70 s | Over 24,000 |
| Its queue was empty | Never | After 25 s |
| A refusal's p99, from 25 to 45 s after | | 0.6 s |

Both runs count as lost what was sent to the paused node, since the lab signs nothing again. The history checker found nothing else in the mended run, and did not judge the other.

At `9434bf5b3` that half ran for 250 s with its crashes, and no pause. All 58,316 accepted payments were finalized, and 58,026 were refused. Ordo's refusals had a p99 of at most 1.9 s in each 20 s.
**It still failed, by one payment.** That was sent to a node 0.1 s after the node was killed, and was then refused as busy until its era had ended. So the scenario can count as lost what no node accepted, whenever a crash takes an answer.

**It does not save a node that has under a tenth of a core.** The whole scenario on those three cores left Ordo's thread 8%. RPC's part of that rose from about a sixth to a third, but it still refused fewer than came, and both builds lost about 10,600. That is [`refusals-fill-ordo`](../open/refusals-fill-ordo.md).

**Cost.** An address with 16 late requests behind it can be refused though it has nothing accepted. A starved node without keys that is flooded takes up to twice as long over each turn, which delays what it relays. A validator's slices are as they were, so it still sheds clients first.

**Tests.** In `door.test.ts`, "late requests of which none is valid". In `clients.test.ts`, "a postponed call". The last of `steps.test.ts`.

## What a submission costs

One WebSocket kept 200 submissions open at a node with no peers. The three builds ran at once on three cores of a crowded machine, twice. The figures are µs of the node's thread.

| Build | Taking, of the 2,500th to the 6,000th | Refusing |
|---|---|---|
| `4ade88f4` | 383; 292 | 63; 40 |
| `43764723a`, with the door's one measure | 413; 308 | 60; 57 |
| `ade3d8618`, with signatures in batches | 357; 259 | 58; 60 |

So the new door added about 6% to taking, which is the call for a payment's weight, and the batches more than won that back.
A refusal is no cheaper. The two calls that R5.1's exemptions need are 29% of it, and no function has over 8%, so we changed nothing there.
