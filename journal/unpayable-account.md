# `unpayable-account`: a stranger can make an emptied account unpayable (open)

**How it shows.** With ten nibbles of its paths crowded, which takes a search of about 2^42 keys, every plain payment to a reaped account aborts and keeps its fee. A payer can get round it by padding a batch.

**Cause.** That payment writes `Account` and clears `ReapedNonce`, which lie by the same hash. A transfer's reserve for tolls covers one such path.

**Not tried yet.** A reserve of 2,400,000 lets the payment through. It is free fuel, so the costliest blocks must be measured again, and the wallet, the model and the vectors must follow.

**Test.** `checks/clients/open-bugs.test.ts` has one that is expected to fail.
