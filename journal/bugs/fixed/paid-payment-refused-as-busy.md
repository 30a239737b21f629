# A busy Kestrel said "Not taken" of a payment that was final

**Found by** a tester, at `4ade88f4`.

**How it showed.** A client sent 20 final payments again during an overload, and 15 got 1016. One that believes this, and pays anew, pays twice.

**Cause.** The door knew what had run only from the pool's memory of recent blocks, which holds 256 blocks or 32,768 transactions, and nothing from before a restart.

**Fix.** R5.1's rule 2 now asks the state. A transaction whose nonce is used at the head is never refused as busy, so it goes on to the search in the store.

Two more of the kind were mended with it:

- A batch that held the same bytes twice could have the first taken and the second refused. Those that have room are now taken before the rest are judged.
- A nonce was refused though a later one waited for it, if that one was kept but had left the pool. Rule 3 now counts records too.

**Tests.** In `WaitLimitTest`: `whatHasRunIsNeverRefusedAsBusyThoughTheNodeHasForgottenIt`, `aBatchThatRepeatsWhatTookTheLastPlaceIsNotToldThatItWasRefused` and `aGapCanBeFilledThoughWhatWaitsForItHasLeftThePool`.

**Cost.** Each refusal reads one account's nonce. That was not timed.
