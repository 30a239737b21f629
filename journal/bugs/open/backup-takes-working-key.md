# `backup-takes-working-key`: the wrong one of two running processes can get the key (open)

**Found by** tests of real nodes, before `5d4a5efb`. Nothing is signed twice, and the key goes on voting.

**How it shows.** A copy with a trusted log takes a working key, if that has missed the one round which the copy sees. And a replaced process can win its key back, by a claim that it drew before it knew of its standby.

**Cause.** A trusted log draws 2T after it hears a quorum (S13.2), and the greatest claim wins.

**Why it is left.** Until it hears the other process, each has the inputs of a machine that has only restarted. So any longer wait would delay every restart as much, and a key could miss that many rounds too.
Of two claims on one block, neither process knows which the operator wants. Stop the other.

**Test.** Two tests in `TakeoverTest` are expected to fail.
