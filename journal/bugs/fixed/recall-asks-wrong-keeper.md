# `recall-asks-wrong-keeper`: another node's empty page ended a recall

**Found by** a tester of payments, at `5d4a5efb`.

**How it showed.** A node reached its keeper by a name with two addresses. After losing its data it asked the other node, and gave out a nonce that it had accepted, after 7 of 12 losses on Kestrel and 6 of 6 on Ordo.

**Cause.** R5.5 let whoever was at the address answer, so that a keeper which had lost its identity with its data was not awaited for ever.

**Fix.** Only the listed identity, or [its heir](moved-keeper-gives-nothing-back.md), answers. [An identity now outlives its data folder](emptied-pair-node-stays-out.md). The address is dialled again until it leads to the keeper.
An empty folder no longer takes a list that cannot be read for none.

**Not chosen.** Asking every address of the name misses a balancer, which has one. Closing the needless new connection, as the first text had it, would end both, since the listener gives up the older (N1). So the dials slow to one a minute.

**Cost.** If a node loses its data while its keeper loses its whole machine, an operator must delete the list.

**Test.** `KeepersTest.anotherNodeAtAKeepersAddressDoesNotAnswerForItAndTheAddressIsDialledAgain`. It replaces a test that asserted the old rule.
