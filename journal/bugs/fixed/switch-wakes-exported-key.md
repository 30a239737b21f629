# `switch-wakes-exported-key`: a switch woke keys that had gone to another machine

**Found by** a tester of signing, at `4ade88f4`, on real processes.

**How it showed.** Two of four keys were exported and imported elsewhere. The old machine was then switched to Ordo, and started in a split. Both machines signed, and two blocks were finalized at one height, in 3 runs of 3.

**Cause.** A retired log did not say why it was retired. Any command could export it again as trusted, and the switch did so for every key in the keystore. `keys remove` after an export, and an export after an interrupted switch, had the same fault.

**Fix.** [One retirement, one heir](../../decisions/signing/one-heir.md) (S11), in both clients. A switch leaves out what it has not retired itself.

**Cost.** One more synced file for each export or import. `keys remove` after `history export` gives an untrusted history, and a switch from Ordo needs an Ordo of this release.

**Tests.** `MovingAKeyTest.whereverTheFirstExportDiesOnlyOnePurposeGetsATrustedLog` has every ordered pair of purposes, with a failure at each write to the log's disk. `OperatingTest.aSwitchInEitherDirectionLeavesBehindWhatWasExported` runs the real commands.
