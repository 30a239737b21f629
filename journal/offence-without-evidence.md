# `offence-without-evidence`: a third can finalize two chains, and go unpunished (open)

**How it shows.** By reading. Evidence is two votes of one round, each with its target's header. Votes in different rounds that break the rules of voting are no evidence, and neither is a second vote for a made-up block, although F3 counts its signer as supporting every block.
A quorum's clock glitch that is longer than the lock also frees stake that was leaving.

**Why it is open.** The header is what ties a vote to this chain: another chain can be made to reach the same set ids, so without it an honest key could be framed. A vote would have to sign the genesis hash, which leaves the format that light clients read.
Votes in different rounds need an inquiry in which members must answer, which is a new protocol. We have tried neither.

**Test.** `runtime/test/slashing.test.ts`, "two prevotes of one round are evidence though one names a block that nobody has", is expected to fail.
