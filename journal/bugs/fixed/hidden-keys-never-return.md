# `hidden-keys-never-return`: a hidden validator that restarted never voted again

**Found by** a tester, at `4ade88f4`.

**How it showed.** Behind Kestrel sentries, none of 20 keys voted after 100 final blocks. Nor did one key, while 20 waited elsewhere.

**Cause.** A sentry that held over 16 heartbeats sent them only to peers that wanted them, and none did. It passed over the same claims in Claims, since heartbeats carried them.

**Fix.** Every held heartbeat goes to every follower (N8). [the rule](../../decisions/signing/heartbeats-take-every-path.md) has the options.

**Cost.** About six times the bytes of heartbeats, while many keys beat.

**Test.** `SiteStoriesTest`, and the simulator's `sites`. On real processes all 20 keys now voted 2 s after the restart.
