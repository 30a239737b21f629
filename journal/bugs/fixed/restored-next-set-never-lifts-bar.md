# `restored-next-set-never-lifts-bar`: restored keys of the next set cannot help the old one to end again

**Found by** a tester of signing, at `307dc4d9`, on real processes, in 3 of 3 runs. It is a regression of [the bar at a change block](old-quorum-backs-replaced-machine.md): at `2e2721c6` the chain went on.

**How it shows.** It takes four faults. A change block replaces half of four members. One old member is down, and one newcomer stops for good. Two members of the next set finalize that block unheard, and vote in their set.
Their data folders are then restored to before it, beside intact mirrors, so nobody has its justification. A quorum of each set runs, but nothing is sealed or finalized.

**Cause.** The two are ahead (S1), so they say `untrusted`, and back nobody. The block then bars every key (S4), and the old member that comes back gets no fresh block on which to resume (S8).

**The way out** was to bring back further keys of the next set, until over a third of it run and are not ahead, or any data folder that has the justification. The tester's halt ended when the newcomer came back. `history trust` does not help, and `history skip` refuses.

**Why it was left at first.** Keys that have voted in the next set may have finalized a standby's claim there, with the newcomer that is missing. Counting their heartbeats would bring the second seal back, and a slashing is worse than this halt.
Writing the justification beside the mirror would end both this and [`restored-folder-forgets-handover`](restored-folder-forgets-handover.md). That was not tried.

**Fix.** [The roll](../../decisions/signing/roll.md) has replaced the bar. The old set resumes with no new block, and finalizes the change block.

**Test.** `HandoverStoriesTest.theOldSetEndsAgainIfHalfOfTheNextIsRestoredToBeforeThat` passes. With the bar it halted in 6 of its 10 tellings, and in none with the rule of `2e2721c6`.
