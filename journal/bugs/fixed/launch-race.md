# `launch-race`: a node exited if the first block became final while it started

**Found by** the review that listed the bugs of `eb5758e0`.

**How it showed.** `StakingTest`, `TroubleTest` and `pairs-guide.test` failed now and then, after waiting minutes for a node that "kept answering `tessera_status` with null".
The node had exited with "the network was launched while this node started". An idle machine with the start cache showed it in 2 runs of 8, and a busy one hid it.

**Cause.** A start looks for the `.launch` folder, opens its ports, and only then claims the launch, so that a start which fails uses nothing up (S2).
Any node that finalizes a block removes the folder. If that fell between the look and the claim, the node gave up. `lab up` knew, and tried again.

**Fix.** Kestrel closes everything and starts again in the same process, as no launch. Nothing has been signed or trusted by then.
The second start does not look at the folder, so a folder that cannot be written to costs one more start and no more.
`lab up` no longer hides a node that exits, and the lab's tests fail at once, with the log, when they wait on one.

**Cost.** Such a start takes about a second longer.

**Test.** `KestrelNodeTest.aLaunchThatEndsWhileTheNodeStartsIsNoLaunchAndNoFailure` removes the folder at exactly that moment.

A second reader followed the second start through the code, for a log left trusted or a signature made before it, and found neither.

## In Ordo

Ordo looked for the statement early in its start, built its state as a launch, and threw when the claim found the folder gone.
It now builds its state as no launch, and settles the launch in one step just before it lets clients in. A claim that fails, for any reason, is logged and the start goes on.
That costs nothing. `ordo/test/launch.test.ts` holds a start at a sync, removes the folder, and lets it go on.

A second reader read Ordo's launch against S2, for a statement that goes during each wait and for a vote that arrives meanwhile, and found no fault. Nothing was run beyond its tests.
