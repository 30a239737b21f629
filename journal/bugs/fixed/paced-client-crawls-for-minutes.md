# `paced-client-crawls-for-minutes`: after a rate limit, `PaymentClient` made about one call a second

**Found by** a tester of the mends, at `2c682b0ba`. It came with the mend of [`payouts-choke-on-rate-limit`](payouts-choke-on-rate-limit.md), and so is in no release.

**How it showed.** Another program at a shop's address used up the node's limit for 15 s. 75 s later the shop had paid 93 of 750, and after 150 s its oldest payment had waited for 133.

**Cause.** Refusals took the gap between calls to a second. It shrank by half a percent with each call, and never with time, so it needed 200 s to come back.

**Fix.** The gap also halves in every 2 s.

**Test.** `light/test/pace.test.ts`.

**Cost.** A client that stays at a limit is refused about once more in each second, and makes those calls again.
