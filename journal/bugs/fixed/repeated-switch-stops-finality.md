# `repeated-switch-stops-finality`: a repeated switch took a working log's trust

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** A switch was killed in its last step, the new node ran, and the switch was run again. The keys were then untrusted, and the command did not say so.

**Cause.** The spec's. An import distrusted any log that was ahead of its file.

**Fix.** An import that would add nothing to a trusted log leaves it alone (S11). `switch` prints the new log's trust.

**Cost.** None.

**Test.** `MovingAKeyTest.aMoveThatIsRepeatedLeavesAWorkingLogAsItIs`.
