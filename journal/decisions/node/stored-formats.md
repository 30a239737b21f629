# Opening what earlier commits stored

**The problem.** `old-mirror-unread`: the mirror changed from a high-water mark to a whole copy of the log, and the old form was simply unreadable. Every log was then untrusted after an upgrade.
A network whose nodes all had to upgrade together stood still until each operator ran `history trust`, the one command that can cause double signing. Two other formats had changed too, and each had grown a fallback in its reader. Nothing tested any of them against real files.

## Converting a mirror

A mark holds a position, a stage and a slot. A copy holds votes, which a mark cannot give.

| Option | Against it |
|---|---|
| Make the copy from the mark alone, with its position as the floor | The key could not finish the round that it was in. If all restart together, nobody can |
| Ignore the old mirror, and trust the log | An old backup that is restored at the upgrade would be trusted |
| **Hold the log against the mark, as the old code did, and copy the log if it has reached it** (chosen) | The log must be read before the mirror |

A log that is behind its mark becomes untrusted, with the mark as its floor. Other processes' files in the mirror's folder are read and never written, since those may be running. A mark counts only for a key that has no copy yet, or a stale one could bring trust back.

The saved rounds' fallback moved into the same class, `Migrations`, and now rewrites a file once. A review had listed it as serving no commit that matters. It was wrong: `eb5758e0` wrote that form, as it did the accepted journal's first.

## Testing with real folders

| Option | Against it |
|---|---|
| Bytes written by hand in unit tests | They test what we remember of a format. We keep these only for damage and power cuts |
| Build the old commits in each test run | It takes minutes, the registries, and a clone with history |
| **Commit folders that the old commits wrote** (chosen) | About 1.3 MB for two commits |

- **The old commit says what to expect.** After packing the folders, the maker opens each again with the old build, alone, and notes its finalized block, a digest of its whole state and its keys' trust. Reading those just before the stop would race with finality.
- **Each node is first opened alone,** since a peer would mend a lost chain or hand back a lost payment.
- **The pending payments are on a pair's nodes, whose signer has stopped.** Any other validator could have put them in a block, and they would then survive without the journal.
- **The chains begin on 1 January 2025,** by a clock offset in the maker. So the test needs no hook, and no machine's date makes the blocks early.

With the mirror's migration switched off, the test failed on Kestrel's trust. Nothing else in either client failed to open. A case takes 20 to 26 s on three cores.

## Format 3

`5d4a5efb` has a sample too. `rolling-upgrade-5d4a5efb.toml` passed with seed 1: 2,811 transactions, none lost, and a longest pause of 1.3 slots.

The test of the samples failed once, since a pair's Kestrel names a key a moment before it has read its backlog and trusts it. The test now waits for that, with each node still alone.

## Format 6

It adds the folder of events, and a kind of record in the saved rounds that names an unchanged vote by its place in the record before. Earlier files are read as they are, so nothing is converted. Its sample is of `c8d815de`.
[`restart-misses-withdrawal`](../../bugs/open/restart-misses-withdrawal.md) was not closed with it. Its cure changes the signing log, the mirror and S10, in both clients and the signer, and none of those changed here.

## Formats 7 and 8

Format 7 lists the indexes' spans, and its sample is of `4ade88f4`. Neither it nor format 6 raised the store's marker, which gave [`rollback-denies-final-payment`](../../bugs/fixed/rollback-denies-final-payment.md).
Format 8 raises it, names lists of keepers by identity, and notes an identity's public key. Raise the marker with each format that an earlier release could misread, or leave half updated.
