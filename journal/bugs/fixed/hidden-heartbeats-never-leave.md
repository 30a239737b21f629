# `hidden-heartbeats-never-leave`: after a restart, hidden validators were never heard

**Found by** a tester, at `4ade88f4`.

**How it showed.** Half of 40 keys were behind a sentry. All restarted, and none voted after 75 slots.

**Cause.** Missing heartbeats were asked only of the best sources of votes, and a sentry is never among those. So the public keys never held t heartbeats.

**Fix.** Every held heartbeat goes to every follower (N8), also to one that connects later. Missing ones are asked of every follower in turn, for the sake of older nodes. See [the rule](../../decisions/signing/heartbeats-take-every-path.md).

**Cost.** As there.

**Test.** `SiteStoriesTest.soDoAllAfterARestartOfAll` and `HeartbeatGossipTest`. On real processes finality was now back in 3 s, and in 10 s with a late validator.
