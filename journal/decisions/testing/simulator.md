# The simulator, and what it found

**Cheap signatures without a switch.** Ed25519 would be most of a run's cost. An interface for verifying, or a flag,
would put a way to turn signatures off into the node. Instead the lab loads its own copy of Kestrel's classes and
redirects the three calls to Ed25519. Planted bugs are patches for the same reason.

**Two drivers, not one.** Faults need a global order and instant crashes; 3,600 nodes need costs and many threads. They
share the engine, the signer and the chain disk, and little else.

**Bugs.** Run numbers are those of the day: any change to the engine shuffles them.

| Seen as | Whose | What it was |
|---|---|---|
| 4 of the first 300 runs stalled for good, each with a trusted key that stayed silent | The spec | S7 ignored heartbeats more than one slot ahead, but honest clocks may differ by 1,000 ms. With 600 ms slots the slow node ignored them all. S7 now allows for the second; the old rule is the plant `heartbeat-too-early` |
| No run; noticed while choosing the simulator's boot nodes, and then shown with 24 nodes | The spec, and Kestrel | Restarted boot nodes knew only each other, and nobody dialled them, since all had enough peers and finality went on. N5 now has their former peers redial them. `LongStoriesTest` fails without that |
| Seed 8007, run 9,304, one in 120,000: a transaction was never finalized | Kestrel | Every other node was full, so its node lived on one-second visits. A new defence against floods ignored all transactions from a peer being turned away, even those just asked for. Such a peer now gets a 64th of the usual allowance |
| Seed 9000, run 58,335, one in 120,000: a restarted key never voted again | Kestrel, where N5 asks too little | Its only validator peers were two traitors that withheld votes, while a full node kept giving it justifications. So its F was never old, and it never looked for other peers. A member whose position has stood still for 5 slots now dials as in a stall |
| A sound signing log read as damaged, twice in 120,000, and not on replay | The JDK | A miscompiled array copy: [jit-bug.md](jit-bug.md) |
| Honest peers punished for a forged proof, 5 in 3,000 | The simulator | A connection took the identity of the machine, which an empty disk had changed, not of the process |
| Messages out of order and blocks never stored, 10 in 50,000 | The simulator | A failed write and a planned death shared a callback, so effects were dropped by a process that lived on |
| Seed 2, run 19,348 missed its deadline | The test | 400 set changes had piled up, and were being finalized at ten a slot. Each now adds a slot to the deadline, but only while every late node's height rises every 5 slots |

The second simulator bug also "caught" a planted bug, for the wrong reason. So the table of plants names the promise that broke.

Two flaws from the design review stall finality only in rare runs: unsaved targets of others' votes showed at run 603,
and rejoining early at run 25,344 (commit e05f52c; both runs pass unplanted). Waiting that long for a regression is no use,
so the simulator now also checks those two rules where they apply, and catches both in the first run.
A third plant, never asking a peer twice for a body, survived 3,000 runs. On fresh VMs of 8 cores, 30,000 runs took 83 to 119 s.
