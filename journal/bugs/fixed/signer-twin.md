# `signer-twin`: a signer's key did not listen for a twin

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** On a calm network, a key behind a signer was started on a second site as well. Both sealed one slot, and prevoted twice.

**Cause.** A node behind a signer took every heartbeat of its key for its partner's, so it neither answered a twin nor heard one.

**Fix.** Only the signer knows which heartbeats it has signed. A node asks it about each that the node did not ask for, and treats one that the signer disowns as a single node would (G8.1). Two gaps were left after that:

- A signer that was frozen or cut off cannot answer, so a standby gets to work. When the first came back in the same run, its nodes went on without listening. They now listen again on every connection.
- A second signer that started beside a working one never signed, since each of the twin's votes began a new run. But its log was untrusted already, so it never said why. It now says `IN USE ELSEWHERE`.

That second signer does not give the key up for good. It cannot tell a twin's votes from old ones that a lying node replays, which could then lock the key out.

**Cost.** After a new connection, a node wishes nothing until it has sent a heartbeat and listened for a third of a slot. Its partner's wishes go on meanwhile.

**Tests.** In `TwinsTest`, the three whose names begin with `aPair`. `PairSignerTest.aTwinsVotesAreReportedAlsoWhileTheLogIsUntrusted`.

**A second reader** read the fix, and ran nothing against it. By reading, a signer that wakes still signs the wishes that wait in its sockets, from the three slots after it froze. A standby that was trusted within that time was not tried.

## In Ordo

Behind a signer, Ordo already answered a twin and gave way to one (G8.1). Its keys now also listen again on each new connection, and in the cases of S6.2. `ordo/test/pairing.test.ts` cuts the connection.

A second reader read Ordo's part against G8.1, and found no fault. Nothing was run beyond its tests.
