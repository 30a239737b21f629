# `site-never-votes-again`: validators that pinned each other never voted again after their site restarted

**Found by** a tester, at `4ade88f4`.

**How it showed.** Four validators with 20 of 68 keys pinned each other and a sentry. None voted, 75 slots after their restart.

**Cause.** Their heartbeats stopped at the sentry. Their Claims went to three members first, which were each other.

**Fix.** Every held heartbeat goes to every follower (N8). One of the three peers for a Challenge or Claims is drawn among all (N12). See [the rule](../../decisions/signing/heartbeats-take-every-path.md).

**Cost.** As there. A challenge may also be carried by a few more members than before.

**Test.** `SiteStoriesTest.soDoesAWholeSiteThatFinalityNeeds`. On real processes all 20 keys now voted within 3 s.
