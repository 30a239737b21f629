# `repeated-export-retires-working-key`: a second export retired the key in its new folder

**Found by** a tester of the operator's tools, at `5d4a5efb`, on real processes.

**How it showed.** A key moved to a data folder with the same mirror. The export was run again on the old folder, and the new node fell silent.

**Cause.** Every export wrote the mirror.

**Fix.** Only the export that retires a log does (S10). It writes the mirror first, so that a repeat is never needed to finish it.

**Cost.** None.

**Test.** `MirrorTest.noOtherFolderOnTheMirrorCostsTheWorkingOneItsTrust`, with `EXPORTED_AGAIN`.
