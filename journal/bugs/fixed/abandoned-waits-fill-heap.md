# `abandoned-waits-fill-heap`: one client's abandoned waits ended a Kestrel

**Found by** a tester of limits, at `4ade88f4`, on real processes.

**How it showed.** A client called `tessera_submitAndWait` for a payment behind a gap, hung up, and called again. A heap of 1 GB was full after 17,000 calls of 60 kB.

**Cause.** A waiting call's bytes are charged to its connection. But the wait outlived that, for 30 s, with its own copy of the transaction.

**Fix.** Whatever a call waits for ends when its client hangs up (`HangUp`). The payment stays accepted. A held call keeps its address and no longer its whole request, a watch keeps only the hash, and watchers are in a set.

**Not chosen.** Charging abandoned calls to their address. That needs a refusal of its own, and many addresses could still add up.

**Cost.** An entry in a set for each call that waits, and a larger collection for each kept transaction. Neither was measured.

**Test.** `ReceiptsTest.aCallEndsWhenItsClientHangsUpAndThePaymentStillRuns`.
