# `outage-drops-accepted-payments`: one node's outage made others drop payments that they had accepted

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A sender gave its first payment to a node that then went down for 256 blocks. Other nodes dropped its later ones, though they were nearly empty.

**Cause.** R5 let a transaction go after 256 blocks behind a gap, or 64 of refusal, whether or not the room was needed.

**Fix.** At first both cases applied only while room was short. A second reader showed that strangers can keep it so. Now neither applies: a node that is short of room refuses newcomers, and drops nothing.

**Cost.** Transactions that never run can hold all but the reserves for those next to run, for 8,192 blocks where it was 256, and each sender's first is validated at every head. A wallet may then have to send one payment at a time.

**Second fix.** A payment with no era was still let go after 8,192 blocks. A node cannot tell a gap that an outage left from one that will never be filled, so it now keeps both.
After 8,192 blocks such a payment only gives up its place, so that it keeps nobody out. Once all that is kept would fill every room, a new one with no era is refused unless it is next to run (R5.1).

**Its cost.** Up to twice the memory and disk for kept transactions. A stranger with funded accounts can reach that limit in a day or two, and wallets that sign with no era must then send one payment at a time, for good.
Those with an era are not affected, but for 8,192 blocks after each restart, when what was restored holds the ordinary room. An operator who chooses to break the promise can export the accepted transactions, move their folder aside, and import only some.

**Tests.** In `KeptTest`: `whatWaitsForAnotherNodesTransactionIsKeptHoweverShortRoomIs`, `whatNeverExpiresOutlastsAnOutageOfAnyLength`, which was an expected failure, and the one after it. Two in `WatchTest` expected the drop, and now expect it only of what can never run.

## In Ordo

Ordo follows the same rules. It saves that a payment has given up its place, so a restart takes no room for it again. That costs one more write of its record.
The tests, in `ordo/test/accepted.test.ts`, are "one that is refused, or follows a gap, is kept however short room is", "one that never expires outlasts an outage of any length…" and the two after it.
Four older ones saw a transaction's age by its being let go, and now see it by its giving up its place.

**A later tester** left over 2,000 payments behind gaps on real Ordo nodes through kills and cuts, and all were finalized once the gaps were filled. Those runs were under 256 blocks long, so that the old limits are gone was checked only by reading.

**A later tester** left two payments behind a gap for 321 blocks on a real Kestrel, which held them only as copies for a node that was down. Both were finalized once the gap was filled.

**A later tester** kept payments with no era on a real Kestrel and Ordo for 8,800 blocks, behind gaps or short of funds. None was dropped, Kestrel's gave up their places, and all were finalized after a restart once they could run. The refusal of new ones by a node that keeps too much was only read.

**A later tester** left two payments behind a gap, and one short of funds, on a real Ordo for over 8,300 blocks and a kill. All three were finalized once they could be. Full rooms were checked only by reading.
