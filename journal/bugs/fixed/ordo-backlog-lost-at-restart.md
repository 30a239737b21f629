# `ordo-backlog-lost-at-restart`: a restarted Ordo missed its pair's standby

**Found by** a tester of signing, at `5d4a5efb`.

**How it showed.** A signer stopped, a standby took over, and the pair's Ordo nodes restarted. The signer came back during a split with a trusted log, and the key was slashed for two seals in one slot.

**Cause.** Ordo kept in memory the finalized blocks that no signer had read. A restart lost them, a cap dropped some, and a signer that lacked its key counted as having read them (`keyless-signer-misses-standby`).

**Fix.** That memory is gone. At every start, `pairing/backlog.ts` goes down the stored chain from F, to where the signer's log says that it was last at work (G13.1).

| Option | Why not |
|---|---|
| Rebuild the list once for each process, as G13.1 used to say | It misses the signer that had no key |
| Hold up the node until the whole backlog is read | A new key has no term and no vote, so its backlog is the whole chain. The other keys would be silent meanwhile |

So the node waits only for the highest 1,024 blocks. After that, only the key whose backlog goes further is held back.

**Tests.** In `pair-terms.test.ts`, "the signer is told of a final claim after…", on real nodes. `reading.test.ts` has the backlog's ends, its pace and a long one.

**Cost.** A start takes one more exchange with the signer if the backlog has candidates. A new key on a long chain cannot resume until the chain is read, though it can be admitted.

A second reader checked the tests that changed with these rules. Two assertions on an overtaken key had been lost in moving a test, and are back. The others were as strict as the amended spec allows.
