# Ordo's test of the trees failed once in CI

- **Found by** CI: `ordo/test/trees.test.ts` gave up waiting for a leaf to drop two parents that had each forged a vote.
- **Likely cause:** the forgery took its round from the Status sent to a quiet peer, which may be held back. A vote of a past round is rightly dropped unchecked (N7). CI's log holds no rounds, so this is not shown, and the failure was not reproduced.
- **First fix** (`aa6bf7c63`): forge until the parent is dropped. A second reader found that less strict, since a leaf that forgave most forgeries would pass.
- **Fix:** each parent forges one vote, as at `4ade88f4`, with the round from the Status that it was sent itself. Both must be dropped, and for the signature. No limit, workload or seed changed.
- **Cost:** none. Only the test changed.
