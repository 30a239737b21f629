# `dead-node-voids-fees`: the lab voided a run for a death that it had staged

**Found by** a run of a scenario that kills nodes while stock wallets or bots send. It was seen once.

**Cause.** The lab read a finalized block's events and price once, at the node that had given it the block. If that node died in between, the run was void.

**Fix.** It asks every sound node, and keeps the block, and those after it, until one answers. A run is void only if a block's fees are still missing when its load has drained.

**Test.** `RunnerTest.theDeathOfANodeVoidsARunOnlyIfNoOtherEverGivesItsBlocksFees`.
