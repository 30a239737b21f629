# `offence-without-evidence`: a third can finalize two chains, and go unpunished (open)

**Found by** the review that listed the bugs of `eb5758e0`.

**How it shows.** The first review found it, by reading. Evidence is two votes of one round, each with its target's header. Votes in different rounds that break the rules of voting are no evidence, and neither is a second vote for a made-up block, although F3 counts its signer as supporting every block.
A quorum's clock glitch that is longer than the lock also frees stake that was leaving.

**Cause.** A vote names no chain. Only its target's header does, and another chain can be made to reach the same set ids.

**An attempt that failed.** We let the second vote do without its header. The test below then passed, but "nothing that an honest key signs, here or on another chain, is evidence" failed: an honest key that also votes on another chain was slashed.

**No change to the program alone can work.** An offender can pick, as its made-up block, a real block of another chain. Its two votes are then the very bytes of that honest key's, so a program must punish both or neither.
A vote would have to sign the genesis hash, which leaves the format that light clients read.
Votes in different rounds are no better: an honest member may leave a block that it precommitted, if it has seen prevotes that free it, and a report cannot show that it saw none. That needs an inquiry in which members must answer, which is a new protocol. We have built neither.

**Cost.** None, since it is not mended.

**Test.** `runtime/test/slashing.test.ts`, "two prevotes of one round are evidence though one names a block that nobody has", is expected to fail.
