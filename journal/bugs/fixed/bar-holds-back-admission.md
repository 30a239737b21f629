# `bar-holds-back-admission`: a change block bars the seal that would get its own newcomers admitted

**Found by** a tester of signing, at `307dc4d9`, on real Ordo processes, in 2 of 2 runs. It is a regression of [the bar at a change block](old-quorum-backs-replaced-machine.md): at `2e2721c6` the chain went on.

**How it shows.** A change block replaces half of four members, and one of those that stay is dead. The newcomers fail over to an empty machine, whose claims get into the last blocks of the set.
An old member prevotes the change block, crashes, and is back after the lease. Nothing is sealed or finalized, though no disk has gone back.

**Cause.** The newcomers say `untrusted` until their claims are final (S14), so too few of the next set back anyone, and the block bars every key (S4). The member that is back needs a fresh block to resume (S8), and the claims need its vote.

**The way out** was to bring back another key of the next set, such as the newcomers' old machine. `history trust` on the standby ended the tester's halts, and is safe only if its log lacks nothing.

**Why it was left at first.** An `untrusted` heartbeat may be a replaced machine's, whose standby votes in the next set, so counting it would bring the second seal back.
A cure to try is to count one that carries a claim which the change block's chain counts. But only the key's holders can tell a claim from any other value (S13), and a later claim may have replaced it. We did not build that.

**Fix.** [The roll](../../decisions/signing/roll.md) has replaced the bar. The old set resumes with no new block, and finalizes the change block.

**Test.** `HandoverStoriesTest.theNextSetGoesOnThoughItsNewcomersFailOverJustBeforeAStall` passes. With the bar it halted in 6 of its 10 tellings, and in none with the rule of `2e2721c6`. In the other four a claim misses the block.
