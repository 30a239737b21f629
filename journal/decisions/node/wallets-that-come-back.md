# Wallets that come back

**The problem.** [The door](steady-under-overload.md) was built and measured with wallets that give up at a refusal, and with senders who have one payment waiting. Real wallets send again, and a few senders have most of the payments.
With those, one run of `till.toml` on a host that was short of CPU refused 88% and never recovered. A cold `fast/cost.toml` carried 810 a second, where `7cca5b06` carried 1,240.

All figures here are single runs on four cores of a crowded machine. Trust only large differences.

## The trace

We staged two validators and a wallet's node at 2,000 a second, and ran 24 busy loops on their cores for 12 s. A minute later 99% were still refused.
**The chain was healthy meanwhile:** a block took 0.4 s to become final, and most were far from full. Three things held each other in place.

| Link | Evidence |
|---|---|
| Refused wallets came back, so the node could not empty its socket | 13,000 to 19,000 tries a second, for 2,000 payments. A refusal cost 33 µs on the workers and 10 on the socket's thread |
| A node in that state let an address have 512 waiting. Retries come in any order, so those were mostly behind nonce gaps, and stayed | Four in five of the accepted were told `future` |
| The missing nonce passed only within 16 of one that was pooled | A busy sender had thousands outstanding |

The record of the cold `cost.toml` shows the same start. Its 201,802 payments were not lost by a node. From 20 s after the first, no answer came within the lab's 10 s, so each was sent again down the same socket, and late answers were ignored.
The record of `till.toml` was not kept, so that it was the same is an inference.

## What changed

| Option | Verdict |
|---|---|
| Let a nonce pass if any later one is pooled | **Chosen.** P321 promised it. We had feared that one far nonce opens the door for its sender. It does, as a tip does, and the door bounds only honest overload |
| Let only the first missing nonce pass | Not built. A busy sender would gain one nonce in each round of retries |
| Refuse what would wait behind a gap | Not built, for the same reason |
| A node that is behind its socket refuses until that is empty | Not built. With enough wallets coming back it never is, and then nobody is taken and the crowd only grows |
| It refuses for three quarters of each T, and takes for one | **Chosen,** in place of the 512. It needs no count, and no guess at what either costs |
| What comes back may join the long queue | **Chosen.** See below |
| A quicker refusal | Not built. Its profile is flat: parsing, the program's name, the error's text and Netty each take a fifth or so. We estimated a gain of 18% from the simple savings |
| Ask for longer waits when many are refused | Not built then. The lab's wallets soon wait 5 s anyway, and a missing nonce would come later. [It came later](paying-for-needed-votes.md#what-changed) |

A held address keeps a queue of about a second, which is less than a network near its limit needs. While wallets retry, the address stays held until all have been served.
So any load between what the short queue carries and what the long one does was refused for ever after one pause. That is by reasoning: we did not stage it apart.
Letting a returning payment join the long queue ends that, and changes nothing for wallets that give up. Its price is that in a lasting overload with retries the accepted wait 3 s, and not 1.

| After the 12 s | Finalized a second, for the next 30 s | Back to a p99 of 1.2 s, with none refused | The checker |
|---|---|---|---|
| `aaa3bdf2b` | 340 to 1,950 | Not by the end, 43 s later | Not run. Payments were still waiting |
| With all three | 2,300 to 3,140 | After 28 s | Passed: all 155,789 were finalized |

The three were not run one by one. With them, a cold `fast/cost.toml` on the same four cores finalized all 289,987 payments, with a p99 of 18 s, and passed the checker.

## Refused once, for ever

In the last 30 s of that `cost.toml`, 4,146 were finalized a second of 4,000 offered, and yet every payment was refused once. Those that came back kept the queue above the short bound, so each new one was refused, and came back in turn.
That needs no overload, only a load whose own queue is longer than the short one.

So an address is now released when a payment comes back and finds room, and the long queue has refused it nothing for 2U. Wallets that give up never come back, and stay held.
If both kinds share an address in an overload, its queue will swing between the two bounds. We have not run that.

Only a unit test shows this release at work. A second cold `cost.toml`, with it, never caught up while its load lasted: it carried 2,230 to 2,790 a second, with a p99 of 53 s, and then finalized everything and passed the checker.
Its wallets tried up to 34,000 times a second, on the cores that the validators had too. We take that for a slower spell of the machine, since nothing is released while the long queue refuses, but we did not repeat it. **That was wrong:** [its nodes had stopped reading their main peer](paying-for-needed-votes.md).

## Other scenarios

These ran once each on the same four cores, before the release above, and the checker passed each.

| In `lab/scenarios/excess/` | Staged as | Result |
|---|---|---|
| `comeback` | Two validators of 20 keys | Passed. It was normal 18 to 28 s after the pause. We did not run it without the changes |
| `full-preset` | Written | Blocks stayed full, at 333 a second. **Refusals had a p99 of 0.45 s,** against 0.2 |
| `several` | Two validators of 20 keys, and about half the load | Passed. The clients of 0.2.0 got 1,501 a second of 2,500, Kestrel's 389 of 600, and Ordo's 31 of 100 |

## Violations in shortened runs

Three shortened runs of `till.toml` had 471 to 779 violations, and their records were not kept. We cut our staging short in the same way, with a drain of 8 s.
It had 4,415, all of them payments that were never finalized, while `accepted-is-kept` held. A refused wallet waits up to 5 s between tries, and a gap needs more than one round, so 8 s cannot be enough.
