# `seal-with-no-draw`: a Kestrel whose signer gave no secret in time built a block with no draw

**Found by** reading, before `5d4a5efb`. The block was valid, but X12 asks for a draw.

**Cause.** A state that asks for no draw, and a key that could not sign, gave the same empty answer.

**Fix.** The second is now an error. The node logs it, and builds no block for that slot.

**Cost.** That turn goes to the partner, or to a backup author.

**Test.** `StakeTest.anAuthorThatGetsNoSecretDoesNotGoOnWithoutADraw`.
