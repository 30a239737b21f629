# Accepted means kept

*2027-01-05*

A review cut a node off for a minute, gave it 86,000 transactions, and killed it as the cut healed. All were lost. The [journal](accepted-transactions.md) had synced every one,
but when it rewrote its file it asked the pool which were still pending. The pool remembered only the last 32,768 transactions of its blocks, final or not.
Our scenarios could not show this, because their wallets sent again whatever a node lost. They no longer do.

## Finding it unaided

`RandomClientsTest` runs four real nodes, one task at a time, with pools of 16 to 128 places and the other caches in proportion. A seed chooses submissions, floods from peers,
cuts, stuck threads and power cuts, and no client sends twice. Before the fix it failed on all of seeds 0 to 23. On seed 0, one wallet had 67 transactions accepted and 51 finalized.

We had expected a rare failure in one cache. But any of the pool's limits could lose a transaction: eviction by gossip, the room behind nonce gaps, the retries after a reorg,
and the bodies kept of a fork that lost. A watcher was at least told `dropped`. A client of `author_submitExtrinsic` was told nothing.

## Options

| Option | Why not, or why |
|---|---|
| Remember every unfinalized transaction | Mends the example, and none of the other four |
| Exempt clients' transactions from eviction | Each limit needs its own exception, and any client could close the pool to paying peers with transactions that never run |
| A table beside the pool, which offers its transactions again after each head | Chosen. The pool stays a cache that may drop anything, and watches no longer depend on it |

We built only the last. It replaced two classes of the pool, and the special case of a fork whose bodies are gone.

A table that never evicts must refuse, and must not fill for good. So each address has [a share](rpc-shares.md), and R5 names the cases in which a transaction that cannot run is let go.
They count finalized blocks, so that no stall or cut uses them up. The price is that a wallet now waits 64 blocks to hear that its transaction cannot pay, where it waited three.

## What else the fuzzer found

- With questions asked between any two tasks of the disk, 8 of 12 seeds got error 4003 for a read that named no block. The store discards a fork before consensus moves the head.
  The store's finalized block now stands in for the head meanwhile.
- Our first version told a watcher `ready` after `inBlock`, when one block held two transactions that had waited behind a gap (seeds 2 and 11).

Reading for the same kinds found three more. A finalized block whose state a leap had already pruned was answered with null. The next nonce came from the pool's head, which can be
behind a block that the client has heard of. And the store could forget blocks that the pool and the subscribers had yet to visit, so it now waits for both.
