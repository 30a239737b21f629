# `long-range-on-restart`: a node that had been away finalized a chain forged with old keys

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** A validator rotated its key, and the old key's lock ran out. A stranger with that key called a Kestrel and an Ordo as they started on their old disks. Both finalized its chain, and said that they were healthy.

**Cause.** Only `join` looked at the lock. `run` took any justification of its current set, however old F was.

**Fix.** Spec F12 and F13. `Expiry` compares F's slot plus the lock in F's own state with the later of the wall clock and the local clock, before every rule.
While F has expired the node marks, signs, fetches and answers nothing, raises no alarm on the old set's word, and its condition is `expired`.
The setting `checkpoint` lifts that until a slot that it names. If its block is above F, `CheckpointSync` first fetches the headers down to F by hash, and only blocks among them can be marked.
So a forged block is never final, even for a moment. One hash in 128 is remembered, and each change block's.

**Cost.** An empty disk on a chain older than the lock needs an operator's word. So does every node after a stall or an outage that long, and no cure avoids that, since a forger can show one node just that world.
A wall clock that is a lock too fast pauses its node. One that is set back by as much defeats the rule. The way down is not saved, so a restart fetches those headers again.
The lab's default lock is now a full network's, and runs that need a short one give their nodes a lasting checkpoint at genesis.

**Tests.** `ExpiryTest`, `TrustTest`, and `CatchingUpTest.anExpiredNodeFinalizesOnlyWhatLeadsToItsCheckpoint`, in which the forger's chain is the longer and comes first. The simulator has no lock.

**A second reader** tried an expired node behind a signer, which answers its partner nothing (`ExpiryTest`), and by reading found no way to finalize a block off the checkpoint's chain.
Also by reading: a clock that crosses the lock three times during the way down can make a true checkpoint look wrong until a restart, and old keys can still raise D4's alarm on a node that has not expired.

## In Ordo

Ordo never looked at the lock. `consensus/expiry.ts` now judges F before each rule (F12). Given a checkpoint, it follows the headers down from that block by their hashes, and admits no other header while F has expired. It drops other justifications too, or a forged one would keep it from asking for the true one.
That costs 32 to 64 bytes for each block on the way, and fetching those headers twice. It needs a peer that keeps every block.
The tests are `spec/vectors/expiry.jsonl`, and "a node whose F has expired finalizes only the chain of its checkpoint" in `ordo/test/trust.test.ts`.

A second reader read Ordo's expiry for a checkpoint on another chain, a peer that lies about the headers below it, and a node behind a signer, and found no way to finalize a forged block. Nothing was run beyond its tests.
