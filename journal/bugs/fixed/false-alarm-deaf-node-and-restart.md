# `false-alarm-deaf-node-and-restart`: a restart beside a deaf partner raised the alarm

**Found by** a tester of the promises, on real processes of both clients.

**How it showed.** One node of a pair was cut off from its peers, its partner restarted, and finality needed the pair. In 4 of 14 turns, both nodes and the signer said for 16 slots that one client had a bug. Nothing was lost.

**Cause.** The deaf node wished for a block of its own fork, and the restarted one rightly answered `better`. That makes nobody ask for anything: a node shows its better chain by its own wishes, and has none until it is caught up (G2).
After a slot and a quarter, the signer took the wait for a disagreement (G11).

**Fix.** The signer does not count `better` from a node that has come back and has yet to wish for anything, for the first 16 slots of its connection. Neither node has changed.

**Cost.** A restarted node that has a bug, and says `better` without ever wishing, raises the alarm up to 16 slots later. The wait itself is as long as before.

**Test.** `PairSignerTest.aNodeThatHasYetToCatchUpMayPreferItsChainWithoutAnAlarm`, and the two after it.

**A later tester** ran the first script again on real processes, with a deaf Ordo, and had no alarm in four turns. Nor did a storm of restarts and cuts beside a deaf Ordo raise one.
