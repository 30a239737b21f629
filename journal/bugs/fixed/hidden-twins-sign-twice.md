# `hidden-twins-sign-twice`: twins behind sentries never heard each other

**Found by** a tester, at `4ade88f4`.

**How it showed.** A hidden validator with 180 of 600 keys, and a copy of its files, started in a stall. Both resumed, and up to 179 keys signed twice.

**Cause.** Each twin's heartbeats stopped at its sentry. Each took the silence for proof that it was alone.

**Fix.** Every held heartbeat goes to every follower (N8), a twin's second one included. See [the rule](../../decisions/signing/heartbeats-take-every-path.md).
And a key resumes only once it [has been heard](../../decisions/signing/being-heard.md) (S8), which also covers sentries that keep its heartbeats back.

**Cost.** As there.

**Test.** `SiteStoriesTest.twinsBehindSentriesOfTheirOwnNeverBothVote`. On real processes no key now voted in both, with Kestrel twins, Ordo twins, or Ordo sentries.
