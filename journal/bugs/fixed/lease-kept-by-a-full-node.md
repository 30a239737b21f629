# `lease-kept-by-a-full-node`: justifications alone kept a replaced process sealing

**Found by** a tester of failovers, on real nodes of both clients, all honest.

**How it showed.** A validator lost its links to the validators, but kept one to an ordinary full node, which relays no votes or heartbeats. It stopped voting, so its key was started on an empty standby. Neither heard the other, and at the key's next turn both sealed.

**Cause.** The spec's. The lease (S4) counted from F's slot, and a justification moves F.

**Fix.** It counts from the last F whose voting the node followed: it held a quorum's precommits, or has left that round. So does the test for having been away (S4.1).

**Cost.** A validator that gets no votes makes no blocks after 16 slots. It could not vote before either.

**Test.** `FailoverTest.norDoesOneThatIsGivenOnlyJustifications`, and the vectors from "a justification alone keeps up no lease" on.

**A later tester** repeated it on real nodes, once with each client. The old process left its turn to the standby, and gave the key up when it saw that block.
