# `node-healthy-without-keys`: a validator whose keys had gone missing said that it was healthy

**Found by** a tester of the operator's tools, on real nodes. Rank 3; it breaks P57.

**How it showed.** A Kestrel was restarted with its folder of keys missing or empty, as when a volume does not come up. Its seat was silent, and `/health` was 200.

**Cause.** Its health looked only at the keys that it had found.

**Fix.** It is `not_voting` if its settings name keys, it finds none, and its signing log has a member of the set that was never exported.

**Cost.** A node whose key was taken away without `history export` is `not_voting` too, until `validator.keys` and `validator.seed_file` are unset. A node that still finds some of its keys says nothing of the others, which may have left on purpose.

**Test.** `HealthTest.aNodeWhoseSeatedKeyHasGoneMissingSaysThatItIsNotVoting`.

**A later tester** got `not_voting` and 503 from a real node with its folder of keys missing, and empty, and `healthy` once it was back. One whose key had been exported and then removed was `healthy`.
