# `submit-misses-old-payment`: a finalized payment was called not finalized

**Found by** a tester of clients, on real nodes. Rank 3.

**How it showed.** `kestrel validator submit`, through an Ordo, waited five minutes for a payment that had been final for 80 blocks, and said that it was not finalized yet.

**Cause.** With no index to ask, it looked back only 64 blocks.

**Fix.** It goes on looking further back for as long as it waits, and then says only that no block which it searched holds the payment.

**Cost.** The command reads more blocks while it waits. That was not measured.

**Test.** `SubmissionTest.soDoesSubmittingWhatWasFinalLongAgoThroughANodeWithNoIndex`.

**A later tester** ran the script again on real nodes. Through an Ordo, the command found a payment that was 80 blocks old in 12 s.
