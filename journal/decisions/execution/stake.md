# The smallest stake that is real

*When nodes report, and how seats change hands, are superseded by [the roll call](roll-call.md).*

## The problem

In the first version, stake bonded for one block won a seat, the seat needed no node, and only the dead set could finalize its
successor. That ended finality for good, for 0.0007 TSR. The key on a validator's disk also owned its money, nothing was slashed, and the
schedule was known for ever. [The rules](../../../runtime/STAKE.md) are in the program; these are the choices behind them, all made by argument.

## How the chain learns that a node runs

| Option | Why not, or why |
|---|---|
| Missed turns, read from headers | A turn comes once an hour, the next author can fake a miss, and a candidate has no turns |
| Votes, carried in blocks | 53 kB a block, and the author chooses whom to leave out |
| **A free report, once an epoch, that signs a recent finalized hash** | Chosen. It cannot be signed ahead, costs one transaction a block at 600 seats, and stops by itself in a stall |

Each key's moment in the epoch comes from its first bytes. Sent together at the boundary, 600 reports would take a third of a block that is already 90% full.

The report is also what puts a candidate in the queue. With every bonded account in the queue, rich accounts with no nodes would fill the part that an election can afford to read.

## The seed

The plan was a hash chain for each key. But a chain has a position that must move with the key between clients and signers, and 600 chains of 65,536 links take seconds to make at
each start. Instead an author commits to the hash of its own signature of the slot, which it can make again at any time, and the state remembers which slot that was.

Carrying the reveals in the presence reports looked simpler still, and is wrong: a staker with k keys could hold all k back, and choose among 2^k seeds. In headers only the epoch's last authors
have a choice. A commitment must also be some blocks old to count, or an author with two turns in a row could search for the mix that it wants.

## Evidence names its chain

A vote is GRANDPA's 53 bytes, so that other people's software can check it, and it holds no genesis hash: only 48 bits of one, as the first set id. A chain that changes its set in every block reaches a
million ids, so about 2^28 tries give a genesis whose ids meet ours. An operator who used one key on both would have signed a "conflict". So evidence carries each vote's target header,
and headers name their genesis in an item that every node checks. Seals get the same from that item, and no signed message had to change.

## Depth has a price

Hashing users' keys would have mended the shipped program alone. A price by key length cannot tell an account's 80 bytes, 13 nodes deep, from 80 bytes that branch at every nibble. So the host counts the nodes,
and the first 16 are free. That put a new danger in `end`: stakes can be chosen to make the queue deep, and an election that ran out of fuel would halt the chain. It reads at most 128 places for that reason.

## What a cold reading found, before any node was written

- Attackers could precommit a made-up header that named no chain. It backed their fork and was no evidence. A seed is now inherited, and ancestry must have one.
- After a stall every key looks silent, so the first quorum to report could evict the rest. Elections now wait one more epoch.
- A key that reported once and died was still "present" when its term began.
- With incidents of a fixed length, a group could straddle the boundary and pay a quarter. An incident now lasts while offences keep coming.

The penalty is ((3k - 2) / n)², and not the usual (3k / n)², so that one accident among ten validators costs 1% and not 9%.
