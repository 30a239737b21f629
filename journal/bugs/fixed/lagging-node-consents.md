# `lagging-node-consents`: a node that was still behind let its partner seal a standby's slots

**Found by** a tester of the fixes of [`restarted-pair-seals-twice`](restarted-pair-seals-twice.md), in four of four runs on real processes.

**How it showed.** A restarted pair came back at a handover in a stall. One node reached the new set, and the other had the blocks but not their finality. The key sealed slots that its standby sealed too.

**Cause.** The node that was behind hid the leap by its lower claims, and consented to drafts until it was absent.

**Fix.** The signer ignores the drafts of a node that has leapt past where the pair has been judged (G8.3). That sets no floor, so a liar stops only its own drafts.

**Cost.** Such a node's drafts are lost until its partner has followed, or is absent.

**Test.** `PairSignerTest.aNodeThatIsBackGetsNoSealByTheConsentOfOneThatIsStillBehind`.

**A later tester** saw a second seal in seven of seven runs on real processes before the fix, and in none of three after it, with either client behind. Slots were 500 ms, and a peer with no key withheld the finality. That tester also proposed the fix.
Another saw no second seal in three runs, and no slot lost in 101, over twelve changes of set with a partner that had no peers and the signer's clock 30 s wrong. But they found [`unjudged-drafts-halt`](unjudged-drafts-halt.md).
