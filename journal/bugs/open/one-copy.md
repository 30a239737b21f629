# `one-copy`: an accepted payment was lost with its node's disk

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A node that was cut off accepted payments, and then lost the folder that held them. None was finalized. The checker of the promises and a review of storage both found it.

**Cause.** A node answered once the transaction was on its own disk, and a peer might not have it yet.

**Fix.** A node answers only once a vetted peer has saved the transaction too, or it is final (R5.3, N15). With no such peer it refuses. If no word comes, it answers 4006: a lost request and a lost answer look alike.

**Cost.** A round trip and a second sync for each answer, and twice the room and the writes. A node that is cut off alone accepts nothing. In a stall, a peer that has restarted confirms nothing, since it is not caught up.
A vetted peer can say Kept and keep nothing, and any node that is dialled is vetted. The transaction then has one copy, as before. No message can prove that a peer will keep something.

**Test.** `checks/bugs/cases/one-copy.ts`, for both clients.

## In Kestrel

`CopySeeker` asks, and prefers members to other vetted peers. `CopyKeeper` serves peers in turn, and `CopyService` holds the answers. A Kept is not remembered, so sending again seeks a copy again.
Each client's address has at most 512 KiB asked for at a time, or slow keepers would be sent a whole backlog at every timeout.

Gossip usually brings a transaction to its keeper before the Keep does. What is pooled already may use no reserve when a client sends it, so a copy is allowed to.

A held reply used to count among its connection's 256 waiting requests, and its bytes did not count at all. It can now be held for seconds, so both are the other way round.

The tests are `TwoCopiesTest` and `CopiesTest`. Tests and scenarios in which a lone node accepted now give it a keeper that lies or loses its disk, so that the node still has the only copy.

## In Ordo

Ordo follows R5.3 and N15, in `network/seeking.ts` and `network/keeping.ts`. It remembers a Kept until it stops. At most 16 submissions wait for one transaction, and any more get 4006 at once.
A peer may have 16 MiB of Keeps waiting, and strangers share one turn at the work. Its small and its large transactions have separate limits, since one client's flood of large ones had used up the writes that the keeper allows the whole node.

It doubles the wait before each new Keep of a large transaction. Without that, each one of `bin/attack pool-squat` that no peer would keep was sent again every T/2, which is 46 times with slots of 6 s.

An answer that waited for the disk used to hold up everything later on its connection. It can now wait for seconds, so only the notices of the subscriptions that it opened wait with it. Answers on a WebSocket can therefore overtake one another.

The tests are in `ordo/test/copies.test.ts`, and "so does Kept" in `durable.test.ts`. They failed when Ordo was made to seek no copy, to accept with no peer, and to say Kept before its save. Two older tests submitted to a lone node. They now give it a peer that only says Kept, so the node's own disk still has the only copy.
The planted bug `pass-nothing-on` lies in the same way.

**A later tester** killed four real Ordo nodes at once after 70 s of faults, twice: each of 2,210 accepted payments that still waited was on two disks, and all were finalized after one node lost its copies. With an only keeper that ran a quarter of the time, one address's flood of large transactions made 8 of 29 other wallets' puts of 600 bytes get 4006, though no small one did.

**A later tester** killed five real nodes under load six times, each time taking one Kestrel's saved transactions, and all 9,195 accepted payments were finalized. With a paused keeper, Kestrel's answers over HTTP, in batches and on a WebSocket were right, but [a pair that holds a quorum](../fixed/sufficient-pair-one-copy.md) lost a payment, which was a new bug.

## A scenario that was restaged

The long `accepted-then-killed` wants 15 orphaned blocks, and made 12, since a side with at most f keys now stops sealing after 16 slots (S4). Its cut-off side has one key more, and passed with 26 and the same bounds.
A tester noted that the others then no longer finalize during the cut. So `accepted-then-killed-minority` keeps the old keys, and asks for 10.

**A later tester** played lying keepers against real nodes of both clients. A stranger's Kept, one that came before its payment, and one of other hashes all left the answer at 4006. As keepers, both named nothing that was forged, outbid or unfunded.
