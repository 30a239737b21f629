# `import-trusts-old-keys`: `db import` finalized a forged chain

**Found by** a tester of the operator's tools. Rank 1; it breaks P60.

**How it showed.** A node had been away for longer than the lock, and was given a file of blocks that a retired key had forged. `db import` finalized them, although the node's configuration held the true checkpoint.
The forged F was recent, so the node then followed the forger, said that it was caught up, and gave a false balance. The same chain from a peer was refused.

**Cause.** The cure of [`long-range-on-restart`](long-range-on-restart.md) is in the engine, and an import finalizes without the engine.

**Fix.** `BlockFileTrust` applies F12 and F13 before each block is executed. While F has expired, a checkpoint must cover it, or the block must be in an unbroken run of the file that ends in the checkpoint's block.
`--allow-expired` is the operator's word that the file is their own. Ordo has no such command.

**Cost.** Restoring a backup of a chain that is older than the lock takes a checkpoint, with which the file is read twice, or that flag.

**Test.** `checks/bugs/cases/import-trusts-old-keys.ts`, on real processes: it failed without the fix.

**A later tester** ran the first script again on real processes, and then offered files that joined forged and true blocks in three orders, and checkpoints that had run out or said `never`. No forged block was finalized, and the true chain was imported.
