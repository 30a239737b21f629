# `unheard-twins-resume`: twins whose heartbeats never leave both resume (open)

**Found by** the fix of [`hidden-twins-sign-twice`](../fixed/hidden-twins-sign-twice.md), of which it is what remains.

**How it shows.** Two copies of a validator start in a stall, behind sentries that keep their heartbeats back, as one of 0.3.0 may. Both voted in 4 of 4 simulated tellings. They can then sign twice.

**Cause.** A Challenge takes another way than a heartbeat, and its fold makes the head fresh. So each resumes (S8), and takes the silence for proof that it is alone.

**The way out** is to upgrade the sentries.

**Why it is left.** A cure is built for both clients: a key resumes only once a value of its own heartbeat is in the head's echo, or in another node's roll. With it no telling had both vote.
It changes a rule of signing, and has had 9,500 of the 20,000 simulated runs that such a change needs.

**Expected failure.** `SiteStoriesTest.norDoThoseWhoseHeartbeatsNeverLeave`.

A cure is in history, with [the rule of being heard](../../runs/testing-after-0.3.0.md#the-rule-of-being-heard).
