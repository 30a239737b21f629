# Testing `4ade88f4`, and the first mends after it

Testers who wrote none of the code ran both clients as separate processes, on three to five shared cores each. Their scripts are not in this repository. Each find has a page in [`bugs/`](../bugs/).

## Seven records, at `4ade88f4`

Seeds 101 to 107 had 349,000 transactions, with all three schemes, slow links, pruning, and twice 600 keys. Their checker found no loss, fork or second signature. They had no upgrades, power cuts or wrong clocks, and judged only some of the promises from P500 on.

The cores were saturated, and no run was repeated. These are not traced:

| What | Lead |
|---|---|
| An emptied Kestrel had 62 of 8,486 blocks after 80 s, with slots of 80 ms | `WantedBodies` and `BlockFetch` walk every header that lacks a body, for each header taken |
| Two Kestrels missed the deadline to catch up, over links of 250 to 1,100 ms. In a directed run with a round trip of 1.4 s, Kestrel took 17 s and Ordo 4 | `BodyWindow` seems to take delay for a lack of bandwidth |
| Ordo missed P158 82 times, by a second or two where printed, and P537 once | None |
| Nonces took up to 11 s while a peer ran `kestrel join` | That command greets with features that it may not serve |
| A payment behind a gap was not listed, once, just after a split | None |

## Simulating the signer's proof

`bin/lab sim --pairs --seed 8103` played 4,749 runs of a draft of [the proof](../decisions/signing/proved-admission.md), with no second signature. These failed:

| Promise | Runs | Trace |
|---|---|---|
| The alarm within two slots, and the other client's pace | 29, all below zero | Not replayed one by one. [`pair-misses`](../bugs/open/pair-misses.md) has such misses |
| Finality resumes | 730 | [`untrusted-pair-stalls`](../bugs/open/untrusted-pair-stalls.md) |
| A refused block gets no vote | -57 | The checker's mistake, which is mended: it counted a refusal that came just before the operator's choice |
| Durable before sent | 305, 1138, 3074 | The checker's mistake, which is mended: it asked for the headers of a fork that the disk had let go. With that one line changed, all three pass |
