# One measure at the door

**The problem.** [The door](refusing-early.md) had grown two bounds, a best pace, a least delay, withheld room, surplus by rank and a memory of refusals. Three bugs lay between them:
[accepted payments expired](../../bugs/fixed/overload-expires-accepted-payments.md), [weight did not count](../../bugs/fixed/door-ignores-weight.md), and [a final payment was refused](../../bugs/fixed/paid-payment-refused-as-busy.md).

## The measure

A queue's wait is the age of its oldest transaction, plus the time that its places need. [The guide](../../../spec/policy/pool.md#admitting-r51) applies that to three queues.

| Option | Verdict |
|---|---|
| Bound the backlog, by weight | Not enough, by reasoning. When newcomers outrank it, blocks take the newest, the door refills the same places, and the oldest stay for ever |
| Count as surplus what leads only by its date | Not built. A priority does not say why it is high, and transfers would still starve batches, which rank lower by kind |
| Let authors take the oldest first | Not built. A cheap flood would then gain rank by waiting, and older authors would not do it |
| Close until the earliest `last_block` is safe | Not built. One transaction with an era of 4 would close every door |
| Add the age of the oldest | **Chosen.** The room shrinks by a block for each block that passes something over, whatever the reason. Every node sees the same pool, so all close together |

The age also does what "held" did: a burst may fill the whole bound, and a lasting overload only about half.

A weight comes from the fee query, since `validate` gives none and the program could not change. It is halved, as a batch of 100 pays for 80 million and uses about 30.

Deleted: the second bound, held addresses, the delay, withheld room, surplus, `ReadyRanks` and `RefusedLately`.
Kept: the pace, of the network and of each address, and the rule for a socket that cannot be emptied, which [`comeback` needed](wallets-that-come-back.md).
`Load`, `BlockLimit`, `ImportPace`, `HeavySlots`, `AdmissionQueue` and `Fitness` decide nothing about a client. They say what a node builds, imports and fetches, and were not touched.

## What we got wrong first

- The queue of the expiring counted every ready transaction. A `transferAll` with 260 heavy calls behind it would then have closed every door, for one fee a block. That is by reasoning.
- Counting only each sender's next one cured that, but senders with runs behind many addresses then waited for 36 blocks in `OverloadTest`, against its bound of 32. So all count once the queue has aged.
- Any tip above the median passed. A tester then had [596 of 800 tipped payouts expire](../../bugs/fixed/tipped-payouts-pass-the-door.md).

## Twice the capacity, on both clients

These are runs of `lab/scenarios/excess/eras.toml`, with eight nodes and the lab on five cores of a crowded machine.

| Commit | Seed | Load | Accepted, and all final | Refused | Never answered in time | Verdict |
|---|---|---|---|---|---|---|
| `571456b3e` | 1 | 160 s, two crashes | 67,795 | 74,508 | 0 | Passed. The longest wait was 5.8 s |
| `4737d94a6` | 2 | Ten minutes, beside three other networks | 174,883 | 423,732 | 13,640 | **Failed,** also for four slow restarts |
| `50662cc29` | 2 | Ten minutes, the last third beside the whole test suite | 250,904 | 349,901 | 11,495 | **Failed** |

No payment that a node said it had accepted expired or vanished. The failures are [payments that got no answer](../../bugs/fixed/overloaded-ordo-answers-late.md).

## Tests and promises that changed

- `quotes.test.ts` needs a queue of 48 blocks, and a payment that expires in it. Its flood, and the payments that must be outbid, now enter by a node that refuses nothing. The wallets that must get in use a second, default node. No assertion changed.
- `busy.test.ts` may send 11,000 and the recorder's crowd is 12,288, since the first refusal now comes at 10,000.
- `WaitLimitTest` lost the cases of the deleted estimates. Its bound on `retry_after_millis` went from U to 2U, as the guide's did. The spec's 4U is unchanged.
- Five scenarios that queue for minutes sign with an era of 4,096, as do all that have steps, unless they say otherwise.
- Three promises are weaker. A resend is no longer taken sooner than a new payment. "At least 2,048 at once" is now in places, at most a block, and only while the node is not crowded. "Fewer than 16 waiting" is in places, and gives way where payments might expire.

## What it costs

- **An address with nothing waiting can now be refused,** when its payment or others might expire. No node can promise both.
- An address that has had nothing finalized lately starts at 16 waiting, even if its payments outrank the flood. It grows with its own pace, to 80 and 240 in the next two blocks of the default preset.
- What comes back after a refusal is no longer preferred, since there is one bound.
- While a node is crowded it refuses an era with under 21 blocks left, or 26 on the fast preset. So a period of 16 cannot get in then.
- A tip lets in only a transaction of one or two places.
- An idle node takes 10,000 at once on the default preset, and 7,700 on the fast one, where it took 6,144.

## Limits

[One share for the network](one-share-for-the-network.md) has since replaced each node's sixteenth, and bounded gaps.

- A payment that passes by its tip, or fills a gap, is not held back for the old ones. One that waits behind a gap expires if its sender does not fill that.
- Each node keeps a sixteenth of a block, half of it for light addresses alone. So more than 16 nodes, each offered that much from many addresses, [can still starve the oldest](../../bugs/fixed/many-doors-expire-payments.md).
- Under a flood from many addresses, [a busy wallet that outranks it is refused](../../bugs/fixed/flood-refuses-busy-wallets.md) far more than before.
- A flood with eras that comes through a node which refuses nothing now narrows every other node to that sixteenth, and to tips. Its sender pays for the blocks that it fills, but an old era is cheap.
- A ready transaction that no author will take looks like one that is starved, for up to 64 blocks. It needs a genesis whose blocks are smaller than one transaction, or a rival that every author keeps and cannot run.
