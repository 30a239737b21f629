# `linked-config-names-other-data`: through a link, one settings file named another data folder

**Found by** a tester of the operator's tools, at `4ade88f4`, on real processes.

**How it showed.** `history export` made an empty folder beside the link, and said that the node no longer signed. It went on voting.

**Cause.** A setting's `..` was removed as text, before any link was followed.

**Fix.** It is resolved as the system would. If the old reading is another place that exists, the file is refused, since a node may have its data there.

**Cost.** Such a node must be given its path in full.

**Test.** `ConfigTest.aFileNamesTheSameFoldersThroughALinkOrIsRefused`.
