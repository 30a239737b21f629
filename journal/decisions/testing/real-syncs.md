# Checking real syncs

**The problem.** With the signing log never synced, `writeDurably` unsynced and votes not saved before signing, every test still passed. The simulated disks check the order that
the code asks for, and killing a process loses nothing that the kernel holds. Nothing checked that the real calls are made.

Counting syncs would miss a wrong order, and sends cannot be read from a trace, because they are encrypted. So `SyncOrderTest` runs one validator under `strace`, with
a peer that notes when it hears each vote, block and finalized block. From the traced bytes it works out what a power cut at that moment would have left, and looks there for that vote or block.
`strace` delays every sync by 20 ms, so whatever fails to wait for one overtakes it. A slow machine can hide a fault, but cannot fail a correct node.

Each of these faults was planted alone, and the test failed:

| Fault | The assertion that failed |
|---|---|
| The signing log is never synced | A vote is logged before it is sent |
| `writeDurably` does not sync | What a vote rests on is saved before it is logged |
| Votes are not saved before signing | The same |
| The mirror is raised behind the send, or never synced | A vote is mirrored before it is sent |
| Finality is told while its sync is still running | A block is durably final before that is told |
| The state is not synced before finalizing | A block's state is durable before it is final |

The test does not cover the syncs of folders after a rename, or of the row files that large blocks get.
