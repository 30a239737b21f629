# `false-alarm-after-heal`: a pair's node that gets the votes late is said to have a bug (open)

**Found by** a tester of P42, once in three records, with slots of 1 s on a starved host. It is of rank 3: nothing was lost or signed wrongly.

**How it showed.** A split of 65 blocks healed. Kestrel wished a precommit, and Ordo said that it counted the votes otherwise. The precommit was signed about 2 s later, but both nodes said for 20 s that one client had a bug.

**Cause.** A wish that meets a wait for a slot and a quarter is a dispute, which lasts 16 slots (G11). The signer cannot tell a node that is late with the votes from one that miscounts them. Why Ordo was late is not traced.

**Not mended.** A longer wait would break the promise of an alarm within two slots, and only move the line. Ending the dispute when the node agrees would still raise the alarm first, and would hide a node that miscounts until further votes come.

**Test.** `PairSignerTest.aNodeThatGetsTheVotesLateAndThenAgreesIsNotSaidToHaveABug` is expected to fail.
