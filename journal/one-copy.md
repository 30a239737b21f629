# `one-copy`: an accepted payment is lost with its node's disk (open)

**How it shows.** A node that is cut off accepts payments, and then loses the folder that holds them. None is finalized. One damaged record costs its own payment in the same way ([journal-damage](journal-damage.md)).

**Cause.** A node answers once the transaction is on its own disk, and a peer may not have it yet.

**Not tried yet.** The node would answer only once a vetted peer has saved the transaction too, and would refuse if it has no such peer. If no answer comes, the client needs a new error that says "it may still be finalized: send the same bytes again".
That adds a message, a round trip and a second table in both clients, and every test that submits to a lone node must be staged again.

**Test.** `checks/bugs/cases/one-copy.ts` is expected to fail, for both clients.
