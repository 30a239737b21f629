# `unpayable-account`: a stranger could make an emptied account unpayable

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** The first review of the program found it. With ten nibbles of its paths crowded, which takes a search of about 2^42 keys, every plain payment to a reaped account aborted and kept its fee.
It had a twin: a crowded account could not be emptied into another crowded one.

**Cause.** That payment wrote `Account` and cleared `ReapedNonce`, which lie by the same hash, and a transfer's reserve for tolls covers one such path. Reaping writes the sender's `ReapedNonce` beside the recipient's `Account`.

**Fix.** `ReapedNonce` stays when its account returns, so a payment writes one path that its admission has not. A transaction that may reap its sender has a second reserve.
Tripling every reserve would also have done, but would have doubled the fuel that a batch of transfers can burn for its fee.

**Cost.** An account that has returned keeps an item of 84 bytes. A transaction that may reap has 800,000 more free fuel, once.

**Still open.** With 16 nibbles crowded, which takes about 2^66 keys, the payment still aborts. With 15 it does not, though our arithmetic had said 14. Any reserve is passed by some search, and a larger one is free fuel for every transfer, so it is left.

**Test.** `checks/clients/crowded-paths.test.ts`, on both clients. Its last case is expected to fail.

**A later tester** ran the test on both clients, and on real nodes emptied an account and paid it again, twice. Its nonce went on from where it was, and both clients refused the old ones.
