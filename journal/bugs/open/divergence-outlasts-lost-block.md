# `divergence-outlasts-lost-block`: a mended node stayed stopped

**Found by** the author of [forgotten-divergence](../fixed/forgotten-divergence.md), which left it open.

**Cause.** A diverged node resumes once the block proves valid (D3). If damage had taken that block, or the state below it, there was nothing to execute.

**First fix.** It then executes the witness in its report, which needs no database. If that is valid it resumes, and fetches and executes the chain as usual.
But a mended execution may read more than the failed one did, which [a tester showed](../fixed/lost-block-witness-is-short.md) with a substitute.

**Second fix.** Such a node now fetches the chain again, and signs nothing until it has finalized that very block (D3). Meanwhile it keeps the record, and shows the divergence. If it rejects the block again, it has diverged anew.

| Tried | Verdict |
|---|---|
| Resume when the replay reads more | Not built. That does not show that the block is valid, and a damaged witness looks the same |
| Fetch in silence whenever the block is lost (`b012a364`) | It fails `aDivergenceOutlastsTheLossOfItsBlocks`: a node that nobody has mended imports again, against P41 |
| Tell a signer "diverged", and later take that back (the same commit) | By reading: what the node asks meanwhile is dropped, and never asked again. That includes whether a heartbeat is a twin's |
| **Fetch in silence only if the replay reads more, and dial the signer afterwards** | Chosen. The silence is that of a node in arrears (N13), and a late signer is nothing new |

**Cost.** A node whose witness is damaged too may import up to the rejected block, though it is not mended. It signs nothing.

**What stays so.** With no witness, as when the report is lost too or a header was at fault, nothing shows a mend. P41 then asks that the node stay stopped, and its log names the file to delete.

**Tests.** In `TrustTest`, `aNodeThatHasLostTheRejectedBlockJudgesItAgainByItsReport` and the two after it. The first of those two was an expected failure. It now wants the node diverged at its start, and no longer once it has passed the block.
The second fails if the node may sign. `HiddenDivergenceTest` has a node that still rejects the block.

**On real nodes,** a validator diverged for want of a substitute, and its database was put back to block 1. It stayed stopped without the substitute, and voted within 4 s of a start with it. That ran once with its own key, and once behind a signer with no partner.
