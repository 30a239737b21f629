# Submissions in groups

## The problem

One node on four cores was offered 10,000 transactions a second, with slots of 2 s, and used 2.6 cores. We expected signatures, syncs and the pool's lock to lead the profile.
Signatures were 13%, syncs 1%, and the lock 1.4%. About a quarter was **waking threads**: a node that keeps up meets each transaction alone, and woke `rpc-io`, `rpc`, `pool-news`, `copies` and `consensus` for it. Nor could signatures be batched.

## Options

| | For | Against |
|---|---|---|
| One line for all clients, drained in batches | It also batches many slow connections | Its work falls outside each address's share of time (R4), it needs bounds of its own, and a batch's next nonce could pass its submissions. Not built |
| **Groups within a connection** | Shares, bounds and order stay as they are, and a client's bad signatures cost only that client | A connection that sends one at a time gains nothing in signatures |

A turn takes up to 64 small submissions, and `TransactionPool.expect` asks the program about them together. That only fills a cache: each is then decided as before, and asked about again if the head has moved. Gossip and copies use the same call.
A turn can now last for 64 admissions, where it was half a millisecond.

Groups form because a connection that makes over 1,000 submissions a second is read only every 6 ms ([later 12](cost-of-a-payment.md#unoptimized-code-and-waking-up)). Under load, `pool-news` and `copies` run every 4 ms. A quiet node waits for neither.

## What each change gained

These are single runs on shared cores, whose speed varied by a third from run to run. The changes were not timed one by one, but each acts on another part of the profile. Figures are shares of a node that used 2.6 cores both times.

| Change | Part | Before, % | After, % |
|---|---|---|---|
| Paced triggers, and one timer for many waits | `pool-news` and `copies` | 9.4 | 1.8 |
| | Waking them, under the pool's lock | 5.3 | Under 1 |
| | `consensus` | 9.5 | 6.2 |
| Paced reads, and no wake for a held reply | `rpc-io`, and waking it | 11.3 | 8.0 |
| A notice is encoded once for all watchers | `pool-follow` | 4.5 | 3.6 |

That second run's total did not fall, since its cores were slower: the same signatures took 17.5% where they had taken 12.9.
In a later run at 14,000 a second, sorting senders for eviction only on demand took `SenderQueues.add` from 3.7% to 0.9, and [lanes](signatures-in-lanes.md) took signatures to 8.6%.

A head no longer scans the whole pool, unless something may have expired, or after a reorg or an upgrade. It still visits each sender. That gain was not measured.

## The rate

One node on four shared cores, with slots of 2 s, over 18 s, as `bin/steady-rate` measures it. Each row is one run, with no history checked. The node is sufficient, and so seeks no copies.

| Build | Offered | In blocks, a second | Cores busy | The limit |
|---|---|---|---|---|
| `25bae47e` | 12,000 | 8,029 | 2.4 | Every build ran out of time |
| Groups, lanes and a quicker builder, under a profiler | 14,000 | 11,040 | 2.5 | The same |
| Also building ahead of the slot, under a profiler | 16,000 | 12,100 | 2.3 | The last blocks emptied the pool. We infer that it was the lab, which had two cores |

Sixteen cores were not measured.

## What is left

The profile is now flat. Of a node at 14,000 a second: the collector 14%, the program's calls 11, `rpc-io` 9, signatures 9, deciding 9, `consensus` 6, the JIT 6 and the journal 5.
A pooled transaction is about 65 objects, half of them its recordings, and the collector paused for up to 113 ms about once a second.

Left alone, since neither showed in a profile: notices are still queued under the pool's lock, and the next nonce still walks its sender's run. The load asks for no nonces, though.

## The 5,600 payments that took a dozen blocks

With slots of 1 s and five nodes on two cores, they took 11 blocks, of 24 to 1,501. All but the last ran out of building time, on a JVM that had just started and had only its first compiler. So the pool was not the cause. This was before blocks were built ahead of their slot.
