# Parting `Consensus`, and one meaning for each word

**The problem.** A review found F9's list of rules in the middle of a class of 976 lines, which also built over 20 parts and answered every query.
Four branches on a flag, `isConformanceTarget`, told a script from a node. That flag was inferred from the limits, so a test that only wanted more room also lost the node's policy.

**The choice.** `Consensus` takes inputs (406 lines), `ConsensusRules` fires F9 (266), `ConsensusParts` is the wiring (173), and `ConsensusView` has the queries (315). The node's monitors get only the view.

## What a script still does not run

The aim was that the conformance target runs what ships. It runs the same parts and rules, with no branch. But the spec keeps four things out of a script (C5): giving words, waiting for a late parent, waiting for a late rival, and diverging on a header that fails.

| Option | Outcome |
|---|---|
| Run those in scripts too | Not tried. The waits change when a key signs, so the spec would have to fix them to the millisecond, in both clients and in the vectors. They are policy, which a client may tune |
| Have the script's driver drop their effects | Not tried. That could hide a word, but cannot undo a wait |
| **One small class, `RunningPolicy`, that a script leaves out** | Chosen. The difference is in one place, and the simulator runs it |

`ExecutionOrder` also executes every block at once when there are no limits, as F10 has it for a script.

**The check.** `bin/lab sim --seed 72 --runs 60` gave the digest 7843921553787675654 before and after, and the vectors passed unchanged. No speed was sought or measured.

## The words

| Word | Now means only | Its other uses are now |
|---|---|---|
| Claim | A process's request for a key (S13) | `SenderNonce`; a peer's *assertion* (N14), `Hint`, `Bitmap` or `Stance`; *taking* a launch |
| Trial | A pair's block that is executed only to compare (G7) | A *speculation* in execution, and a *recheck* of a rejected block (D3) |
| Rehearsal | Running an upgrade on recent blocks | A *warm-up* of the JVM |
| Journal | This folder | The *accepted file*, and `AcceptedSaver` |

We first called D3's case "probation", which X2.1 already uses.
Names that are typed or stored stay: `bin/rehearse`, `bin/promises trials`, `bin/mutate claims`, the attack `journal-flood`, and the file `data/transactions/journal`. So do the checks' own identifiers around those, and earlier pages of the journal.
