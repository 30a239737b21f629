# `feed-sends-every-account-again`: adding one account sent the whole list again

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** With 95,001 accounts, the node was sent all of them.

**Cause.** The client learned a set's id only by defining it.

**Fix.** It works the ids out, and defines only what the node lacks. The case sends 5,001.

**Cost.** Each address is decoded once when a feed begins.

**Test.** In `light/test/payment-client.test.ts`: "a feed with one more account sends only its last set".
