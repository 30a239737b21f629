# `feed-from-nan-skips-deposits`: the back office began at the present, and said nothing

**Found by** a tester of clients, at `4ade88f4`, on real processes.

**How it showed.** Started with no argument or with a cursor, it booked 1 of 4 deposits.

**Cause.** The guide made `NaN` of its argument. JSON writes that as null, which a node takes for the present.

**Fix.** `feed` demands a block's number or a cursor, and the guide takes either.

**Cost.** None.

**Test.** In `light/test/payment-client.test.ts`: "what could not be meant is refused".
