# `http-feed-books-another-chain`: over HTTP, a feed took another network's deposits

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** A test network's node came up at a listed address. The feed booked its deposit of 999 TSR, and its cursor skipped a real one.

**Cause.** The genesis was checked once for each wire, and an HTTP wire never ends.

**Fix.** Each HTTP request is a batch that asks for the genesis too, so one node answers both. Checking again after a failure would not do behind a balancer.

**Cost.** Each call over HTTP counts twice against `rpc.calls_per_second`, and `rpc.batch_length` must be at least 3.

**Test.** In `light/test/payment-client.test.ts`: "over HTTP no answer of another chain is taken".
