# `clock-step-past-lock`: a brief step of the clock paused a running node (open)

**Found by** a tester of the promises.

**How it showed.** The tester set a running node's wall clock ahead by more than the lock, for 12 slots. Either client stopped signing and finalizing, and answered 4001, until the clock came back. Nothing was lost. P23 says that so short a step costs nothing.

**Cause.** F12 judges expiry by the wall clock too, since a suspended machine's timer stands still.

**Why no rule can cure it.** Take a machine that was really suspended for longer than the lock, and wakes beside a forger who has the old set's keys. The forger goes on from F, slot by slot, with a quorum's votes and heartbeats.
The node's timer, wall clock and messages are then just those of the step. If it carries on in one case it does in the other, and finalizes a forged chain ([long-range-on-restart](../fixed/long-range-on-restart.md)), which is worse than a pause.
A timer that runs through a suspension would tell them apart, but a paused virtual machine may have none.

**What changed.** Kestrel's 4001 said that no block had been finalized since the start, which was false here. It now names expiry too. The guide tells of the pause.

**Cost.** None, since it is not mended.

**Test.** `ExpiryTest.aBriefStepOfTheClockCostsNothingHoweverFarItGoes` is expected to fail.
