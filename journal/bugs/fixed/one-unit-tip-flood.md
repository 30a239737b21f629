# `one-unit-tip-flood`: a flood that tipped one unit made ordinary payments expire

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** Behind such a flood, 11 of 30 ordinary payments expired. With no tip, none did.

**Cause.** The low half of the program's priority was the tip itself, so one unit outranked every wallet of the same rank.

**Fix.** Only a tip's whole steps count, of which the first is an eighth of the fee ([the journal of floods](../../decisions/execution/fees-in-a-flood.md)).

**Cost.** A replacement must raise its tip by a whole step. A flood that really pays a step more still goes first.

**Test.** "a tip buys nothing until it is an eighth of the price", in `runtime/test/fees.test.ts`.
