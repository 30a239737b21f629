# Small faults that gave false answers

Each was found by trying the node as an operator or a chain's developer would, or by reading. Each test named here fails without its fix.

| Name | What happened | Fix | Test |
|---|---|---|---|
| `sync-through-reopened-file` | The signing log was written, closed, and opened again to be synced. Linux may never tell a later descriptor that a write failed | The descriptor that wrote stays open until its sync. So does that of every file that is replaced whole | `SyncsTest` |
| `doubtful-pins-the-chain` | One block that had been executed late was remembered, and through its children kept 1.7 kB for every later block | Its id is remembered | `LongStallTest`, which walks all that the engine holds |
| `duplicate-method-field` | Of two `method` fields the last won, and a filtering proxy might read the first | A repeated field does not parse (R1) | `RefusalsTest` |
| `healthy-with-full-disk` | With 4 MB left the node said `healthy`, until a write failed | The condition `disk_low`, a gauge and an alert | `DiskRoomTest` |
| `backfill-import-adds-nothing` | `db import` of blocks below a join said "Read 93 blocks", exited with 0, and added none | It says what it added and left out. It fails if it added nothing, or the node is an archive | `TroubleTest` |
| `upgrade-keeps-version`, `upgrade-without-metadata` | Both passed the rehearsal and were enacted, and indexers then failed for good | The program refuses them, and so do `rehearse`, `council approve` and `council schedule` | The same, and `StakingTest` |

The scripts that first showed the last two bugs no longer stage them. Their sound program is rehearsed with no payment from outside the council, [which `rehearse` now needs](rehearse-counts-council-call.md). Copies that make one hold.
`checks/bugs/cases/rehearse-skips-wallet-payments.ts` has a real node refuse both programs, each for its reason, and pass a sound one. "an upgrade needs a higher version, and metadata", in `runtime/test/upgrade.test.ts`, has the chain refuse them.

## Choices

**Syncing.** One call that writes and syncs would be simpler, but the journal of accepted transactions writes two files before it syncs either, and the simulated disk fails between the two steps on purpose.

**A low disk** has under 4 GiB, which is most of a day's full blocks, and also under a tenth of its size, or a small disk for the mirror would always be low. The node stays ready, since taking it out of service frees nothing.
The disks are asked every 5 s on a background thread, because a bad one can block whoever asks.

**Adding old blocks** is the real cure for the import, and is not built. Blocks alone would not make an archive whole, since it also lacks their states.

**An upgrade's version** is checked by the program and not the host, because a new rule of the host would make old blocks invalid. The commands check it too, for a chain that still runs an older program.
The program compares with its own number as built. Reading that from `:code` would cost fuel for up to 256 KiB, and so change the call's fee. It checks that metadata is there, and not that all of it decodes.

Going back to version 1 now takes building it under a higher number. The differential runs put such a number in front of their random programs.
The check made the compiler stop inlining `schedule`, which shrank a frame below `compute.run` by 15, so the depths that fill the stack exactly have moved.
