# `feed-starves-behind-round-robin`: a feed stopped behind a balancer that takes nodes in turn

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** With three nodes it got only 4008, and booked nothing.

**Cause.** Asking, defining and asking again were three requests, so the definition always reached the same node.

**Fix.** A definition goes in one batch with the question. A first try drew the set from the last answer alone. Its test then hung once: each of three nodes lacked another set, and was always sent its predecessor's. So a later try draws from all that any node has lacked.

**Cost.** None for one node.

**Test.** In `light/test/payment-client.test.ts`: "a feed gets its sets to nodes that a balancer takes in turn", which begins in that state.
