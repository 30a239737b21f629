# `old-machine-deletes-standbys-mirror`: a standby stopped when the machine that it replaced woke

**Found by** the tester of the first fix for shared mirrors.

**How it showed.** Two Ordos had the same settings and one mirror. The old one thawed and gave way, while a sync was slow on each. The standby exited on a missing file, and its log was then untrusted.

**Cause.** At every write of the mirror, Ordo took other bundles of its own path and keys for an earlier process's, and deleted them.

**Fix.** It does so only as it opens a log that may write the mirror, which a replaced log may not. And a process whose bundle has gone all the same writes it anew.

**Tests.** `folder.test.ts`, "a machine that gives way leaves the bundle of a standby with the same settings", and "so does one whose bundle another process has removed".

**Cost.** A killed process's two files may stay until a later start.
