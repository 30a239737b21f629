# A block that was dropped and fetched again stopped all catching up

**How it showed.** In one simulated stall of 700 slots (`bin/lab sim --seed 7101 --replay 2566`, at `f2df74b1`), a sound node's head stayed at block 443 while the others went on to 562. Finality needed its key.

**Our guess was wrong.** We suspected F10's limits on headers, or sync, since the node was asking for thousands of a traitor's bodies in vain. But the trace showed that it held every header of the others' chain, and the body of the block at the fork. It never executed that block.

**Cause.** Blocks that are not urgent are executed one at a time. `ExecutionOrder` remembered the last such block by its id, and took it to be running for as long as it was whole with no verdict.
Block 435 was executed, dropped by the budget 24 ms later, and fetched again. It was then whole with no verdict, so it seemed to be running, and nothing would start it. Only urgent blocks could be executed until F passed it.

**Cure.** The id is forgotten as soon as the block is seen not to be running. `LongStallTest.aDroppedBlockThatComesAgainHoldsUpNoOther` fails without that. With only this change, that run of `f2df74b1` passes.
