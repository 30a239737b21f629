# `switch-skips-recall`: a switch from an old folder left payments behind

**Found by** a tester of the operator's tools, at `5d4a5efb`.

**How it showed.** The new node kept 0 of 2 accepted payments.

**Cause.** The export did not compare its data with the list's stamp.

**Fix.** It does, and fails until the node has run and recalled.

**Test.** `KeeperListTest.anExportCanTellThatItsFolderIsOld`.
