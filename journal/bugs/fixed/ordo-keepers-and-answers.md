# Ordo's side of the bugs about keepers and answers

Testers of payments, reads and tools found these at `5d4a5efb`. Each has a file of its own, which says how it showed and what its rule costs. This one has the causes and tests in Ordo, under `ordo/test/`.

| Bug | The cause | Test |
|---|---|---|
| `recall-asks-wrong-keeper` | A recall fell back to whoever answered at the keeper's address | `keepers.test.ts` |
| `new-data-path-gives-out-nonce` | Only the list of the present path was read. One that could not be read counted as none | The same |
| `moved-keeper-gives-nothing-back` | An import gave its transactions no names | The same, and `accepted.test.ts` |
| `keeper-list-rolled-back` | A start asked nobody if its list and its data agreed | `keepers.test.ts` |
| `emptied-pair-node-stays-out` | The identity was only in the data folder | The same |
| `heir-skips-living-keeper`, `moved-folder-twins-identity`, `stale-list-hangs-new-node` | The first form of these fixes. An heir took itself for the keeper, and a moved node left its identity and list behind | The same |
| `export-of-no-folder-succeeds`, `command-on-other-clients-folder`, `switch-skips-recall` | Opening the journal made one in any folder, and no command read the list | The same |
| `cut-off-node-denies-final-block` | Having once caught up was enough to answer null | `losers.test.ts` |
| `false-1010-after-upgrade` | `malformed` and `fuel` were taken to be final | `rpc.test.ts` |
| `tiny-raise-replaces-after-restart` | The highest tip led its record | `accepted.test.ts` |
| `invalid-payment-runs-after-substitute`, `halt-drops-accepted-payments` | Any refusal at F but for funds, even an abort, deleted the transaction from the journal | The same |
| `sentry-error-names-validator` | The text of 4005 gave every keeper's address. A pinned one is now named by its identity | `recall.test.ts` |
| `resting-node-stale-nonce` | The first answer came before any peer had been asked for its pool | `routes.test.ts` |

Ordo did not have `nonce-fate-names-wrong-payment`, since it names a block's transactions by its parent's program.

**What is stored.** The list of keepers has three more fields at its end, and one without them is still read. The identity has a copy beside it, and the journal may name the identities whose heir the node is.

**A wrong turn.** We first meant to close a dial that leads to a peer that is already connected. But by N1 the other end gives up the older connection, so both would have ended. Such dials now replace the connection, and slow down after 16.
