# `share-counts-messages`: a faulty author's echoes count towards a node's share of its signer (open in part)

**Found by** reading, before `5d4a5efb`. Seven full echoes at once made a sound node flood, so that it was absent for some seconds.

**Cause.** Each value costs the signer two hashes for every key, and it has no chain by which to tell a true echo from one that the node made up. So each counted as a whole message, however few the keys.

**Fix.** A value counts as an eighth of a message for each key, up to eight (G13.2). With one key, a node may now read 49 full echoes at once, and 8 in each `TICK`. A signer has no more work from it than one with eight keys always had.

**What is left.** Nothing has changed for eight keys or more, and enough echoes flood any signer. We worked two other cures out on paper, and built neither.

| Cure | Why not |
|---|---|
| Both clients pace these Reads, as they do a backlog's (G13.1) | Seven echoes then take 12 `TICK`s, or two slots, in which neither node may vote. Both say `work`, so one is absent all the same. And a Progress must wait for its Reads |
| The signer only pauses, and takes no credit | Each further echo costs a pause of T, so about ten make the node absent |

Why the share does not count bytes is in [pair-misses](pair-misses.md#what-cannot-be-mended).

**Test.** `PairSignerTest.aNodeThatOnlyReadsAFaultyAuthorsEchoesDoesNotFlood`, which was the expected failure, and now also demands a bound. `norIfItsSignerHasManyKeys` is expected to fail.
