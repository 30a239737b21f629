## In Ordo

Ordo looked for the statement early in its start, built its state as a launch, and threw when the claim found the folder gone.
It now builds its state as no launch, and settles the launch in one step just before it lets clients in. A claim that fails, for any reason, is logged and the start goes on.
That costs nothing. `ordo/test/launch.test.ts` holds a start at a sync, removes the folder, and lets it go on.
