# `lagging-node-outbids-final-payment`: `pay` threw 1014 for a final payment

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** The first listed node was cut off, and held a rival that had lost. The second had the receipt.

**Cause.** A node gives 1014 by its pool alone, however old its head is, and the client threw it at once.

**Fix.** The client looks for the receipt at all its nodes first. A lagging node still answers 1014, which belongs with `null-for-final-block`: one test of a fresh F for every denial.

**Cost.** A call to each node for each 1014.

**Test.** In `light/test/payment-client.test.ts`: "a rival that only a lagging node still holds".
