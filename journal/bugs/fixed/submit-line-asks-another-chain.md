# `submit-line-asks-another-chain`: the line that finishes a payment had it paid twice

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** The printed `validator submit` line had no `--rpc`. A test network at the default address had another use of that nonce, so the command said to sign again.

**Cause.** The line dropped its node, and nothing compared the genesis.

**Fix.** The line names the node. `submit` first checks the signature against that node's genesis, which it can for all that the commands sign.

**Cost.** One more call.

**Test.** `SubmissionTest.anotherChainsNodeIsNotAskedWhatBecameOfAPayment`.
