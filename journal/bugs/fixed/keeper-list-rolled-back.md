# `keeper-list-rolled-back`: a restored machine asked nobody

**Found by** reading the spec, and then shown on real nodes at `5d4a5efb`.

**How it showed.** A machine was restored with its data and its list. The two agreed, so the node gave out a nonce that its keeper held, even with `rpc.keepers`.

**Cause.** The node asked only if its list showed that its data was old.

**Fix.** It asks at every start. It awaits named keepers without end. It also makes inquiries (R5.7) of its last four keepers and of every candidate, for which clients' calls wait at most 2U plus 2 s.
Its name comes from its identity's secret, since a backup from before the first payment had no list, and so no name. It prefers keepers that it has had, so that an old list still names them.

**What no node can cure.** A keeper that was first used after the backup, and is no peer after the restore, is in nothing that the node can read. To be sure of it, the keepers must be fixed before the backup, which is what naming them does.

**Cost.** With named keepers, no restart gives a nonce while one is down. Each new candidate is sent one GetKept. A dialled peer that lies can have the node keep up to 2 MiB of its choosing, and all of them 32 MiB, at each start.

**Test.** `LostDiskNonceTest.aMachineThatIsRestoredWholeAsksItsPeersAndHoldsItsClientsMeanwhile` and `itWaitsForItsNamedKeeperHoweverLongThatIsAway`, and `KeepersTest.aPastKeeperIsDialledAndHoldsClientsOnlyForAWhile`.

**A second reader** found the replaced test of the recall stricter, and one test of a lost machine weaker, since it kept its identity. That is mended. The wait for named keepers is [`restart-waits-for-named-keeper`](../open/restart-waits-for-named-keeper.md).
