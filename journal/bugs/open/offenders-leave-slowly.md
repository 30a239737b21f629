# `offenders-leave-slowly`: many offenders keep their seats for several epochs (open)

**Found by** the author of [the roll call](../../decisions/execution/roll-call.md).

**How it shows.** An election retires at most an eighth of the set, and at most 32. So the last of 200 offenders serve for eight more epochs. They are fined at once.

**Cause.** That allowance bounds the work of `end`, which halts the chain if it runs out of fuel.

**Why it is left.** Most mass offences will be one client's bug, by honest operators. Removing 200 of 600 at once lowers f from 199 to 133, while only 32 successors can come in each epoch. So faulty members who have not offended could then fork the chain.
With the allowance, candidates can refill the set as fast as it empties. Offenders that are faulty were among the f already, so their seats cost no safety. Lifting the allowance was argued, and not built.

**Test.** Its case in `runtime/test/open-bugs.test.ts` is expected to fail.
