# `pair-misses`: false alarms of two sound nodes

Two of the misses in the known issues' "Pairs" are mended. The others there are still open, and were not worked on.
One of those, in which a partner's heartbeat hides a twin's answer, now has a test that is expected to fail: `TwinsTest.aPairListensOnWhenThePartnerBeatsForALaterSlot`.
It takes a round trip of over T between the twins. The cure is to listen for 2T from the partner's heartbeat too, in both clients.

**How they showed.** With no bug in either client, the signer said that one had a bug, for 16 slots.
Once in the simulator, where a deaf node's draft lost its slot. And once on real processes with a backlog of payments (`false-pair-alarm`), where a backup author's block overtook a draft.

**Causes.** G11 raises a dispute when a draft is not sealed after the partner has objected to it for half a turn, unless its wisher concedes.
In the first case the concession followed the Progress that ended the draft, and the signer judged in between.
In the second the builder had run out of time, and the partner said `time`. G3.3 lets it do so for T with a short draft, and with three ranks T is exactly half a turn. We read that from the logs, and did not stage it again.

**Fix.** The signer judges T/4 later. And a `time` that becomes `work` within 2T of the wish does not count.

**Cost.** A true alarm of this kind comes T/4 later. A clock that is under 2T further off than the 500 ms allowed raises none.

**Tests.** In `PairSignerTest`: `aConcessionThatFollowsTheProgressWhichEndsItsDraftStillCounts` and `aPartnerMayWaitForTWithAShortDraftAndThenLoseTheSlotToItsWork`.

**A third false alarm is open.** Under one-way cuts, one node had a better block than its partner's draft, and rightly said `better` for half a turn. The partner got that block late, both finalized another, and the alarm was raised for 16 slots.
The signer cannot tell that from a node that lies, unless the wisher concedes. It was seen once, on real processes, and has no test of its own.

## In Ordo

Ordo listens for 2T from a partner's heartbeat of a later slot (G8.1, step 5). Scripts have no signer, so the test is `ordo/test/listening.test.ts`.
