# The first faults of the records and the keepers

Half an hour's trial of the new design on real nodes, [by someone who wrote none of it](../../decisions/node/one-record-for-each-nonce.md), paid nothing twice and got no wrong fate. It found five wrong nonces or losses, and a hang. All are mended.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| After a lost disk, both clients gave out accepted nonces for about a second | The keeper had closed those records at its own F, so its page was empty, and the node was a few blocks behind | A recall ends only at the keeper's F, and a keeper sends its Status before each page (R5.5, N15.3) | `CatchingUpTest` |
| A replaced payment was lost with two disks, however far apart | A keeper took a copy as it takes a submission, and so refused the outbid one | It takes it, unpooled, if it holds a rival under the same name (N15.2) | `KeptTest` |
| With both files of its journal emptied, Kestrel asked no keeper | Two equal files that end cleanly counted as whole | An empty journal counts as old. That costs nothing when no keeper is listed | `LostDiskNonceTest` |
| After a recall, 40 expired payments closed at one a block, and the next nonce passed over the rest | A refusal for funds ended the doubt, though it does not say when the payment expires | Such a one stays in doubt, which costs one `validate` at each F | `KeptTest` |
| So did 40 that were born on a fork which lost after a plain restart | A reorg doubted what was taken above it, and what is restored counts as taken at F | It also doubts what was last found sound above it | `KeptTest` |
| The guide's recipe hung with dedot | 72 of 358 calls that were open at a node's death never ended | Each call has a deadline | None in the repository. By hand, 432 of 432 payments then ran once, through 13 faults |

## Options that lost

- **Any outbid copy, whatever its name.** It would also cover a rival that came through another node. But two nodes with one keeper would then both accept equal rivals, where the second is now not confirmed.
- **The journal's length in its stamp.** It would also show two files that are cut at one boundary. But the journal shrinks whenever it is rewritten, so the two would have to change together.
- **Doubt a sender's whole run when its first is refused.** It mends both stagings, but not a later payment that expires behind one that only lacks funds.
- **Ask the program about every waiting payment for each next nonce.** It is always right, and costs 80,000 calls for a run of that length.
