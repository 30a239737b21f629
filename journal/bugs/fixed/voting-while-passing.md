# `voting-while-passing`: a key was reported as voting while it could finalize nothing

**Found by** a run of `rolling-upgrade.toml`, before `5d4a5efb`. The next node was stopped on that word, and finality paused for 2.5 slots.

**Cause.** The report gave the protocol's state, in which a key that only passes is voting. So is a pair's key whose log is not yet trusted.

**Fix.** `tessera_status`, the status page and the metrics call neither `voting` (S8.1).

**Cost.** After a restart of many, the word comes two rounds later.

**Test.** `TakeoverTest.aKeyThatOnlyPassesIsNotReportedAsVoting`.
