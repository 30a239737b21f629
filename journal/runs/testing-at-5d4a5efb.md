# Testing `5d4a5efb`, and the first mends after it

Testers who wrote none of the code ran both clients as separate processes, on 3 or 4 shared cores each. Their scripts are not in this repository.

## Four records, at `5d4a5efb`

Seeds 9101 to 9104 each had 4 Kestrels and 3 Ordos, two on each preset. Peers' links had 2 to 100 ms of delay, and 0.3 to 2% loss. There were 63 acts of faults, 130,662 transactions and 2,173 finalized blocks. They had no power cuts, wrong clocks or liars.

| | |
|---|---|
| Held | All 120,836 accepted transactions that were judged were finalized. The recipe paid once in 5,626 payments, and 8,395 answers of the light client were right |
| Broken, by new bugs | P171 ([1](../bugs/open/distant-indexer-stands-still.md), [2](../bugs/open/indexer-misses-second-event-page.md)), [P170](../bugs/open/dedot-dies-at-refusal.md) and [P66](../bugs/fixed/recipe-never-ends-after-join.md) |
| Broken, by known ones | P158 (507 late answers of 4006), P33 and P65 (2), P20 and P27 (2), P37 (2), P16 and P18 (469, in `progress`), and P171 (2 exits at 4001) |
| Not traced | polkadot-api threw four times for payments that did not run. One wallet of 63 had not ended |
| Not exercised | Most of the promises from P83 on, and P5, P11, P13, P14, P23, P35, P41, P43, P45 to P47, P50 to P54, P56 to P58, P60, P67, P68, P70, P71, P78 and P80 to P82 |

## What else held at `5d4a5efb`

- The clients agreed on 108,014 transactions with a hot verifier, and took none of 14,398 forgeries.
- No honest key was slashed in 39 faults across 67 changes of set, with rotations and sentries.
- Two upgrades from `25bae47e`, one with a change of set between the builds, finalized all 946 payments.

## Testing the mends

| Mends | Commit | What held | New bugs |
|---|---|---|---|
| Signing | `b93c093a` | 59 random steps with pairs and shared mirrors, 14 of them with both versions. No second seal | `repeated-move-untrusts-on-shared-mirror`, `slow-rewrite-lowers-shared-mirror`, `old-machine-deletes-standbys-mirror`, `keyless-ordo-refuses-unused-mirror`, `signer-trusts-at-stale-height` |
| Storage | `d13c0ac9` | 22 full disks, 90 kills, 65 power cuts, 72 errors of reading or writing, and 9 joins. No node came back lower | `trust-refused-on-empty-chain-folder` |
| Payments | `e9b129ed` | 288 nonces through restarts, wipes and upgrades. Version 4 on a chain of `5d4a5efb` | `heir-skips-living-keeper`, `stale-list-hangs-new-node`, `moved-folder-twins-identity`, `submitted-late-cancel-says-done` |
| The JIT, light clients, rehearsals | `94237711` | Both launchers, and the programs of `5d4a5efb` across an upgrade. A planted crash, and two planted assertions in expected failures, each failed the run | `large-function-stays-interpreted` |
| Leases, grace and routes | `0c0c1de4` | 38 faults of a signer, and 38 on a network of both versions, with no second signature | `deaf-nodes-halt-pairs-for-good` |
| Setting aside, and the RPC server | `0c0c1de4` | 700 subscribers through full blocks, and 748 bystanders' calls behind a proxy | `invalid-runs-after-late-fault`, `set-aside-nonce-given-out`, `set-aside-blocks-its-nonce`, `indexer-exits-behind-balancer` |

The tester of the JIT also read the test that `accde18c` put in place. It asserts at least as much as the old one, but no longer covers a real process, real time or the budget of CPU.
