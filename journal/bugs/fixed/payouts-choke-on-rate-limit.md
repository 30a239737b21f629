# `payouts-choke-on-rate-limit`: a run of payments all but stopped at a node with a rate limit

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** `pay` was called for 6,000 nonces at once, at 100 calls a second. About 600 were paid in 150 s.

**Cause.** Each call tried again by itself. The lowest nonce got through only by chance, and the others waited behind it.

**Fix.** After -32005 the calls to that node go at intervals, the oldest first (`Pace`). In the case, all 6,000 were paid in 56 s.

**Not chosen.** A bound on open calls. Calls that wait behind a gap could fill it, and shut out the one that fills the gap.

**Cost.** A new call waits behind older ones.

**Test.** In `light/test/payment-client.test.ts`: "calls that a rate limit has refused go again one by one".
