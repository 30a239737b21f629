# `paced-client-never-fills-gap`: old calls that waited took every turn

**Found by** a tester of the fixes, at `6c21cfdf`, on real processes. It came with the mend of [`payouts-choke-on-rate-limit`](payouts-choke-on-rate-limit.md), and was in no release.

**How it showed.** At 100 calls a second, 2,000 payments waited behind a refused nonce. The payment that would fill the gap was never sent, in 2 runs of 2.

**Cause.** A call kept its place in the line through every try, and the oldest always went first.

**Fix.** It keeps its place only if the rate limit refused it. One that has had its turn goes to the back.

**Test.** In `light/test/payment-client.test.ts`: "at a rate limit, calls that never end leave a turn for a new one".
