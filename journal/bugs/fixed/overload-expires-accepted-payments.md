# Once the price rose, accepted payments expired

**Found by** a tester, at `4ade88f4`, on both clients.

**How it showed.** Untipped transfers with an era of 64 came at 1.25 times capacity. Kestrel refused none, and 18,594 of 231,356 expired.

**Cause.** A change of price ranks each new payment above those that wait. The door let an address in while its payments outranked the backlog, so it never closed.
A bound on the backlog alone would not have cured it: under any bound, blocks take the newest, and the oldest stay. The lab's payments had no era, which keeps the price still, so no scenario saw it.

**Fix.** [A queue's wait counts the age of its oldest](../../decisions/node/one-measure-at-the-door.md). The lab's streams now sign with eras.

**Tests.** `OverloadTest`, and `lab/scenarios/excess/eras.toml` on real nodes of both clients. In the first case, Kestrel then accepted 193,379 and refused 37,939. None expired, and the longest wait was 10 blocks. With Ordo that case was void in its one run, since too few blocks were full.

It [remained with over 16 nodes](many-doors-expire-payments.md), and the scenario [failed for another reason](overloaded-ordo-answers-late.md).

**Cost.** See the decision.
