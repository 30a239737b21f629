# `trust-refused-on-empty-chain-folder`: `history trust` failed on a new volume

**Found by** a tester of storage, in the fix of [verify-passes-damaged-folder](verify-passes-damaged-folder.md).

**How it showed.** With an empty `data/chain`, the command said "there is no database". With no such folder it worked.

**Cause.** It took any folder for a database, and a look no longer loads genesis into one.

**Fix.** It asks `Store.exists`.

**Cost.** None.

**Test.** `TroubleTest`, whose validators are trusted with an empty `data/chain`.
