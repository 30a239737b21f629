# `restored-machine-seals-again`: a machine that is restored in a stall seals a slot twice (open)

**Found by** a tester of signing, at 4ade88f4.

**How it showed.** This is one of [the other ways to sign twice](other-ways-to-sign-twice.md), on real processes with default settings. Two of four validators were down for over six slots. A third, whose clock was 12 s fast, went down as they returned, and was at once started from a copy with the right time. It sealed one slot twice, in 2 runs of 2 on Kestrel and 1 of 1 on Ordo.

**Cause.** The wait before a resumed key seals counts from the head, so it is only 2T if that is old. The earlier process may have sealed 3U ahead, and the default mirror was restored too.

**A cure to try.** Wait `LEASE` from each start.

A cure is in history, with [the rule of being heard](../../runs/testing-after-0.3.0.md#the-rule-of-being-heard).
