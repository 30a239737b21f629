# `restart-denies-named-block`: null for a block that a watch had named

**Found by** a tester of reads, at `5d4a5efb`.

**How it showed.** A watch named a block that then lost. After a restart, Kestrel gave null for it.

**Cause.** The hashes that watches had named were only in memory.

**Fix.** Every hash that the node does not hold gets 4002, as in [`cut-off-node-denies-final-block`](cut-off-node-denies-final-block.md). The table of named hashes is deleted.

**Cost.** None beyond that entry's.

**Test.** `RpcMethodsTest.blocksAreFoundByNumberAndHash`.
