# `restart-misses-withdrawal`: a node that restarts between a claim and its withdrawal stays untrusted (open)

**Found by** reading, before `5d4a5efb`. A stall that needs the key then takes `history trust`.

**Cause.** A log does not say why it is untrusted. That a claim alone took its trust is kept in memory (S15.1).

**Why it is left.** A log that lacked a vote must not regain its trust so, and after a restart the two look alike.
`b65b7397` let any withdrawal give an untrusted log its trust back. The expected failure then passed, but a log that had lacked a vote was trusted too, and so was free to resume. `TakeoverTest.butNotIfItsLogAlsoLackedAVote` now guards against that.

**No rule can cure it from what is stored today.** In one history the key casts a prevote, and is then overtaken. In another it is overtaken, and then hears that same prevote from a copy of its log, which may have gone on voting. S6.1 logs the vote, so both leave the same log and the same chain. After a restart both get the same inputs. The first should regain its trust, and the second must not. `TakeoverTest.theTwoLeaveTheSameLog` checks that the logs are equal.

So a cure must change what is stored. Neither of these was built.

| Cure | Cost |
|---|---|
| Store the claims that took the log's trust, and clear them on any other ground for distrust | A new format of the log in both clients and the signer. Every ground in S10 must clear them, in the mirror too, or an old folder brings them back |
| Do not store that loss of trust, and find the claim again at each start (S13.3) | The log is then trusted on disk, so its later claims go to a shared mirror (S10). That takes the trust of the standby that is at work there |

**Test.** `TakeoverTest.soItDoesIfTheOldMachineHasRestartedSinceItFinalizedTheClaim` is expected to fail.
