# `genesis-check-starves-http-calls`: the genesis took every call that a rate limit allowed

**Found by** a tester of the fix for [`http-feed-books-another-chain`](http-feed-books-another-chain.md), which caused it. It was never released.

**How it showed.** With 500 calls open over HTTP, at 100 a second, 5 a second were answered.

**Cause.** Each batch asks for the genesis first, and so took each call that had become free. The real question was then refused.

**Fix and test.** Those of [`payouts-choke-on-rate-limit`](payouts-choke-on-rate-limit.md).

**Cost.** The case now gets 49.5 answers a second, since each counts twice. Version 0.3.0 got 100. A WebSocket has no such cost.
