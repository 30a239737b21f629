# `switch-to-unread-folder`: a switch left the key with neither node

**Found by** a tester of the operator's tools, as were the two smaller faults below. Rank 3; it breaks P14.

**How it showed.** Ordo's file named `validator.keys`, as a copy of a Kestrel's would. `switch to-ordo` reported success, and neither node then ran the key, so finality stopped.

**Cause.** The switch put the key in that folder, which Ordo ignores.

**Fix.** The switch now ignores that setting too. If Ordo's file has no `seed_file` beside it, it refuses before any key is retired.

**Two smaller faults.** A `seed_file` that was a link was replaced by a plain file, so a removed key stayed where the link had led. And `keys import` took a file that others could read, against P55. It now refuses one, which is the only cost.

**Tests.** Each failed without its fix: `ConfigTest.ordosKeysAreInItsSeedFileWhateverElseItsFileNames`, `DurableFilesTest.aSecretIsReplacedWhereItsLinkLeads` and `OperatingTest.keysRestEncryptedAndOnlyANewOneHasATrustedLog`.

**A later tester** ran the first script again on real nodes, and Ordo ran the key after the switch. The two smaller faults were not tried.
