# `pair-misses`: false alarms of two sound nodes

**Found by** the review that listed the bugs of `eb5758e0`.

Four false alarms are mended, and so is [a hidden answer](#a-twins-answer-was-hidden). The known issues' "Pairs" lists the misses that remain.

**How they showed.** With no bug in either client, the signer said that one had a bug, for 16 slots.
Once in the simulator, where a deaf node's draft lost its slot. And once on real processes with a backlog of payments (`false-pair-alarm`), where a backup author's block overtook a draft.

**Causes.** G11 raises a dispute when a draft is not sealed after the partner has objected to it for half a turn, unless its wisher concedes.
In the first case the concession followed the Progress that ended the draft, and the signer judged in between.
In the second the builder had run out of time, and the partner said `time`. G3.3 lets it do so for T with a short draft, and with three ranks T is exactly half a turn. We read that from the logs, and did not stage it again.

**Fix.** The signer judges T/4 later. And a `time` that becomes `work` within 2T of the wish does not count.

**Cost.** A true alarm of this kind comes T/4 later. A clock that is under 2T further off than the 500 ms allowed raises none.

**Tests.** In `PairSignerTest`: `aConcessionThatFollowsTheProgressWhichEndsItsDraftStillCounts` and `aPartnerMayWaitForTWithAShortDraftAndThenLoseTheSlotToItsWork`.

## A better block that came late

Under one-way cuts, one node had a better block than its partner's draft, and rightly said `better` for half a turn. The partner got that block late, both finalized another, and the alarm was raised for 16 slots. It was seen once, on real processes.

Waiting longer for the concession is no cure. A wisher concedes to any head with a higher number (G6), so within a slot it also concedes a draft that a faulty partner held up.

So the signer asks the objector for its head, which it knows from the wish with no keys, and compares that header with the draft (G11). A better block of no later slot ends the matter. A node with a wrong fork choice has none to show, and an invalid one is refused by the wisher.
A node that has restarted names no head until it is caught up, so its `better` does not count until then. Neither client has changed.

That costs one block sent to the signer, at most four for a draft. The signer does not check its seal: a node that makes one up can hold a draft up unreported, as it could by saying `votes`.
The tests are `aSoundWisherThatLearnsOfTheBetterBlockLateRaisesNoAlarm` and the two after it.

## A long chain that was shown

**A tester** saw one more, once: a pair restarted in a stall, with one node deaf and 35 blocks behind. The alarm said that it "cannot get that block". We read the cause from the logs: it was being shown them one by one, which takes more than a slot and a quarter.
Time in which a node is shown new blocks no longer counts, for up to 16 slots (G11). The test is `beingShownALongChainRaisesNoAlarmUnlessItRepeatsOrNeverEnds`.

**A later tester** still got the true alarm from a real pair whose Ordo was 0.9 s slow, with slots of 1 s. None came at 1.5 s, where the pair went on signing, we think because that node was led (B1.2).
The late block and the long chain were not staged on real processes. The late block's tests fail if the signer ignores the shown head, or believes any.

## What cannot be mended

A false refusal slows a pair, and stalls it if the refuser then crashes. A sound node that refuses a bad block, and then crashes, sends the signer the very same messages, and that block must not be signed.
A refuser that had consented to the same block could be known for the faulty one. We did not build that, since a refusal of the prevote gives the same stall with no such sign.

A node's share still counts messages and not bytes. A sound node may send eight full blocks in each T, and trials besides, so a limit that spares it would hardly slow a flood, and a lower one would make it absent in a dispute.

While one node is absent, the other's bug is signed. That has no expected failure, since no behaviour is right in both cases: the signer gets the same messages from a sound node whose partner has crashed, and must sign for that one.

## In Ordo

Ordo listens for 2T from a partner's heartbeat of a later slot (G8.1, step 5). Scripts have no signer, so the test is `ordo/test/listening.test.ts`.

## A twin's answer was hidden

Found by reading. A node showed its key late in a slot, and its partner's heartbeat for the next slot displaced the twin's answer (S7.2). The twin answered again, but the node's 2T could be over by then.
A node that is still listening now counts its 2T from each heartbeat of its partner for a later slot (G8.1). That costs up to 2T, once, when a node connects late in a slot.
A lying partner can use each slot that agrees only once, so it can add a few such waits and no more. The test is `TwinsTest.aPairListensOnWhenThePartnerBeatsForALaterSlot`.

**A later tester** saw no alarm in five storms of kills, pauses and cuts on real pairs, though only one had both nodes running. The hidden answer was only read.

## On the fast preset

`bin/lab sim --pairs` plays every fifth run on the fast preset again. Two misses remain there, each with an expected failure in `LateStoriesTest`, which stages it. Each showed in 12 of 12 such runs.

- **A node that counts the votes wrongly raises the alarm after 3.5 s, and not 2** (771903/-156). Two sound nodes can differ on a precommit until the round's timer fires, after 4T. On this preset that is the whole 2U, so no shorter wait is free of false alarms. The signer would have to count both nodes' votes itself. Run -3 of `--pairs` draws this bug on every seed, and was late on all six of a round at `a7f6df4c`.
- **Payments are late if one node of each pair is deaf** (771903/-180). It is shown one block, or one set's end, for each round trip. In that run the set changes every second, and finality fell 12 blocks behind the head.

## Late payments on the full preset

Three such runs were [one bug](../fixed/new-pair-alone-makes-no-blocks.md), which is mended. One more came in 1,350 runs: 561022/21, at `2cfddb82`. A pair was seated just as its slow node became absent. The set needed its key, and the sound node had to resume, which took four slots. That is [`seated-before-admitted`](seated-before-admitted.md).

## A run that was blamed wrongly

644000/195, at `7cca5b06`, broke "what a node refuses is not signed". All eight nodes had accepted block 3 at 22 s, and the bug struck at 28 s. Keys that passed put its finality off until 40.6 s, just after the check had noted the height.
Nothing refused was signed. The check now demands that no block made after the bug becomes final.

## Two more runs, at `c66272a4`

- **33012/201, a late alarm on the full preset.** The bug struck while one of the set's two keys was resuming. Both nodes agree on a pass, so they first differed 4.8 s later, with slots of 3 s. Until then there was nothing to report. `LateStoriesTest` has the bug strike as a key resumes, and is expected to fail. That was late in 12 of 12 runs, and in none with no restart.
- **33016/-42, late payments on the fast preset.** Finality paused for 3.9 s. We first blamed false refusals, which was wrong: that client only banned blocks that did not exist.
  The trace shows a needed key that had to resume, and passed in two rounds. So it is [`seated-before-admitted`](seated-before-admitted.md). False refusals made no payment late in 27 runs of 150 s.
