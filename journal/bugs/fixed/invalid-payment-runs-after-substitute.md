# `invalid-payment-runs-after-substitute`: a bad program's refusal was taken for final

**Found by** a tester of the operator's tools, at `5d4a5efb`, with its variant `halt-drops-accepted-payments`.

**How it showed.** A bad program refused every signature. An accepted payment's watch ended with `invalid`. After the operators' substitute it was lost, or, if a copy had survived, ran after all.

**Cause.** R5 called dead whatever F refused, as if the program were for ever.

**Fix.** Such a transaction is only set aside. It holds no nonce, but is kept, and is tried again after each change of program and each start. A refusal kills it only if the same program once took it, and now says `era` or `signature`: then its era began on a block that lost.

| Not chosen | Why |
|---|---|
| Death by expiry alone | A payment whose era began on a lost block would hold its nonce, and outbid its own re-signing, for the whole era |
| Keeping it for ever | Every upgrade of the transaction's version would leave some for good. So if a bad program makes over 8,192 blocks, the payment is let go, and its watch has said `dropped` |

**Cost.** What can never run may keep its room for 8,192 more blocks. A node that has restarted does not know which program took a transaction, so it says `invalid` only at expiry.

**Test.** `KeptTest.whatABadProgramRefusesIsNotCalledInvalidAndRunsUnderTheNext`.

**Later,** testers broke this rule twice, and [it was replaced](invalid-runs-after-late-fault.md).
