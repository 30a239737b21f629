## In Ordo

There were two faults. LevelDB names its first manifest in `CURRENT` without syncing that manifest, so after a cut Ordo took a new, empty database for a damaged one, and never started.
It now removes a `CURRENT` that names only that first manifest, which no database with any data has. And Ordo claimed the launch before it saved the logs' trust.
It now saves the trust first, and takes it back, with any mirror that it made, if the claim fails. That costs one more write at a launch. `ordo/test/launch.test.ts` stages each.
