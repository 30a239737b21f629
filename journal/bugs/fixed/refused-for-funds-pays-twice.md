# `refused-for-funds-pays-twice`: the guide took a lack of funds for a final answer

**Found by** a tester of clients, on real nodes of both. Rank 2; it breaks P20.

**How it showed.** A payment's answer was lost as its node was killed. The wallet sent the same bytes to another node, got 1010 `fee`, and found the payment in no block. It added funds and signed another with the next nonce.
The first node's keeper still had the first payment, which then ran too.

**Cause.** [The guide](../../../docs/applications.md) said that any 1010 and an empty search make it safe to sign again. That is true only of `stale`. No node can know what another keeps, so no answer could say more.

**Fix.** The guide says to keep the nonce after any other reason.
That text [had a hole of its own](same-nonce-pays-twice.md).

**Cost.** None.

**Test.** "a wallet that follows the guide pays once, though it was short of funds" in `checks/bugs/cases/pays-twice.ts`, on real nodes. Its wallet follows this advice only while the guide has it, and pays twice without it.

**A later tester** followed that text on real nodes and still paid twice: the new payment got `stale`, and only it was looked up. A wallet that looked up both, as the guide now says, paid once.
