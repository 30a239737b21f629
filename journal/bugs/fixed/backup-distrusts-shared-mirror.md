# `backup-distrusts-shared-mirror`: a second folder on the mirror took the working one's trust

**Found by** a tester of signing, at `5d4a5efb`, on real processes.

**How it showed.** A backup with an empty data folder ran for a few seconds beside a working node. At that node's next restart its log was untrusted, and finality stayed stopped.

**Cause.** Every opening wrote its log over the mirror, and the latest word won.

**Fix.** An untrusted log leaves a trusted mirror alone, even in an export. A rewrite reads the mirror again and only adds to it. Of two words on trust, that of the greater term or the later vote counts (S10), which covers a replaced process that gives way late, and a copied folder.
Two processes write aside under different names, since one gives way just as the other is admitted.

**What is left.** A copy of a trusted folder that gives way in the very round in which the working process last votes still has the last word. That costs trust, and never a signature.

**Cost.** A standby finds that a shared mirror is not writable only at its admission. A crash in a rewrite can leave a small `.new` file in the mirror. No format changes.

**Test.** `MirrorTest.noOtherFolderOnTheMirrorCostsTheWorkingOneItsTrust`, with five kinds of folder.
