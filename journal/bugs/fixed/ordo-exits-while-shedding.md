# `ordo-exits-while-shedding`: an overloaded Ordo exited

**Found by** the last check of 0.3.0: `till.toml` at `655a058a`, with seed 73463, on a crowded machine. A tester of overload then repeated it at `4ade88f4`, in 5 runs of 5.

**How it showed.** At 4,000 payments a second, just after 30% of the keys were killed, two of the remaining Ordos exited within 5 s of each other, with an uncaught `TypeError`. Finality then stood until the killed nodes were back.

**Cause.** A node that has been late for 6U shrinks its blocks towards the recent pace, which is an average. That fraction was used as a count, to work out which priority to want from peers.

**Fix.** The size is rounded up where it is made.

**Test.** "while finality lags, a late author sheds intake…", in Ordo's `wants.test.ts`.

**Cost.** None.

**The kind.** A mistake in what Ordo wants from its peers, or in choosing whom to dial, now ends that one task, with one warning. A fault of the disk there, and any mistake in consensus or the store, still ends the node. The test is the first of `chores.test.ts`.
