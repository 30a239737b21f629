# `cheap-heads`: cheap offenders still multiply the loss of two honest slips (open)

It is what is left of [cheap-offenders](cheap-offenders.md), and is of rank 2.

**How it shows.** Two of ten members slip, and the second loses 16% of its stake. With two more offenders, of a thousandth of that stake each, it loses everything.
By the rules, one cheap offence in each half of a lock also keeps the incident open, so the two slips may be any time apart.

**Cause.** The share still counts heads. The bound by the others' stakes protects a member only while none of them is as rich as it is.

**Not mended.** Counting at most `staked` / S heads would cure it. But the richest of a third that does sign twice together would then keep most of its stake, which weakens the promise that matters more. We did not build it.

**Test.** In `runtime/test/slashing.test.ts`, "cheap offenders add no more than they staked, though another member has slipped too" is expected to fail.
