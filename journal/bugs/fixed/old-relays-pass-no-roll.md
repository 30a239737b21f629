# `old-relays-pass-no-roll`: upgraded validators behind relays of 0.2.0 did not resume

**Found by** the review of [the roll](../../decisions/signing/roll.md), and shown by a tester on real processes, in 1 of 1 runs.

**How it showed.** Ten upgraded validators had one sentry of 0.2.0 as their only peer. All restarted. Every key stayed silent, and no block was made in 60 s.

**Cause.** A silent key seals nothing (S4), and resumes by a roll (S7.3), which nodes of 0.2.0 do not pass on.

**Fix.** They do pass on the maker's heartbeat, which names the roll by its hash. A node makes the list from the heartbeats that it holds, and has the roll if the hash is the same (N8).

**What is left.** Maker and node must hold the same waiting values. A faulty member that shows each another can prevent that, and so can an old relay that keeps heartbeats back. Upgrading the relay ends either.

**Cost.** One sort and one hash of the waiting values, for each heartbeat of a period's maker.

**Test.** `OutageStoriesTest.keysResumeBehindSuchARelay`, whose relay is today's engine with no features.
