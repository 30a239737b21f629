# `old-relays-pass-no-roll`: upgraded validators behind relays of 0.2.0 do not resume (open)

**Found by** the review of [the roll](../../decisions/signing/roll.md), and shown by a tester on real processes, in 1 of 1 runs.

**How it shows.** Ten upgraded validators have one sentry of 0.2.0 as their only peer. All restart. Every key stays silent, and no block was made in 60 s. With all at 0.2.0 the chain recovers, so this is a regression. Sets of four and seven recovered.

**Cause.** A silent key no longer seals (S4), and resumes by a roll (S7.3), which nodes of 0.2.0 do not pass on.

**The way out** is to upgrade the sentry. Finality was back 8 s later. To avoid it, upgrade sentries and relays before validators.

**Why it is left.** A cure is in history, with [the rule of being heard](../../runs/testing-after-0.3.0.md#the-rule-of-being-heard). It is to have each node work out the list from the heartbeats that it holds, when no roll comes. One faulty member could spoil that, but it needs no message.

**Expected failure.** `OutageStoriesTest.keysResumeBehindSuchARelay`, whose relay is today's engine with no features.
