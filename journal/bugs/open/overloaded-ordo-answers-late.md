# An overloaded Ordo leaves submissions unanswered

**Found by** the author of [the door's one measure](../../decisions/node/one-measure-at-the-door.md), at `4737d94a6` and `50662cc29`.

**How it shows.** Both ten-minute runs of `lab/scenarios/excess/eras.toml` failed, with 13,640 and 11,495 payments lost. No node had said that it accepted any of them.
Nearly all were first sent to an Ordo, and had no answer within the lab's 10 s. The lab then sent the same bytes to other nodes, which refused them as busy until their era had ended. It never signs again.

**Cause.** Not traced. Eight nodes and the lab shared five cores of a crowded machine, and a run of 160 s lost none. So Ordo may only have been short of CPU, but it should then have refused at once. The rule that it dropped with "held" addresses, to refuse after T/4, may have mattered. The earlier door was not run.
The record cannot say whether Ordo took some of them after the lab had stopped listening.

**Test.** That scenario, which is too long for `bin/test`, is expected to fail on crowded cores.
