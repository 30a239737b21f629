# `upgrade-breaks-fee-bound`: a payment pays more than its signature agreed to (open)

**How it shows.** A payment that is quoted and signed before the shipped upgrade, and included after it, pays 1.41 times its quote. In a rising price it pays 2.83 times, where twice is promised.

**Cause.** Version 2 charges its own base fee, whatever the transaction's birth.

**Not tried yet.** Version 2's migration would store its first block, and a mortal transaction born up to eight blocks after that would pay version 1's base fee. The ledger's model, the lab and the checks each reckon fees too, and must follow.

**Test.** `runtime/test/upgrade.test.ts`, "an upgrade does not raise what a signature has agreed to pay", is expected to fail.
