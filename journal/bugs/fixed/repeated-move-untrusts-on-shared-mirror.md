# `repeated-move-untrusts-on-shared-mirror`: a repeated move took a working log's trust

**Found by** a tester of the fixes for shared mirrors, on real processes.

**How it showed.** Keys moved to a folder with the same mirror, and were admitted there. The export and the import were run again, and the log became untrusted.

**Cause.** [Our fix's](shared-mirror-seals-twice.md). The retired log found a greater term in the mirror, and was exported with that, as untrusted.

**Fix.** A retired log takes nothing from its mirror (S10), so it is exported as before.

**Cost.** None.

**Test.** `MovingAKeyTest.aMoveThatIsRepeatedLeavesAWorkingLogAsItIs`, with a shared mirror.
