# `restart-misses-withdrawal`: a node that restarts between a claim and its withdrawal stays untrusted (open)

**Found by** reading, before `5d4a5efb`. A stall that needs the key then takes `history trust`.

**Cause.** A log does not say why it is untrusted. That a claim alone took its trust is kept in memory (S15.1).

**Why it is left.** A log that lacked a vote must not regain its trust so, and after a restart the two look alike.
`b65b7397` let any withdrawal give an untrusted log its trust back. The expected failure then passed, but a log that had lacked a vote was trusted too, and so was free to resume. `TakeoverTest.butNotIfItsLogAlsoLackedAVote` now guards against that.

Two other cures were weighed, and neither was built.
Storing the reason changes the log's format in both clients, and the history file. Not storing the loss of trust, and finding it again in the chain at each start, would let a replaced machine resume once it had also lost its chain.

**Test.** `TakeoverTest.soItDoesIfTheOldMachineHasRestartedSinceItFinalizedTheClaim` is expected to fail.
