# `restored-machine-seals-again`: a restored machine sealed a slot that its fast clock had reached

**Found by** a tester, at `4ade88f4`, on real processes. The simulator had shown it as part of [`other-ways-to-sign-twice`](../open/other-ways-to-sign-twice.md).

**How it showed.** In a stall, a validator whose clock was 12 s fast was started from a copy of its machine, with the right time. It sealed a second block for one slot.

**Cause.** The wait to seal counted from the head, which was old. So it was only 2T.

**Fix.** A resumed key also waits for `LEASE` and 2 s from its process's start (S5). A fast clock is borne out if it is within `NEAR` of a quorum's, and a key seals up to `AHEAD` past that. Those are 5U and a second. A slot's rounding, and the quorum's own error, are the rest.

**Cost.** After a long outage of over a third, the first block comes 38 s after the processes start, or 8 s on the fast preset. It came after about three U. After a short outage they waited about as long before. See [being heard](../../decisions/signing/being-heard.md).

**Test.** `WrongClocksTest.aRestoredMachineDoesNotSealAgainASlotThatItsFastClockHadReached`, which was expected to fail, and S5's vectors. The simulator no longer excuses such a seal.
