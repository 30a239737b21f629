# `known-claim-stops-vouching`: a key's own old claim halted finality for good

**Found by** the simulator, at `c66272a4`: `bin/lab sim --pairs --seed 33012 --replay=-68`.

**How it showed.** A signer restarted twice on one head. Its key was admitted by the second claim, and a later block echoed the first, which was greater. Another key then had to resume, on this one's word, and never did.

**Cause.** [The mend of `replaced-machines-back-each-other`](replaced-machines-back-each-other.md) has a key say `untrusted` while its head is fenced. For an admitted key, even a claim that its log knows is a fence.
That ends when the claim reaches the estimate, and the key becomes silent. In a stall it never does. So a standby's withdrawal did not help an admitted key either.

**Fix.** In a stall, such a key becomes silent at once (S15). It is then in the state that a restart would give it, so nothing new is trusted.

**Cost.** It must resume, and passes for two rounds.

**Test.** `TakeoverTest.anAdmittedKeyVouchesAgainOnceAClaimInItsHeadIsWithdrawn` and the test after it, and two vectors. That run now finalizes 5 slots after its healing.
