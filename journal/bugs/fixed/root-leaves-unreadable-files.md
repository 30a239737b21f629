# `root-leaves-unreadable-files`: a command run as root could stop a service

**Found by** a tester of the package, before `5d4a5efb`. Rank 3.

**Cause.** Commands make files that only their owner can read. Run as root on a service's folder, they left some that the service could not open.

**Fix.** Root is refused on a data folder that is another user's, and is told how to run the command. `status`, `keys list`, `validator prove` and `signer --choose` still work.

**Test.** `ConfigOptionsTest`, which runs only as root.
