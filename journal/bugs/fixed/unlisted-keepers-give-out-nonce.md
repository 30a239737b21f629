# `unlisted-keepers-give-out-nonce`: one failed listing made a node forget its keepers

**Found by** a tester of passing faults, at `4ade88f4`.

**How it showed.** A node had lost its data while its keeper was down. At its next start the listing of `keepers` failed once. It wrote an empty list over its own, and later gave out an accepted nonce.

**Cause.** `KeeperList` took a failed listing for an empty folder, and an unreadable list for none. `accepted export` did too.

**Fix.** Only a folder or file that the system calls absent is absent (S1). Any other failure stops the start or the export. A damaged list is copied to `.damaged` before it is replaced. The identity's copy had the same flaw, and gave a new identity after one failed read.

**Tests.** `KeeperListTest`, `IdentityCopyTest` and `checks/bugs/passing-faults.test.ts`.

**Cost.** A full node whose user may not look into the mirror's folder used to run, and answer clients only at finality. It now refuses to start, since it cannot tell whether a list is there.
