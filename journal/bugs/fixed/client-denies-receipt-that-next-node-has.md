# `client-denies-receipt-that-next-node-has`: the client gave null for a final payment

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** The first listed node had joined later, or was cut off. `receipt` gave its null, and never asked the archive that came second.

**Cause.** The client moved on only at an error.

**Fix.** A null is put to each other node once. The guide says what null means. A lagging node itself still answers null, with the blocks that it has searched.

**Cost.** A null costs a call to each node, and up to `patienceMillis` if one hangs.

**Test.** In `light/test/payment-client.test.ts`: "a receipt that one node lacks is sought at the others".
