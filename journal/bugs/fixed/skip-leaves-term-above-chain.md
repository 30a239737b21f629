# `skip-leaves-term-above-chain`: after final blocks were given up, a failover signed twice

**Found by** a tester of recovery, on both clients.

**How it showed.** Every node restored a backup of its chain, and ran `history skip --give-up-above`. One key had restarted since that backup. Before the new chain was as high as that restart, the key failed over to an empty standby, and the old process woke in a split. Both voted: three slots had two seals, and one round two votes, in 3 runs of 3.

**Cause.** The spec's. Claims are ordered by a block's number, and a term never fell (S13). The skip left the term above the chain, so the standby's claim was lower, and fenced nothing. Such a key also drew no claim of its own.
By reading, `history trust` could do the same, with the tip of a fork that then lost.

**Fix.** A running node [lets a term fall](../../decisions/signing/falling-terms.md) once it has heard from the present, and its chain lacks that term (S13.4). The mirror follows the log that has voted furthest (S10).
A log is untrusted at a start if the chain has gone on without its term (S13.3). A signer lets its term fall once both nodes are admitted far below it (G13.2).

**Cost.** A start reads a header or two more for each key. Otherwise nothing while no block is given up. After a fall, a key that restarts before its next vote or admission finds a greater term in its mirror, and its log is untrusted until it is admitted. So is a node that must fetch one of its own earlier claims again.

**What remains.** [A signer's term does not always fall](../open/skip-leaves-term-above-chain.md#signer-keeps-term-above-chain). And S13.3 cannot check [a term that `history trust` has made](../open/skip-leaves-term-above-chain.md#trusted-term-outlasts-skip).

**Tests.** `SkipStoriesTest`, which without the fix has a second seal or vote in 4 of 4 tellings; the vectors of S13.4; `MirrorTest` and `PairSignerTest`. The testers' cases pass on both clients, and [20,000 simulated runs](../../runs/signing-after-0.3.0.md) followed.
