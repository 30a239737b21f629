# `early-split`: neither side of a split made blocks

**Found by** a run of the tests.

Rank 1: blocks stopped on both sides for as long as the split lasted. No answer was wrong.

**How it showed.** Once, in `deep-reorg` on a starved machine. The network was split just after its launch, each side had over f members, and neither sealed for 250 s.
That run's logs are gone. We found two causes by reading, and staged each, but do not know which it met.

**Causes.** Both were in the spec.

1. A launched key votes with no fresh head. If its process then stood still for three slots, it had to listen again (S6.2), which took a fresh head. With no quorum, only a key that has listened may make one.
2. The first finality set the confirmed clock back to F's slot (B1.3). If that came over three slots late, no key could seal until a quorum's heartbeats set it right, and the split came first.

**Fix.** No run came before a launch, so a launched key listens, and tells a twin, whatever the head. And the first finality keeps a time that heartbeats have borne out, as they do in slot 0 of a launch.

**Cost.** None that we know of.

**What is left, by design.** A key seals with no quorum only once it is voting, and a quorum has borne out its clock. So a side whose nodes all started too late for that makes no blocks until it is joined again.
And if a launch is split before block 1 is final, no side without a quorum seals past slot 16 (S4's line for genesis), as a tester saw in 2 of 2 runs. Finality came within 1.3 s of the healing.

**Test.** `EarlySplitTest`.

**A later tester** split three launches of real processes of both clients, and each finalized within 1.3 s of its heal. In the two that were split before any block was final, both sides stopped sealing after slot 16, as S4's line for genesis says.

**A later tester** split four real Ordo nodes two and two at block 4, and froze one side for five slots. Each side made over 160 blocks, and after the heal all 585 accepted payments were finalized.

## Why the rest is left

A side of over f keys that have not voted since they started has the inputs of as many replaced machines, or backups, that were started together while their keys work elsewhere. Those must not seal.
While F is genesis, it has those of machines that were launched, lost, and restored to before that. `EarlySplitTest` has an expected failure for each.
