# `payments-expire-after-pause`: accepted payments expired after ten lost slots

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** At 90% load, after a pause of ten slots, 2% of accepted payments expired, on both clients.

**Cause.** While a backlog lasted, X11 put senders with fewer pooled transactions first. A busy sender's queue then grew, and kept it last.

**Fix.** Among equal ranks, every second place goes to the oldest transaction. [The journal of floods](../../decisions/execution/fees-in-a-flood.md) compares this with five other orders, ageing among them.

**Cost.** A flood of equal rank gets half of each block, however few its senders. A backlog that outlasts a payment's era still expires it, and its watch says `invalid`.

**Test.** `TransactionPoolTest.equalsGoInTurnToTheOldestAndToTheSenderThatHoldsFewest`, and `lab/scenarios/floods/lost-slots.toml` on real nodes.
