# `outage-misses-no-votes`: a validator that is cut off counts few missed votes (open)

**Found by** a tester of monitoring, at 4ade88f4.

**How it showed.** A validator that was cut off for 58 rounds counted 2 as missed, which is below the alert.

**Cause.** It counts a round as it enters the next, and a returning node leaps.

**A cure to try.** Count the rounds that a caught-up node passes over.
