# `ordo-export-silences-other-keys`: moving one key off an Ordo retired all its keys

**Found by** a tester of the operator's tools, at `4ade88f4`, on real processes.

**How it showed.** By the guide, one of two keys moved to a Kestrel, and the other never voted again.

**Cause.** S11 let a client export only all its keys, and the guide did not say so.

**Fix.** S11 demands `--key` of both clients.

**Cost.** None.

**Test.** Ordo's tests of its history commands.
