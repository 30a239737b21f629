# `untipped-rival-replaces`: a transfer replaces a put of the same nonce without a tip

**Found by** a tester of clients, as part of [`stock-nonce-replaces`](stock-nonce-replaces.md). Rank 3.

**How it showed.** A wallet signed a put and a transfer with one nonce, and neither had a tip. Both were accepted, and only the transfer ran.

**Cause.** One number, the priority, both orders a block and decides a replacement (X11). [The program](../../../runtime/README.md#priority) raises it for a tip, but also for the kind of call, and for a later birth.

Only the sender can sign such a rival, so P34 counts this as its replacing the first. What is wrong is that it may not have meant to, and gets no error 1014. A nonce from `system_accountNextIndex`, of the node that accepted the first, avoids it.

**Why it was left at first.** A pool was not told the tip (X7), and a step of tip gives the very priority that a birth one change of price later does. So no rule for pools can refuse the one and take the other. Two partial cures fail:

- We made a real Kestrel ask a rival to be higher in the priority's low half too. It then refused the transfer with 1014. But an untipped transfer or put with an era still replaced one without.
  And it refused a transfer that meant to cancel a put with a tip of half its fee, since that would take nine steps.
- If a node never replaced what it had accepted, a payment that is outranked in a flood could not be signed again with a tip. This was not built.

A cure needs `validate` to return the tip, which changes the program and both clients. Even then, two rivals that go to different nodes can both be accepted, and only one can run.

**Fix.** The program now names the tip, and only a tip replaces: see [one record for each sender and nonce](../../decisions/node/one-record-for-each-nonce.md).

**Cost.** Signing again at a newer price needs a tip too.

**Test.** "only a tip replaces, and the winner is heard of first", in `checks/clients/rivals.test.ts`.
