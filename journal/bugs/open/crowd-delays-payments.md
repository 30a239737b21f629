# `crowd-delays-payments`: a crowd's answers to a roll call go before payments (open)

**Found by** the author of [the roll call](../../decisions/execution/roll-call.md#free-answers), in one run on real nodes.

**How it showed.** With 18,000 candidates, payments waited for up to three blocks, once an epoch.

**Cause.** Until a block has filled the queue's 32 places, every answer is valid, free, and ahead of every payment in gossip. That run's delay was not traced further.

**Why it is left.** `validate` sees one answer and the head's state, so it cannot know which 32 will win. Ranking candidates below payments lets any flood keep newcomers out, and the roll call's file has four more ways that fail.
The crowd must lock 18,000 times `MinStake`, which the lab's genesis sets to half of a member's stake.

**Test.** "no more of a crowd's answers go before payments than the queue takes", in `runtime/test/handover.test.ts`, shows the cause, and is expected to fail.
