# `one-copy`: an accepted payment is lost with its node's disk (open)

**How it shows.** A node that is cut off accepts payments, and then loses the folder that holds them. None is finalized. One damaged record costs its own payment in the same way ([journal-damage](journal-damage.md)).

**Cause.** A node answers once the transaction is on its own disk, and a peer may not have it yet.

**Not tried yet.** The node would answer only once a vetted peer has saved the transaction too, and would refuse if it has no such peer. If no answer comes, the client needs a new error that says "it may still be finalized: send the same bytes again".
That adds a message, a round trip and a second table in both clients, and every test that submits to a lone node must be staged again.

**Test.** `checks/bugs/cases/one-copy.ts` is expected to fail, for both clients.

## In Ordo

Ordo follows R5.3 and N15, in `network/seeking.ts` and `network/keeping.ts`. It remembers a Kept until it stops. At most 16 submissions wait for one transaction, and any more get 4006 at once.
A peer may have 16 MiB of Keeps waiting, and strangers share one turn at the work. Its small and its large transactions have separate limits, since one client's flood of large ones had used up the writes that the keeper allows the whole node.

An answer that waited for the disk used to hold up everything later on its connection. It can now wait for seconds, so only the notices of the subscriptions that it opened wait with it. Answers on a WebSocket can therefore overtake one another.

The tests are in `ordo/test/copies.test.ts`, and "so does Kept" in `durable.test.ts`. Two older tests submitted to a lone node. They now give it a peer that only says Kept, so the node's own disk still has the only copy.
The planted bug `pass-nothing-on` lies in the same way.
