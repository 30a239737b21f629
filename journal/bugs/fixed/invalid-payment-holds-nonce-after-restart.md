# `invalid-payment-holds-nonce-after-restart`: a dead payment came back and held its nonce

**Found by** a tester of [the rule on eras](invalid-runs-after-late-fault.md), which caused it, on a real Kestrel. Rank 3.

**How it showed.** A payment from a lost fork was called invalid. After a restart its account's next nonce got 4005, until the era ended.

**Cause.** Neither a record's closing nor a birth block is saved.

**Fix.** When it dies so, it is saved again, with F's number as its last block.

**Cost.** One more entry in the journal. The format is the same.

**Test.** `SetAsideTest.whatWasCalledInvalidHoldsNoNonceAfterARestart`.
