# A run of payouts that was retried passed the door whole, and expired

**Found by** a tester of the door, at `43764723a`, on both clients.

**How it showed.** One account sent 300 batches of 250, with an era of 64, and sent each again when told to. Kestrel accepted 242, of which 107 expired. Ordo accepted all, and 182 expired.

**Cause.** Retries come in any order, so the door opened for some high nonce. Behind its gap that counted in no backlog, and R5.1 then let every lower nonce pass. One place bought the whole run.

**Fix.** A nonce behind a gap must [claim room for the gap](../../../spec/policy/pool.md#gaps). The missing ones still pass, so nothing that was accepted is left behind a refusal. [The decision](../../decisions/node/one-share-for-the-network.md#gaps) has the other options.

**What we got wrong first.** With that alone Kestrel accepted 116 and Ordo 127, and 13 and 23 of those expired. They were taken at the end of their era, behind nonces that had expired while they were refused. So a long gap now needs as much era as a crowded node asks for.

**Tests.** `WaitLimitTest.aNonceIsTakenBehindAGapOnlyIfThereIsRoomForTheGap` and the three after it. In the first case Kestrel then accepted 68, on crowded cores, and none expired.

**Cost.** A payment with an era can be refused on an idle network, if it is over five blocks' worth ahead of its sender's others, or 16 places ahead with its era nearly over. Many addresses that claim at once narrow each other's claims.
