# `damaged-events-break-status-pages`: a damaged events file silenced the status pages

**Found by** a reviewer of the code, at `4ade88f4`.

**How it showed.** `/health`, `/metrics` and `/status.json` closed the connection with no answer, and nothing was logged.

**Cause.** `NodeWiring.rewardOf` caught `LocalFault`, but the store threw a third type. `PageServer` logged that at debug level.

**Fix.** `Store.events` throws the checked `FailedRead`, so the compiler makes each caller handle it. A page that cannot be made gets 500, and a warning.

**Tests.** `OldEventsTest` and `StatusPagePlacesTest`.

**Cost.** None.
