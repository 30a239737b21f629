# `rehearse-counts-council-call`: a rehearsal passed a program under which every transfer fails

**Found by** a tester of the operator's tools, at `a0af39e1`, on a real node, in 2 of 2 runs. Rank 3, since the output did say that six now fail.

**Cause.** [The earlier mend](rehearse-skips-wallet-payments.md) asked for one transaction that succeeds. In the guide's order, the council's approval of that very program is always one. The guide's own example passed only so, as did `StakingTest`.

**Fix.** What the council's members send counts for nothing. More of the rest must go through than now fail. The guide makes a payment first.

**A failed attempt.** `6b1ebd7d` left out only transactions that hold the new program or its hash. A tester of that got a false pass, and a false failure, from the calls for an earlier proposal (`rehearse-counts-earlier-proposal`).

**Not chosen.** Counting only `Transfer` events would fail every rehearsal of the Rust template, which has none. Failing at any changed outcome would leave no way to pass an upgrade that means to end one call.

**Tests.** `StakingTest` and `UpgradeRehearsalTest`.

**A limit, `rehearse-fails-mend-after-long-refusal`.** Once a bad program has refused every payment for longer than a node keeps states, no rehearsal there can exercise one, so none passes. An archive can go further back.
