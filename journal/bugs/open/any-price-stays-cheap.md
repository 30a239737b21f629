# `any-price-stays-cheap`: a flood that outbids every wallet does not raise the price (open)

**Found by** the last check of 0.3.0, at `c38f069a` with seed 73432, on three cores. It ran once.

**How it shows.** In `floods/any-price` the price stopped at 1.75 times its base, where the scenario demands 16. At `e6592851` it had reached 56. The flood paid 174 TSR, where it had paid 1,506.
Ordinary payments had a p99 of 180 s, and those that outbid the flood 8.3 s. No promise of the history checker broke.

**Cause.** Not traced. The price rises only while current transactions fill blocks, so we guess that too few of the bots' new signatures got in. The same bots with no tip raised it to 13 in `short-of-bytes`.
The order of the pool and its refusals for a busy network have both changed since `e6592851`, and 0.2.0 was not tried.

**Test.** That scenario is expected to fail. It is too long for `bin/test`.
